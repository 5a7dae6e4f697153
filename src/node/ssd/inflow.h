// Whether new replicas are coming into a node, which is the only good reason for it to evict.
//
// Reading moves replicas between the tiers, and those moves are swaps only on the whole. One replica that
// leaves memory may be larger than all those that came, or the room that they left may be on two drives. A
// full SSD would evict to take it, and each piece that it evicts takes a whole object with it.
#pragma once

#include "base/timing.h"

namespace kvtarn::node {

class Inflow {
 public:
  // `headroom_bytes` is how much of its memory the node keeps free.
  Inflow(uint64_t headroom_bytes, const Timing& timing)
      : batch_bytes_(std::min<uint64_t>(headroom_bytes / 4, 1 << 20)), term_(timing.claim_term) {}

  // Small replicas take from the headroom until they add up to a batch. Otherwise a few bytes could push out
  // a thousand times as many.
  void Arrived(uint64_t bytes, Instant now) {
    small_bytes_ += bytes;
    if (bytes >= batch_bytes_ / 16 || small_bytes_ >= batch_bytes_) Press(now);
  }
  // Space is needed, whatever for.
  void Press(Instant now) { until_ = now + term_; }

  void Poll(Instant now) {
    flowing_ = now < until_;
    if (flowing_) small_bytes_ = 0;
  }
  // As of the last Poll. It stays true for a while after the last arrival, so that the headroom is restored.
  bool flowing() const { return flowing_; }

 private:
  const uint64_t batch_bytes_;
  const Duration term_;
  uint64_t small_bytes_ = 0;
  Instant until_{};
  bool flowing_ = false;
};

}  // namespace kvtarn::node
