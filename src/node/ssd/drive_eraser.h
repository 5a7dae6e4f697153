// Erases dropped members from the runs on one drive, so that no crash costs their other members:
//   1. The replica is read, which gives the sum that it will have without them.
//   2. The table takes that sum, at a moment when the replica has no pin. They now read as zeros.
//   3. So does the catalogue.
//   4. Only then are their sectors overwritten. A crash may undo that, so each start does it again.
#pragma once

#include "base/timing.h"
#include "node/replicas/replica_table.h"
#include "node/ssd/disk.h"

namespace kvtarn::node {

// What the catalogue is to say of a replica.
CatalogueEntry EntryOf(const ReplicaTable& table, const Replica& replica);

// The disk's callbacks point into this object.
class DriveEraser {
 public:
  // `recheck` is for a replica that could not be read.
  DriveEraser(ReplicaTable& table, Disk& disk, const Timing& timing, std::function<void(ReplicaId)> recheck)
      : table_(table), disk_(disk), retry_after_(timing.claim_term), recheck_(std::move(recheck)) {}

  // Takes over the erasure of those members, unless it is still busy with others of the replica.
  bool Add(const Replica& replica, MemberSet members);
  // Has the catalogue say so at once, since the erasure waits for leases and the node may crash meanwhile.
  void NoteDropped(ReplicaId id) { unlisted_[id] = {}; }
  void Restored(const Replica& replica);
  // Call it only while the drive is usable. Returns when to call again.
  Instant Poll(Instant now);

  // The replicas that the disk has not let go of.
  const absl::btree_map<ReplicaId, Pin>& pinned() const { return pinned_; }

 private:
  enum class Step { kRead, kTakeSum, kRelist, kOverwrite };
  struct Task {
    Step step = Step::kRead;
    MemberSet erased = 0;  // At its end.
    Checksum sum{};        // Likewise.
    Instant not_before{};
  };

  void ListDropped(Instant now);
  void Begin(Replica& replica, Task& task);
  void Finish(Instant now, ReplicaId id, const absl::Status& status);

  ReplicaTable& table_;
  Disk& disk_;
  Duration retry_after_;
  std::function<void(ReplicaId)> recheck_;
  absl::btree_map<ReplicaId, Task> tasks_;
  absl::btree_map<ReplicaId, Instant> unlisted_;  // When to try each.
  absl::btree_map<ReplicaId, Pin> pinned_;
  ReplicaId last_{};  // They take turns.
};

}  // namespace kvtarn::node
