// Coroutines on an event loop.
#pragma once

#include <utility>  // Asio 1.22 needs this first.

#include <asio/awaitable.hpp>
#include <asio/io_context.hpp>

#include "base/time.h"

namespace kvtarn::net {

template <typename T>
using Task = asio::awaitable<T>;

// Runs a coroutine to its end on the loop.
void Spawn(asio::io_context& io, Task<void> task);
void Spawn(const asio::any_io_executor& executor, Task<void> task);
// Lets the loop's other work run.
Task<void> Yield();
Task<void> Sleep(Duration duration);

}  // namespace kvtarn::net
