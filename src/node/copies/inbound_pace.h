// How long a node's link needs for what it has asked of others, at the pace that it really keeps.
//
// A measured rate is the best of late, and so says nothing of a link that has just slowed or has stopped.
#pragma once

#include "base/timing.h"
#include "peer/mover.h"
#include "peer/order/gauge.h"

namespace kvtarn::node {

class InboundPace {
 public:
  void Observe(Instant now, const InboundLink& link, const Timing& timing) {
    backlog_bytes_ = link.backlog_bytes;
    if (now - since_ < timing.node_heartbeat) return;
    const uint64_t carried = link.carried_bytes - std::exchange(carried_before_, link.carried_bytes);
    bytes_per_s_ = static_cast<double>(carried) / ToSeconds(now - std::exchange(since_, now));
  }

  Duration TimeToClear() const { return order::TimeToCarry(backlog_bytes_, std::max(bytes_per_s_, 1.0)); }

 private:
  Instant since_{};
  uint64_t carried_before_ = 0;
  uint64_t backlog_bytes_ = 0;
  double bytes_per_s_ = 0;
};

}  // namespace kvtarn::node
