// Time that passes only while the process runs, so that one that was paused does not blame its disk.
#pragma once

#include <utility>

#include "base/timing.h"

namespace kvtarn::node {

class AwakeClock {
 public:
  explicit AwakeClock(const Timing& timing) : longest_step_(timing.resend) {}

  // How much has passed since the last call. Call at least once in each Timing::resend.
  Duration Step(Instant now) {
    const Instant last = std::exchange(last_, now);
    return last == kNever ? Duration::zero() : std::min(now - last, longest_step_);
  }

 private:
  Duration longest_step_;
  Instant last_ = kNever;
};

}  // namespace kvtarn::node
