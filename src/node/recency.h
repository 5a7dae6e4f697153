// The eviction policy: least recently used, except that a prompt's tail goes before its head.
#pragma once

#include <absl/container/btree_map.h>

#include "node/replica.h"

namespace kvtarn::node {

// Holds the replicas of one tier that may be proposed now. Remove one before it is dropped.
class Recency {
 public:
  // Keeps the rank that the replica last had, so one that was set aside returns to its place.
  void Insert(Replica& replica) { order_.emplace(PlaceOf(replica), &replica); }
  // Returns whether it was here.
  bool Remove(const Replica& replica) { return order_.erase(PlaceOf(replica)) > 0; }

  // The replica, which need not be here, was written, read or looked up at `when`.
  void Used(Replica& replica, Instant when);

  // Puts the replica before all others, until it is next used.
  void Shun(Replica& replica);

  // The next to go, or null.
  Replica* Coldest() const { return order_.empty() ? nullptr : order_.begin()->second; }

 private:
  using Place = std::pair<Instant, ReplicaId>;
  static Place PlaceOf(const Replica& replica) { return {replica.rank, replica.id}; }

  absl::btree_map<Place, Replica*> order_;
};

}  // namespace kvtarn::node
