// The eviction policy: least recently used, except that a prompt's tail goes before its head, and that what
// has been read stays a little longer than what has only been written (journal/eviction-policy.md).
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <vector>

#include "node/replicas/replica.h"

namespace kvtarn::node {

// A replica's place in the order, in a form that outlasts the process: how long ago its two times were.
struct Standing {
  ReplicaId replica{};
  Duration idle{};
  Duration rank{};
  uint8_t merit = 0;
};
using Standings = std::vector<Standing>;  // In the order of their replicas' ids.

// Holds the replicas of one tier that may be proposed now. Remove one before it is dropped.
class Recency {
 public:
  static constexpr uint8_t kMostMerit = 3;

  // Keeps the rank that the replica last had, so one that was set aside returns to its place.
  void Insert(Replica& replica) {
    latest_use_ = std::max(latest_use_, replica.last_used);
    orders_[replica.merit].emplace(PlaceOf(replica), &replica);
  }
  // Returns whether it was here.
  bool Remove(const Replica& replica) { return orders_[replica.merit].erase(PlaceOf(replica)) > 0; }

  // The replica, which need not be here, was written, read or looked up at `when`.
  void Used(Replica& replica, Instant when);

  // A read of it has begun, here or on another node.
  void Credit(Replica& replica);

  // Puts the replica before all others, until it is next used.
  void Shun(Replica& replica);

  // The next to go, or null.
  Replica* Coldest() const;
  // How long an unread replica lasts, judging by the next to go.
  Duration Age(Instant now) const;

 private:
  using Place = std::pair<Instant, ReplicaId>;
  static Place PlaceOf(const Replica& replica) { return {replica.rank, replica.id}; }

  std::array<absl::btree_map<Place, Replica*>, kMostMerit + 1> orders_;  // By merit.
  Instant latest_use_{};
};

}  // namespace kvtarn::node
