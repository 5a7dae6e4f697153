// The replicas on one SSD: brings them back after a restart, moves and verifies their bytes, and
// retires their catalogue entries. It decides nothing about what belongs there; ssd_tier.h does.
//
// An entry is durable before its replica is sealed, so whatever a leader has published survives a crash.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "node/eviction/recency.h"
#include "node/replicas/sources.h"
#include "node/ssd/disk.h"
#include "node/ssd/disk_health.h"
#include "node/ssd/drive_eraser.h"
#include "node/ssd/scrubber.h"
#include "node/ssd/ssd_reads.h"
#include "node/ssd/wiper.h"

namespace kvtarn::node {

// The disk's callbacks point into this object: stop them before destroying it.
class SsdStore {
 public:
  struct Events {
    // A replica from before the restart, already in the table and published.
    std::function<void(Replica& replica)> restored;
    // A replica, in either tier, has been read in full. One that is sound comes with its strides' sums.
    std::function<void(Instant now, Replica& replica, bool sound, const StrideSums& sums)> checked;
    // The drive has failed, and this replica on it must be dropped.
    std::function<void(Replica& replica)> lost;
    // That has been done for all of them.
    std::function<void(DriveId drive)> failed;
  };
  using Copied = std::function<void(Instant now, bool copied)>;

  SsdStore(ReplicaTable& table, DriveId drive, Disk& disk, const Timing& timing, Duration scrub_period,
           Events events);

  void Open(PoolId pool, const std::shared_ptr<const Standings>& standings);
  // Until this is false, no inventory would be complete.
  bool opening() const { return state_ == State::kOpening || state_ == State::kRestoring; }
  bool usable() const { return state_ == State::kOpen; }
  bool failed() const { return state_ == State::kFailed; }
  // Whether its writes have failed for good. Its replicas are then to move to other nodes, and it is given up
  // only once they all have, however long that takes (R7).
  bool evacuating() const { return usable() && !health_.write_failure().ok(); }
  // Whether it takes writes, or may again.
  bool in_service() const { return usable() && !evacuating(); }
  bool takes_writes() const { return usable() && health_.takes_writes(); }
  bool erases_promptly() const { return takes_writes() && longest_wait() <= timing_.claim_term / 4; }
  // Whether the disk takes no writes through a fault of its own, for now or for good.
  bool ailing() const { return usable() ? health_.ailing() : failed(); }
  bool idle() const { return !opening() && !evacuating() && health_.idle(); }
  bool full() const { return health_.full(); }
  bool deleted() const { return usable() && disk_.deleted(); }
  // Whether the next process could trust all that the catalogue lists, if this one ended now.
  bool sound() const { return usable() && !ailing() && unchecked_replicas() == 0; }
  // At least one, while the scrubber has yet to mark all that it doubts.
  uint64_t unchecked_replicas() const {
    return std::max<uint64_t>(table_.drive(drive_).unchecked_replicas, scrubber_.doubting());
  }
  // Whether it has failed, and the leaders still count on its replicas.
  bool giving_up() const { return failed() && walked_.has_value(); }
  // The dropped replicas that a failed disk has not let go of, and may never.
  size_t CountStranded() const;
  Duration longest_wait() const { return health_.longest_wait(); }
  uint64_t bytes_scrubbed() const { return scrubber_.bytes_read(); }
  uint64_t unwiped_bytes() const { return usable() ? wiper_.bytes_left() : 0; }
  // As ReadQueue::Sheds.
  bool Sheds(Duration waited, Party reader) { return reads_.Sheds(waited, reader); }
  const ReadQueue& read_queue() const { return reads_.queue(); }

