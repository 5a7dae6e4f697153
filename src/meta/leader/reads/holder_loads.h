// How many bytes of each node's replicas readers have lately been sent to, or would have been without relays.
//
// Relays can only move work to nodes that have less. A prompt that lies on the whole pool, as any long one
// does in a small pool, keeps every link busy already, and copies of it would add to that.
#pragma once

#include <vector>

#include "meta/leader/nodes/fleet.h"

namespace kvtarn::meta {

class HolderLoads {
 public:
  // Returns whether the node has had half as much again as the mean of so many `nodes`.
  bool Add(Instant now, NodeId node, uint64_t bytes, uint32_t nodes) {
    if (now >= halve_at_) {
      const auto halvings = static_cast<int>(std::min<int64_t>(1 + (now - halve_at_) / kHalfLife, 63));
      for (uint64_t& load : loads_) load >>= halvings;
      total_ >>= halvings;
      halve_at_ = now + kHalfLife;
    }
    if (Raw(node) >= loads_.size()) loads_.resize(Raw(node) + 1);
    total_ += bytes;
    return (loads_[Raw(node)] += bytes) * nodes > total_ + total_ / 2;
  }

 private:
  static constexpr Duration kHalfLife = 1s;

  std::vector<uint64_t> loads_;  // By node.
  uint64_t total_ = 0;
  Instant halve_at_{};
};

}  // namespace kvtarn::meta
