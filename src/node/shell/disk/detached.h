// For a call to a drive that may never answer.
#pragma once

#include <future>
#include <thread>

#include "base/signals_blocked.h"

namespace kvtarn::node {

// Like std::async, but the caller may give up on the result. So `work` must own all that it uses.
template <typename Work>
auto RunDetached(Work work) {
  std::packaged_task task(std::move(work));
  auto result = task.get_future();
  const SignalsBlocked blocked;
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace kvtarn::node
