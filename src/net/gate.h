// A lock that a busy thread takes again and again, without shutting out one that needs it once.
#pragma once

#include "net/brief_mutex.h"

namespace kvtarn {

class Gate {
 public:
  // Whoever is waiting holds the turnstile, so the thread that has just left cannot come back first.
  void lock() {
    const std::lock_guard next(turnstile_);
    inside_.lock();
  }
  void unlock() { inside_.unlock(); }

 private:
  BriefMutex turnstile_;
  BriefMutex inside_;
};

}  // namespace kvtarn
