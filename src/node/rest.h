// Whether a node has had nothing to do for so long that it need wake only for its heartbeats.
#pragma once

#include <utility>

#include "base/timing.h"

namespace kvtarn::node {

class Rest {
 public:
  // By then every write, relay and proposal that was begun has ended, or has been repeated.
  explicit Rest(const Timing& timing) : after_(timing.write_stall + timing.FanOutCopyLife()) {}

  // Call it for whatever may start a timeout.
  void Stir() { stirred_ = true; }
  // The node must be polled, since it has set no early timer.
  bool broken() const { return resting_ && stirred_; }

  // Call it in each poll. Returns whether the node rests.
  bool Review(Instant now) {
    if (std::exchange(stirred_, false)) begins_at_ = now + after_;
    resting_ = now >= begins_at_;
    return resting_;
  }

 private:
  Duration after_;
  Instant begins_at_{};
  bool stirred_ = true;
  bool resting_ = false;
};

}  // namespace kvtarn::node
