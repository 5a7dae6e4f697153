// How the shell lends a thread to logic, which has none of its own.
#pragma once

#include <functional>
#include <future>

namespace kvtarn::meta {

// Has the task run soon, on any thread.
using Executor = std::function<void(std::packaged_task<void()>)>;

}  // namespace kvtarn::meta
