// For the restart gate: whether the drives of the nodes of release 0.2.0 answer.
//
// Such a node does not probe its drives when the gate asks it to. But it obeys a RECHECK, which reads the
// replica from the drive. So this server has it recheck a few, in rounds. The gate needs the answers to a
// round that began after its question.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <span>

#include "meta/leader/leader.h"

namespace kvtarn::meta {

class DriveProbes {
 public:
  using Leaders = std::span<const std::unique_ptr<Leader>>;  // By shard. Null if it is led elsewhere.

  explicit DriveProbes(SharedState& shared_state) : shared_state_(shared_state) {}

  // Another round will begin, when the present one is over or has had its time.
  void Want() { wanted_ = true; }
  void Hear(ReplicaId replica) { unanswered_.erase(replica); }
  // Returns when to call again.
  Instant Poll(Leaders leaders);
  // Sets the counter `drive_probe_rounds`, and the `drives_probing` of the nodes that are listed.
  void Report(wire::MetaStatus& status) const;

 private:
  struct Probe {
    NodeId node;
    Key key;
  };

  bool NeedsProbes(NodeId node) const;
  void BeginRound(Leaders leaders);
  // For each node that has yet to answer the present round: how many in a row it has not answered.
  absl::btree_map<NodeId, uint32_t> Arrears() const;

  SharedState& shared_state_;
  bool wanted_ = false;
  uint64_t rounds_ = 0;
  Instant began_at_ = kLongAgo;
  Instant next_review_ = kLongAgo;
  absl::btree_map<ReplicaId, Probe> unanswered_;
  absl::btree_map<NodeId, uint32_t> earlier_arrears_;  // As the present round began.
};

}  // namespace kvtarn::meta
