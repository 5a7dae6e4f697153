// A storage node's process, with real memory.
#pragma once

#include "node/storage_node.h"
#include "sim/disk.h"
#include "sim/mover.h"

namespace kvtarn::sim {

class NodeHost final : public Process {
 public:
  NodeHost(Stage& stage, const Address& address);

  node::StorageNode& node() { return *node_; }
  SimMover& mover() { return mover_; }
  std::deque<SimDisk>& disks() { return disks_; }
  wire::NodeStats Stats() const { return node_->Status(Now()).stats(); }
  const std::vector<ReplicaFacts*>& held() const { return held_; }
  // Whether all of its used space belongs to published replicas that nobody is using.
  bool Tidy();

  // Whether it has nothing unchecked and, if it scrubs often enough to tell, no bad bytes on its SSD.
  bool Scrubbed();

  // Compares each replica in memory with what its writer sent.
  void Scrub();

  // SIGTERM: it ends at once, but keeps its memory and may close its disk cleanly.
  // Unless `back_within` is zero, it first says that it will return.
  void Terminate(Duration back_within = {});
  // For a node that is down. Only this share of the memory that it kept comes back.
  void ShrinkKeptMemory(double share);

  // What `kvtarn drain` does: it repeats the order, or its cancellation, until etcd has it.
  void SetDraining(bool draining);
  // Sends one request from the first client's machine, which may be lost or refused.
  void Order(wire::NodeOrder::Kind kind, const Address& through, Incarnation only_for = {});
  // Flips a bit of a replica that it holds.
  void Damage(ReplicaFacts& replica);
  void BreakConnectionsTo(const Process& node) override { mover_.BreakConnectionsTo(node); }

  // Payload moves in steps of at most this size, with this pause before each.
  uint64_t step_bytes = UINT32_MAX;
  Duration step_pause{};
  // Payload that has crossed to or from its visitors. Its own counters go by whole frames.
  uint64_t crossed_bytes = 0;

 private:
  void RepeatDrainOrder(uint64_t command, uint64_t orders_changed_in);
  Actor& Boot() override;
  void Destroy() override;
  Instant Poll(Instant now) override;
  void AfterTurn() override;
  void NoteNewReplicas();
  // Whether it has a Put or a repair that is yet to be published, or is fetching a copy that may evict.
  bool HasArrival();
  // Fails if it proposes to drop a sound replica, though nothing has arrived for a claim term.
  void CheckProposals(Instant now);
  // Its replicas there are then lost, not freed: their space is never used again.
  bool HasGivenUp(size_t drive) const { return disks_[drive].sick() && node_->drive(drive).failed(); }
  bool IsCorrupt(const ReplicaFacts& facts) { return facts.on_ssd && disks_[facts.drive].Corrupts(facts.id); }

  Stage& stage_;
  std::vector<std::byte> memory_;
  SimMover mover_{stage_, *this};
  std::deque<SimDisk> disks_;  // None if it has no SSD.
  std::optional<node::StorageNode> node_;
  node::KeptMemory image_;  // Between a Terminate and the next start. Its bytes stay in `memory_`.
  // The replicas that a Terminate must bring back, by the simulator's own judgement, until they are held
  // again.
  std::vector<ReplicaFacts*> owed_;
  bool arriving_ = false;  // These two are as of the last turn.
  size_t table_size_ = 0;
  Instant arrived_at_{};
  bool terminating_ = false;
  bool drain_wanted_ = false;
  uint64_t drain_commands_ = 0;      // Only the latest goes on asking.
  std::vector<ReplicaFacts*> held_;  // Sealed or published, as of the last turn.
};

}  // namespace kvtarn::sim
