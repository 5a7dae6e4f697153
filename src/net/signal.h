// Lets any thread wake one coroutine.
#pragma once

#include <functional>
#include <mutex>

#include "net/stream.h"

namespace kvtarn::net {

class Signal {
 public:
  // Ends the present wait or, if there is none, the next. The coroutine resumes on its own loop.
  void Raise();
  Task<void> Wait();

 private:
  std::mutex mutex_;
  bool raised_ = false;
  std::function<void()> resume_;
};

}  // namespace kvtarn::net
