// When the grace period of a rebuild ends (R10). It must not while leases from before it may run, nor while
// nodes are still telling what they hold: saved keys would be misses, and could be put again. But Puts are
// refused meanwhile, so no node may keep it open either. It ends when both of these hold:
//   - The shard's leaders have listened for Timing::grace.
//   - No node *owes* its inventory, or none that does has got any further for as long as a silent node's
//     replicas are kept. A node owes it until it has given one whole, or has been given up. What it does
//     after that, such as restarting, counts for nothing, and nor does a page that it has given before.
//
// Time counts only while a leader could take an inventory: not while it is paused, its rounds are stuck, or
// the shard has none. While the leader hears no node at all, it counts for a tenth. So the end is an entry in
// the log, and a successor goes on with what was left.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/leader/nodes/sessions.h"

namespace kvtarn::meta {

class Rebuild {
 public:
  Rebuild(Leadership& leadership, const Sessions& sessions);

  void NotePage(NodeId node, uint32_t page, bool last);

  // Whether a key that the index lacks may be on a node that has yet to report. For those that still owed
  // their inventories at the end, that outlasts the grace period, by Timing::longest_restart at most.
  bool MayLackObjects() const { return leadership_.rebuilding() || !stragglers_.empty(); }

  Instant Poll();

 private:
  static constexpr uint32_t kWhole = UINT32_MAX;

  bool Owes(NodeId node) const;
  void CountTime();
  void End(std::vector<NodeId> owing);

  Leadership& leadership_;
  absl::flat_hash_map<NodeId, uint32_t> pages_;  // The most that each has given of one inventory, or kWhole.
  Duration left_ = leadership_.index().grace_left();
  Duration fruitless_{};  // Since the last new page.
  Instant counted_at_ = leadership_.now();
  Instant logged_at_ = leadership_.now();
  std::vector<NodeId> stragglers_;
  Instant stragglers_until_{};
};

}  // namespace kvtarn::meta
