// Erases the members that runs have dropped, in their place (journal/erasure.md).
//
// A reader may have looked one up just before, so that waits for the run's leases. And a replica's sum and
// `erased` change only while it has no pin, so whoever holds one sees the same bytes throughout (R4). The
// bytes of the other members never change.
#pragma once

#include "node/replicas/replica_table.h"

namespace kvtarn::node {

class MemberEraser {
 public:
  // Does the next thing toward erasing those members of a replica on SSD. Returns whether they all are.
  using OnSsd = std::function<bool(Replica& replica, MemberSet members)>;

  MemberEraser(ReplicaTable& table, Duration max_lease, OnSsd on_ssd)
      : table_(table), max_lease_(max_lease), on_ssd_(std::move(on_ssd)) {}

  // Adds to its `dropped`.
  void Drop(Instant now, Replica& replica, MemberSet members, Duration leased_for);
  // The last process may have dropped members that it had yet to erase.
  void Restored(const Replica& replica);
  // Returns when to call again.
  Instant Poll(Instant now);

 private:
  // Returns whether that is done.
  bool Erase(Replica& replica, MemberSet members);

  ReplicaTable& table_;
  Duration max_lease_;
  OnSsd on_ssd_;
  std::vector<std::pair<ReplicaId, MemberSet>> restored_;
  absl::btree_multimap<Instant, std::pair<ReplicaId, MemberSet>> leased_;
  absl::btree_map<ReplicaId, MemberSet> due_;
  ReplicaId last_{};  // They take turns.
  Instant next_step_{};
};

}  // namespace kvtarn::node
