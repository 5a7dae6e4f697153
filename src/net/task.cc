#include "net/task.h"

#include <asio/co_spawn.hpp>
#include <asio/defer.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>

namespace kvtarn::net {

void Spawn(asio::io_context& io, Task<void> task) { Spawn(io.get_executor(), std::move(task)); }

void Spawn(const asio::any_io_executor& executor, Task<void> task) {
  asio::co_spawn(executor, std::move(task), [](const std::exception_ptr& error) {
    if (error) std::rethrow_exception(error);
  });
}

Task<void> Yield() {
  const auto executor = co_await asio::this_coro::executor;
  co_await asio::defer(executor, asio::use_awaitable);  // Unlike a post, this wakes no other thread.
}

Task<void> Sleep(Duration duration) {
  const auto executor = co_await asio::this_coro::executor;
  asio::steady_timer timer(executor, duration);
  asio::error_code error;
  co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, error));
}

}  // namespace kvtarn::net
