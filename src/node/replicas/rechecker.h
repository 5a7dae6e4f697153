// Verifies replicas in memory that a reader has complained of (R4), a block in each turn so that nothing
// waits for it. The disk verifies its own.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "node/replicas/replica_table.h"

namespace kvtarn::node {

class Rechecker {
 public:
  using Checked = std::function<void(Instant now, Replica& replica, bool sound, const StrideSums& sums)>;

  Rechecker(ReplicaTable& table, Checked checked) : table_(table), checked_(std::move(checked)) {}

  // Ignored if the replica is in the queue already, or the queue is full: its readers will complain again.
  void Add(ReplicaId id);
  // Returns whether there was anything to do.
  bool Step(Instant now);

 private:
  struct Check {
    Check(ReplicaTable& table, Replica& replica)
        : pin(table, replica), summer(0, replica.object.piece_bytes(), replica.object.grid()) {}

    Pin pin;
    PayloadSummer summer;
  };

  ReplicaTable& table_;
  Checked checked_;
  std::deque<ReplicaId> queue_;
  std::optional<Check> check_;  // Of the first.
};

}  // namespace kvtarn::node
