// Verifies replicas that a reader has complained of (R4), a block in each turn so that nothing waits for it.
#pragma once

#include <deque>
#include <optional>

#include "node/reading.h"

namespace kvtarn::node {

class Rechecker {
 public:
  // Opens the whole of a replica.
  using Open = std::function<std::unique_ptr<Reading>(Instant now, Replica& replica)>;
  using Checked = std::function<void(Instant now, Replica& replica, bool sound)>;

  Rechecker(ReplicaTable& table, Open open, Checked checked)
      : table_(table), open_(std::move(open)), checked_(std::move(checked)) {}

  // Ignored if the replica is in the queue already, or the queue is full: its readers will complain again.
  void Add(ReplicaId id);
  // Returns whether it could go on at once.
  bool Step(Instant now);

 private:
  struct Check {
    Pin pin;
    std::unique_ptr<Reading> reading;
    PayloadSummer summer;
    ConstPieces unsummed;
  };

  void Finish(Instant now, std::optional<bool> sound);

  ReplicaTable& table_;
  Open open_;
  Checked checked_;
  std::deque<ReplicaId> queue_;  // The first is the one being checked.
  std::unique_ptr<Check> check_;
};

}  // namespace kvtarn::node
