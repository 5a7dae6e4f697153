// A node's SSD tier, and what moves between it and memory. Copier does the moving.
//
// The tiers are exclusive, so the pool holds as much as both together. A replica that must leave memory is
// demoted, and is then evicted from memory as a spare. One on SSD is promoted when it is read so often that
// it would have stayed in memory, and then the one on SSD is the spare.
//
// The tier may have several drives. Each has its own space, catalogue, order of eviction, write budget and
// health, and a replica lies wholly on one. So a drive that fails takes only its own replicas with it.
#pragma once

#include <deque>
#include <optional>

#include "node/eviction/evictor.h"
#include "node/replicas/reservation_queue.h"
#include "node/ssd/inflow.h"
#include "node/ssd/promoter.h"
#include "node/ssd/ssd_store.h"
#include "node/ssd/write_budget.h"
#include "node/ssd/write_pace.h"

namespace kvtarn::node {

// With no drive, or none that has not failed, it holds nothing and admits nothing.
class SsdTier {
 public:
  // Whether a replica that leaves memory would be written to a drive, and if not, why.
  enum class Admission { kAdmitted, kOnlyToMatch, kNotWorthAWrite, kDamaged, kNoRoom, kNoWorkingDrive };

  // `dead_drives` had failed before they could become disks.
  SsdTier(ReplicaTable& table, Sessions& sessions, Evictor& memory_evictor, std::span<Disk* const> disks,
          uint32_t dead_drives, SsdPolicy policy, const Timing& timing, const SsdStore::Events& events,
          const Evictor::WishFor& wish_for);

  void Open(PoolId pool, Standings standings);
  // Whether that is so of any drive.
  bool opening() const { return Any(&SsdStore::opening); }
  bool in_service() const { return Any(&SsdStore::in_service); }
  bool takes_writes() const { return Any(&SsdStore::takes_writes); }
  // Whether demotions to the drive cannot be expected to end soon: it lags, rests or trails the others.
  bool IsHeldUp(DriveId drive) const;
  // Whether some drive is in use, and none in use is held up.
  bool prompt() const;
  // Whether, besides, no file system is full.
  bool sound() const { return prompt() && !Any(&SsdStore::full); }
  // Whether no drive takes writes just now, but one that lags or has given an error may yet recover.
  bool stalled() const;
  // Whether its only drives that take writes were full at the last try, and the budget can afford another.
  bool wants_retry() const { return admits_all_ && takes_writes() && Ailing(); }
  // Whether a full file system has left it no working drive, and no new replica is coming in.
  bool full_and_idle() const { return !inflow_.flowing() && Ailing() && Any(&SsdStore::full); }

  size_t drive_count() const { return drives_.size(); }
  SsdStore& store(DriveId drive) { return drives_[Raw(drive)].store; }
  const SsdStore& store(DriveId drive) const { return drives_[Raw(drive)].store; }
  ReservationQueue& reservation_queue(DriveId drive) { return drives_[Raw(drive)].reservation_queue; }
  Evictor& evictor(DriveId drive) { return drives_[Raw(drive)].evictor; }

  // For a replica in memory that is being proposed for eviction.
  Admission Admit(Replica& replica, Instant now);
  // Space for a demotion, charged to the budget. Null if the SSD cannot take it.
  std::unique_ptr<Reservation> Reserve(Instant now, ReplicaId id, const Replica& source);
  // How much may be on its way to the disk at once. It stays pinned even if the disk hangs.
  uint64_t DemotionWindow() const;
  // How much of the memory demotions are to keep free.
  uint64_t HeadroomBytes() const;
  // How much of the memory's headroom need not be restored yet (promoter.h).
  uint64_t borrowed_bytes() const { return promoter_.borrowed_bytes(); }
  // How much may be demoted before a writer needs its space. Unless new replicas are coming in, that is only
  // what a drive can take without evicting (inflow.h), and nothing unless every replica would be admitted.
  uint64_t RoomForDemotions() const;
  // How much the drives can take before any of them would evict.
  uint64_t SpareRoom() const;
  // Whether Puts must not wait for demotions (write_pace.h).
  bool behind() const { return pace_.behind(); }

  // Whether the node can take a repair, after those who wait for `waiting_bytes` of its memory.
  bool TakesRepair(const wire::CopyOrder& order, uint64_t waiting_bytes, Instant now) const;
  // What enters memory decides who pays for what has to leave it: the budget's bucket, or a loan.
  void RepairArrives(const wire::CopyOrder& order, Instant now);
  void RepairFailed(uint64_t size_bytes);
  void PutArrives() {
    last_repair_.reset();
    last_arrival_ = Arrival::kPut;
  }
  void PromotionArrives(const Replica& source);
  // Fan-out copies now take or await `bytes` of the memory, for which `waiting_bytes` of any kind wait.
  void NoteCopies(uint64_t bytes, uint64_t waiting_bytes);
  // Whether what another fan-out copy pushed out of memory would be written on loan. Without a limit, Puts
  // that filled the memory which copies had left would never meet the budget.
  bool LendsToCopies() const { return copies_loan_bytes_ < table_.memory().capacity_bytes(); }
  // The same for near copies, which may otherwise earn no more.
  bool LendsToNearCopies() const {
    return near_loan_bytes_ + near_lack_bytes_ < table_.memory().whole_bytes();
  }
  Arrival last_arrival() const { return last_arrival_; }