  // Copies and verifies between a sealed replica and the reserved space of another, in the other tier. Both
  // stay pinned until the disk has let go of them. Does not seal.
  void Copy(Replica& from, Replica& to, Copied copied);
  // These two are for a sealed replica on the SSD. Neither touches the outbox.
  std::unique_ptr<Source> Read(Instant now, Replica& replica, const wire::Read& request, Party reader,
                               Store::Wake wake);
  void NoteDropped(ReplicaId id) { eraser_.NoteDropped(id); }
  // As DriveEraser::Add.
  bool EraseMembers(const Replica& replica, MemberSet members) { return eraser_.Add(replica, members); }
  // Ends in Events::checked, unless the queue is full: then its readers will complain again.
  void Recheck(ReplicaId id);
  // Shows that the drive works: reads back `replica`, if there is one, and durably rewrites a sector. It does
  // nothing while an earlier probe is under way.
  void Probe(Replica* replica);
  // Whether the last probe is under way, or could not write.
  bool probing() const { return usable() && (probes_ > 0 || probe_failed_); }
  bool unwritable() const { return usable() && probe_failed_; }
  // Nothing if its replicas come from a version that noted none.
  const std::optional<Horizons>& horizons() const { return horizons_; }
  // Takes effect at once. The catalogue gets them as soon as it takes the write.
  void MakeHorizonsFinal();

  // The notebook that the drive had when it opened, once (sessions/notebooks.h).
  std::string TakeNotebook() { return std::exchange(found_notebook_, {}); }
  // Begins to store this one, unless it has been stored, or it is too soon. Call it often.
  void KeepNotebook(Instant now, const std::shared_ptr<const std::string>& notebook);

  // Returns when to call again.
  Instant Poll(Instant now);
  void Tick(Instant now);

 private:
  enum class State { kOpening, kRestoring, kOpen, kFailed };

  struct Work {
    Pin from;
    std::optional<Pin> to;
    Copied copied;
    bool scrubs = false;
    bool probes = false;
  };

  // What the catalogue lists, on its way into the table.
  struct Restoring {
    DiskContents contents;
    std::shared_ptr<const Standings> standings;
    Instant began;
    Instant used;  // Of the last replica that had no standing.
    uint64_t rejected = 0;
    uint64_t records = 0;  // What the entries so far count as.
  };

  void Opened(Instant now, absl::StatusOr<DiskContents> contents, std::shared_ptr<const Standings> standings);
  void RestoreSome();
  void Restore(const CatalogueEntry& entry);
  void GiveUpSome();
  Disk::Loaded Begin(Work work);
  void Finish(Instant now, DiskHealth::Operation operation, const absl::StatusOr<StrideSums>& sums);
  void Check(Replica& replica, bool scrubs);
  void CheckRoom();
  void ProbeWrite(Replica* replica);
  void Verified(Replica& replica, bool sound);
  void Erase(ReplicaId id);
  void WipeSome(Instant now);
  void StoreHorizons(ReplicaId entry);
  void ReviewEvacuation();
  void Fail(const absl::Status& why);

  ReplicaTable& table_;
  DriveId drive_;
  Disk& disk_;
  Timing timing_;
  Events events_;
  State state_ = State::kOpening;
  uint64_t open_progress_ = 0;
  Restoring restoring_;
  std::optional<ReplicaId> walked_;  // How far, in a walk over the table to restore the drive or give it up.
  bool evacuation_logged_ = false;
  DiskHealth health_;
  SsdReads reads_;
  Scrubber scrubber_;
  Wiper wiper_{table_, drive_, timing_};
  DriveEraser eraser_{table_, disk_, timing_, std::bind_front(&SsdStore::Recheck, this)};
  absl::btree_map<DiskHealth::Operation, Work> work_;
  std::vector<ReplicaId> erase_again_;
  std::optional<Horizons> horizons_;
  enum class Storing { kNotWanted, kWanted, kWantedAtTick } storing_horizons_ = Storing::kNotWanted;
  absl::btree_set<ReplicaId> to_check_;
  int checks_ = 0;
  int probes_ = 0;  // Operations under way.
  bool probe_failed_ = false;
  std::optional<Pin> rewritten_;  // By the probe.
  std::string found_notebook_;
  std::shared_ptr<const std::string> stored_notebook_;
  Instant next_notebook_{};  // Never, while one is being stored.
};

}  // namespace kvtarn::node
