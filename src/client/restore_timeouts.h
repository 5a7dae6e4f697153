// The shortest timeout that a client's restores have lately had. It stands for those of its token's other
// clients, whose restores a wanted publish must not make late.
#pragma once

#include "base/timing.h"

namespace kvtarn::client {

class RestoreTimeouts {
 public:
  // Without any, it is the default timeout.
  explicit RestoreTimeouts(const Timing& timing)
      : usual_(timing.max_lease / 2), memory_(timing.LongestPlan()) {}

  void Note(Instant now, Duration timeout) {
    if (now < until_ && timeout > shortest_) return;
    shortest_ = timeout;
    until_ = now + memory_;
  }
  // For a publish with this timeout. It leaves restores two thirds of theirs.
  Duration LongestHeadStart(Instant now, Duration timeout) const {
    return std::min(timeout, now < until_ ? shortest_ : usual_) / 3;
  }

 private:
  const Duration usual_;
  const Duration memory_;
  Duration shortest_{};
  Instant until_ = Instant::min();
};

}  // namespace kvtarn::client