  // These take replicas of either tier. The first is called in place of Evictor::Published.
  void Published(Replica& replica, Instant now);
  void Kept(Replica& replica, Instant now);
  void Freeing(const Replica& replica);
  // For a client's read. Call before the use is recorded. Does not touch the outbox.
  void ReadBegins(Replica& replica, Instant now);
  // Promotes a replica that is about to be read. With `only_if_cheap`, not unless every replica that it could
  // push out of memory would be admitted, and no reader is being turned away.
  void Prefetch(const Replica& replica, bool only_if_cheap, Instant now);
  // Whether a reader may be waiting for promotions, which are then not routine.
  bool prefetching(Instant now) const { return promoter_.prefetching(now); }
  // Whether to turn a client's read away (read_queue.h).
  bool Sheds(const Replica& replica, const wire::Read& read, Party reader);

  // Returns when to call again.
  // While `routine_waits` it asks for no promotion, and lets its headroom shrink a little.
  Instant Poll(Instant now, bool draining, bool routine_waits, bool writers_wait, bool may_evict);
  // `writers` is the queue for space in memory.
  void Tick(Instant now, const ReservationQueue& writers);
  // Whether that can wait for a heartbeat.
  bool idle() const { return !behind() && std::ranges::all_of(drives_, &SsdStore::idle, &Drive::store); }

  // As SsdStore::Probe, for each drive that holds something.
  void Probe();
  uint32_t CountProbing() const;
  uint32_t CountUnwritable() const;

  void FillStats(Instant now, wire::NodeStats& stats) const;

 private:
  struct Drive {
    Drive(ReplicaTable& table, Sessions& sessions, DriveId drive_id, Disk& disk, const SsdPolicy& policy,
          const Timing& timing, SsdStore::Events events, const Evictor::WishFor& wish_for);

    bool HasItsSpace() const { return store.in_service() && !store.full(); }

    const DriveId id;
    ReservationQueue reservation_queue;
    Evictor evictor;
    SsdStore store;
    std::optional<WriteBudget> budget;  // From the first write on.
  };

  // For a replica on SSD whose counterpart is to stay in memory.
  void GiveUp(Replica& spare, Instant now);
  uint64_t RoomOn(DriveId drive) const { return table_.CapacityOf(drive) - table_.drive(drive).bytes; }
  // Whether what is in memory could make the drive evict.
  bool IsFull(DriveId drive) const;
  // One that neither fits nor can borrow its space would be paid for by evictions.
  bool MayPromote(const Replica& replica) const;
  // As LendsToCopies, of a loan of their own.
  bool LendsToPromotions() const;
  // The free memory that fan-out copies need, beside what is left of their loan, to have all of their room.
  uint64_t WantedForCopies() const;
  // How much of the memory promotions may take just now.
  uint64_t RoomForPromotions() const;
  // Whether no replica would be turned away for want of budget, or of the disk's time.
  bool AdmitsAll(Instant now) const;
  bool Any(bool (SsdStore::*is)() const) const;
  // Whether there are drives, and none takes writes, through a fault of their own or a full file system.
  bool Ailing() const;
  // Whether it keeps an operation waiting far longer than another drive does. That shows long before it lags.
  bool Trails(const Drive& drive) const;
  // Follows the memory that near copies have earned.
  void NoteCeded();
  // Puts a replica that is to leave memory on loan, if anything but a Put answers for it.
  void FindBorrower(Replica& replica, Instant now);
  // The drive to which the object would be demoted just now, if any would take it.
  std::optional<DriveId> DriveFor(const Object& object) const;
  // Whether the demotions under way come to this many times what the disk can do promptly.
  bool Busy(int times) const;
  Admission Affordable(const Replica& replica, Instant now) const;
  Admission InTime(const Replica& replica, Admission affordable) const;
  // For NodeStats::eviction_age_us.
  uint64_t ReportedAge(Instant now) const;
  WriteBudget Budget(DriveId drive, Instant now) const;

  ReplicaTable& table_;
  Evictor& memory_evictor_;
  uint32_t dead_drives_;
  SsdPolicy policy_;
  Timing timing_;
  std::deque<Drive> drives_;
  Promoter promoter_;
  Inflow inflow_;
  WritePace pace_;
  bool admits_all_ = true;       // As of the last Poll.
  uint64_t repaired_bytes_ = 0;  // That have entered memory, and for which nothing has been displaced yet.
  std::optional<Instant> last_repair_;  // When it arrived, unless a Put has since.
  Arrival last_arrival_ = Arrival::kNone;
  uint64_t copies_bytes_ = 0;       // As last noted.
  uint64_t copies_lack_bytes_ = 0;  // The part of those for which something has yet to be displaced.
  uint64_t copies_loan_bytes_ = 0;  // Their part of the drives' loans.
  // The same two for promotions.
  uint64_t promotions_lack_bytes_ = 0;
  uint64_t promotions_loan_bytes_ = 0;
  // And for near copies. Free memory that they earn displaces something too, once Puts would have filled it.
  uint64_t near_lack_bytes_ = 0;
  uint64_t near_loan_bytes_ = 0;
  uint64_t ceded_bytes_ = 0;      // As last noted.
  uint64_t kept_for_copies_ = 0;  // Of the free memory, as of the last NoteCopies.
  uint64_t bytes_written_ = 0;
  uint64_t demotions_skipped_ = 0;
};

}  // namespace kvtarn::node
