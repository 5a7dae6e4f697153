// A mutex that is held for a few microseconds at a time.
#pragma once

#include <mutex>

#include "net/clock.h"

namespace kvtarn {

// Going to sleep and being woken takes longer than that, so a thread first tries for a while.
class BriefMutex {
 public:
  void lock() {
    if (mutex_.try_lock()) return;
    for (const Instant until = Now() + kLongestSpin; Now() < until;) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr Duration kLongestSpin = 10us;

  std::mutex mutex_;
};

}  // namespace kvtarn
