#include "node/ssd/ssd_tier.h"

#include "base/fan_out_room.h"
#include "base/probe.h"
#include "wire/room.h"

namespace kvtarn::node {
namespace {

constexpr uint64_t kMostDemotionBytes = 256 << 20;
// While the disk is behind. Twice this must leave the evictor room for proposals that are not demotions.
constexpr size_t kMostPromptDemotions = 256;
// Eviction keeps one part in so many of a drive free, so that a demotion seldom waits for it. Of 2 TB that is
// thirty times what can be on its way to the disk at once. While routine work waits for a heartbeat, the free
// part may shrink a little.
constexpr uint64_t kFreeShare = 256;
constexpr uint64_t kLeastFreeShare = 320;
constexpr int kTrailingFactor = 4;

bool IsOnLoan(const Replica& replica) { return replica.on_loan_for != Arrival::kNone; }

SsdStore::Events RestoringInto(Evictor& evictor, SsdStore::Events events) {
  events.restored = [&evictor, restored = events.restored](Replica& replica) {
    evictor.Restored(replica);
    restored(replica);
  };
  return events;
}

}  // namespace

SsdTier::Drive::Drive(ReplicaTable& table, Sessions& sessions, DriveId drive_id, Disk& disk,
                      const SsdPolicy& policy, const Timing& timing, SsdStore::Events events,
                      const Evictor::WishFor& wish_for)
    : id(drive_id),
      reservation_queue(table, wire::SSD, timing, id),
      evictor(table, sessions, timing, wish_for),
      store(table, id, disk, timing, policy.scrub_period, RestoringInto(evictor, std::move(events))) {}

SsdTier::SsdTier(ReplicaTable& table, Sessions& sessions, Evictor& memory_evictor,
                 std::span<Disk* const> disks, uint32_t dead_drives, SsdPolicy policy, const Timing& timing,
                 const SsdStore::Events& events, const Evictor::WishFor& wish_for)
    : table_(table),
      memory_evictor_(memory_evictor),
      dead_drives_(dead_drives),
      policy_(policy),
      timing_(timing),
      promoter_(table, sessions, timing),
      inflow_(DemotionHeadroom(table.memory().capacity_bytes()), timing),
      pace_(timing) {
  for (Disk* disk : disks) {
    drives_.emplace_back(table, sessions, static_cast<DriveId>(drives_.size()), *disk, policy, timing, events,
                         wish_for);
  }
}

void SsdTier::Open(PoolId pool, Standings standings) {
  const auto shared = std::make_shared<const Standings>(std::move(standings));
  for (Drive& drive : drives_) drive.store.Open(pool, shared);
}

bool SsdTier::Any(bool (SsdStore::*is)() const) const {
  return std::ranges::any_of(drives_, is, &Drive::store);
}

// A drive whose file system is full is tried again each second, which must not pass for a recovery.
bool SsdTier::Ailing() const {
  const auto works = [](const Drive& drive) { return drive.store.takes_writes() && !drive.store.full(); };
  return (dead_drives_ > 0 || Any(&SsdStore::ailing) || Any(&SsdStore::full)) &&
         std::ranges::none_of(drives_, works);
}

bool SsdTier::Trails(const Drive& drive) const {
  const Duration wait = drive.store.longest_wait();
  if (wait <= timing_.claim_term / 4 || KVTARN_MUTANT("trailing_drive_evicts")) return false;
  return std::ranges::any_of(drives_, [&](const Drive& other) {
    return other.store.takes_writes() && !other.store.full() &&
           kTrailingFactor * other.store.longest_wait() < wait;
  });
}

bool SsdTier::IsHeldUp(DriveId drive) const {
  return !store(drive).takes_writes() || Trails(drives_[Raw(drive)]);
}

bool SsdTier::prompt() const {
  const auto stalls = [&](const Drive& drive) { return drive.store.in_service() && IsHeldUp(drive.id); };
  return takes_writes() && std::ranges::none_of(drives_, stalls);
}

bool SsdTier::stalled() const {
  const auto in_doubt = [](const Drive& drive) { return drive.store.in_service() && drive.store.ailing(); };
  return !takes_writes() && std::ranges::any_of(drives_, in_doubt);
}

// By the key's hash. That spreads a prompt's chunks, and so the reads of one restore, over all the drives,
// and it wears them evenly. Room may come or go before a demotion is reserved, so Reserve asks the budget of
// the drive that it then gets.
std::optional<DriveId> SsdTier::DriveFor(const Object& object) const {
  absl::InlinedVector<DriveId, 8> able;
  for (const Drive& drive : drives_) {
    const ExtentAllocator& space = table_.drive(drive.id).space;
    if (drive.store.takes_writes() && space.Footprint(object.piece_bytes()) <= space.capacity_bytes())
      able.push_back(drive.id);
  }
  if (able.empty()) return std::nullopt;
  std::ranges::rotate(able, able.begin() + object.key.low % able.size());
  const auto keeps_up = [&](DriveId drive) { return !IsHeldUp(drive); };
  if (!std::ranges::all_of(able, keeps_up)) std::ranges::stable_partition(able, keeps_up);
  // A small drive has no room for it until it has evicted, while a spare may have left some on another.
  for (const bool keeps_headroom : {true, false}) {
    for (const DriveId drive : able) {
      const uint64_t wanted = table_.drive(drive).space.Footprint(object.piece_bytes()) +
                              drives_[Raw(drive)].reservation_queue.waiting_bytes();
      if (RoomOn(drive) >= wanted + (keeps_headroom ? table_.CapacityOf(drive) / kFreeShare / 2 : 0))
        return drive;
    }
  }
  return able.front();
}

void SsdTier::FindBorrower(Replica& replica, Instant now) {
  // What leaves memory is not exactly what came. So while only repairs arrive they answer for all of it, and
  // until a Put does, for all that the budget would refuse.
  const auto for_repairs = [&] {
    if (repaired_bytes_ > 0 || !last_repair_) return repaired_bytes_ > 0;
    return now < *last_repair_ + 2 * timing_.claim_term ||
           (Affordable(replica, now) != Admission::kAdmitted && !KVTARN_MUTANT("loan_ends_by_the_clock"));
  };
  const auto for_copies = [&] {
    return LendsToCopies() && (copies_lack_bytes_ > 0 || (last_arrival_ == Arrival::kFanOut &&
                                                          Affordable(replica, now) != Admission::kAdmitted));
  };
  // With no inflow, demotions are made only while the budget is ample, and its bucket pays.
  const auto for_promotions = [&] {
    if (promotions_lack_bytes_ > 0 && inflow_.flowing()) return true;
    return (promotions_lack_bytes_ > 0 || (last_arrival_ == Arrival::kPromotion && LendsToPromotions())) &&
           Affordable(replica, now) != Admission::kAdmitted;
  };
  const uint64_t bytes = table_.memory().Footprint(replica.object.piece_bytes());
  if (for_repairs()) {
    replica.on_loan_for = Arrival::kRepair;
    repaired_bytes_ -= std::min(repaired_bytes_, bytes);
  } else if (for_copies()) {
    replica.on_loan_for = Arrival::kFanOut;
    copies_lack_bytes_ -= std::min(copies_lack_bytes_, bytes);
  } else if (for_promotions()) {
    replica.on_loan_for = Arrival::kPromotion;
    promotions_lack_bytes_ -= std::min(promotions_lack_bytes_, bytes);
  } else if (near_lack_bytes_ > 0) {
    replica.on_loan_for = Arrival::kNearCopies;
    near_lack_bytes_ -= std::min(near_lack_bytes_, bytes);
  }
}

void SsdTier::NoteCeded() {
  const uint64_t before = std::exchange(ceded_bytes_, table_.memory().ceded_bytes());
  near_lack_bytes_ += ceded_bytes_;
  near_lack_bytes_ = std::min(near_lack_bytes_ - std::min(near_lack_bytes_, before), ceded_bytes_);
}

void SsdTier::PromotionArrives(const Replica& source) {
  last_arrival_ = Arrival::kPromotion;
  promotions_lack_bytes_ += table_.memory().Footprint(source.object.piece_bytes());
}

bool SsdTier::LendsToPromotions() const {
  return promotions_loan_bytes_ + promotions_lack_bytes_ < table_.memory().capacity_bytes();
}

// The loan has emptied that memory, so Puts that may not fill it lose no more than if no copy had come.
uint64_t SsdTier::WantedForCopies() const {
  const uint64_t capacity = table_.memory().capacity_bytes();
  const uint64_t covered = capacity - FanOutRoom(capacity) + copies_bytes_;
  return copies_loan_bytes_ <= covered ? 0 : std::min(copies_loan_bytes_ - covered, SpareRoom());
}

uint64_t SsdTier::SpareRoom() const {
  uint64_t room = 0;
  for (const Drive& drive : drives_) {
    if (drive.HasItsSpace())
      room += RoomOn(drive.id) - std::min(RoomOn(drive.id), table_.CapacityOf(drive.id) / kFreeShare);
  }
  return room;
}

uint64_t SsdTier::HeadroomBytes() const {
  return DemotionHeadroom(table_.memory().capacity_bytes()) + kept_for_copies_;
}

void SsdTier::NoteCopies(uint64_t bytes, uint64_t waiting_bytes) {
  if (KVTARN_MUTANT("copies_count_as_puts")) bytes = 0;
  const ExtentAllocator& memory = table_.memory();
  const uint64_t before = std::exchange(copies_bytes_, bytes);
  if (bytes > before) {
    last_arrival_ = Arrival::kFanOut;
    copies_lack_bytes_ += bytes - before;
  }
  // It grows only by memory that copies have just left free, so nothing has to leave for it.
  const uint64_t needed = waiting_bytes + DemotionHeadroom(memory.capacity_bytes());
  const uint64_t spare = memory.free_bytes() - std::min(memory.free_bytes(), needed);
  const uint64_t left = before - std::min(before, bytes);
  kept_for_copies_ =
      std::min(WantedForCopies(), std::clamp(spare, kept_for_copies_, kept_for_copies_ + left));
  // What lands in empty memory displaces nothing.
  const uint64_t wanted = waiting_bytes + HeadroomBytes();
  const uint64_t lack = wanted - std::min(wanted, memory.free_bytes());
  copies_lack_bytes_ = std::min({copies_lack_bytes_, bytes, lack});
  promotions_lack_bytes_ = std::min(promotions_lack_bytes_, lack);
}

SsdTier::Admission SsdTier::Admit(Replica& replica, Instant now) {
  if (!IsOnLoan(replica)) FindBorrower(replica, now);
  const Admission affordable = Affordable(replica, now);
  const Admission admission = behind() ? InTime(replica, affordable) : affordable;
  replica.demotion_skipped = admission != affordable;
  return admission;
}

// Following another node comes before the node's own choices, since a no wastes that node's write.
SsdTier::Admission SsdTier::InTime(const Replica& replica, Admission affordable) const {
  if (affordable != Admission::kAdmitted && affordable != Admission::kOnlyToMatch) return affordable;
  if (Busy(2)) return Admission::kNotWorthAWrite;
  if (IsOnLoan(replica)) return affordable;
  const bool likely = IsLikely(replica.depth, replica.was_read, pace_.level());
  return likely && !Busy(1) ? affordable : Admission::kOnlyToMatch;
}

bool SsdTier::Busy(int times) const {
  // One drive that lags is passed over, and must not keep the others from being used.
  const auto slow = [&](const Drive& drive) {
    return (drive.store.takes_writes() || !takes_writes()) &&
           drive.store.longest_wait() > times * timing_.claim_term / 4;
  };
  return memory_evictor_.demoting_bytes() >= times * DemotionWindow() / 2 ||
         memory_evictor_.demotions() >= times * kMostPromptDemotions || std::ranges::any_of(drives_, slow);
}

uint64_t SsdTier::DemotionWindow() const {
  return std::min(table_.memory().capacity_bytes() / 4, kMostDemotionBytes);
}

uint64_t SsdTier::RoomForDemotions() const {
  if (inflow_.flowing()) return UINT64_MAX;
  if (!admits_all_) return 0;
  uint64_t most = 0;
  for (const Drive& drive : drives_) {
    const uint64_t room = drive.store.takes_writes() ? RoomOn(drive.id) : 0;
    most = std::max(most, room - std::min(room, table_.CapacityOf(drive.id) / kFreeShare / 2));
  }
  return most;
}

// With no inflow, what a promotion takes may not come back. So the rest of the headroom is kept for Puts.
uint64_t SsdTier::RoomForPromotions() const {
  const auto has_room = [&](const Drive& drive) { return drive.store.takes_writes() && !IsFull(drive.id); };
  const ExtentAllocator& memory = table_.memory();
  // No demotion could make way for it, or give back what it took of the headroom.
  if (full_and_idle() || !LendsToPromotions() || (inflow_.flowing() && behind()))
    return memory.free_bytes() - std::min(memory.free_bytes(), HeadroomBytes());
  if (inflow_.flowing()) return UINT64_MAX;
  // One that had to wait for its space would have it made by any means, should the budget run short
  // meanwhile.
  if (admits_all_ && std::ranges::any_of(drives_, has_room))
    return policy_.drive_writes_per_day > 0 ? memory.free_bytes() : UINT64_MAX;
  const uint64_t kept = DemotionHeadroom(memory.capacity_bytes()) - MostBorrowed(memory.capacity_bytes());
  return memory.free_bytes() - std::min(memory.free_bytes(), kept);
}

bool SsdTier::AdmitsAll(Instant now) const {
  return !behind() && std::ranges::all_of(drives_, [&](const Drive& drive) {
    return !drive.store.takes_writes() || Budget(drive.id, now).IsAmple(now);
  });
}

SsdTier::Admission SsdTier::Affordable(const Replica& replica, Instant now) const {
  if (replica.damaged) return Admission::kDamaged;
  if (Ailing() && !Any(&SsdStore::full)) return Admission::kNoWorkingDrive;
  // The SSD's own evictions may be waiting for this very replica to move, here or through another node.
  if (replica.found_no_ssd_space) return Admission::kNoRoom;
  const std::optional<DriveId> drive = DriveFor(replica.object);
  if (!drive) return Admission::kNoRoom;
  const WriteBudget budget = Budget(*drive, now);
  const uint64_t tenant = table_.OwnerOf(replica).tenant;
  if (IsOnLoan(replica) || budget.Admits(replica.depth, replica.was_read, now, tenant))
    return Admission::kAdmitted;
  KVTARN_REACHED("demotion_not_admitted");
  return budget.CanFollow(now, tenant) ? Admission::kOnlyToMatch : Admission::kNotWorthAWrite;
}

std::unique_ptr<Reservation> SsdTier::Reserve(Instant now, ReplicaId id, const Replica& source) {
  const Object& object = source.object;
  const std::optional<DriveId> chosen = DriveFor(object);
  const uint64_t tenant = table_.OwnerOf(source).tenant;
  if (!chosen || !(IsOnLoan(source) || Budget(*chosen, now).CanFollow(now, tenant))) return nullptr;
  Drive& drive = drives_[Raw(*chosen)];
  auto reservation = drive.reservation_queue.Begin(now, id, object, Urgency::kBackground, {});
  if (!reservation) return nullptr;
  const uint64_t bytes = table_.drive(drive.id).space.Footprint(object.piece_bytes());
  drive.budget = Budget(drive.id, now);
  IsOnLoan(source) ? drive.budget->Borrow(bytes, now) : drive.budget->Spend(bytes, now, tenant);
  if (source.on_loan_for == Arrival::kFanOut) copies_loan_bytes_ += bytes;
  if (source.on_loan_for == Arrival::kPromotion) promotions_loan_bytes_ += bytes;
  if (source.on_loan_for == Arrival::kNearCopies) near_loan_bytes_ += bytes;
  bytes_written_ += bytes;
  memory_evictor_.Demoting(source);
  return reservation;
}

bool SsdTier::TakesRepair(const wire::CopyOrder& order, uint64_t waiting_bytes, Instant now) const {
  const ExtentAllocator& memory = table_.memory();
  wire::NodeStats stats;
  stats.set_memory_bytes(memory.capacity_bytes());
  stats.set_memory_used_bytes(memory.capacity_bytes() - memory.free_bytes());
  stats.set_replicas(table_.size());
  FillStats(now, stats);
  const uint64_t bytes = waiting_bytes + PieceBytesOf(order.object());
  return !IsBlockedFor(stats, bytes) && (!order.into_room() || HasRoomFor(stats, bytes));
}

void SsdTier::RepairArrives(const wire::CopyOrder& order, Instant now) {
  const ExtentAllocator& memory = table_.memory();
  repaired_bytes_ =
      std::min(repaired_bytes_ + memory.Footprint(PieceBytesOf(order.object())), memory.capacity_bytes());
  last_repair_ = now;
  if (order.into_room()) pace_.Excuse();
}

void SsdTier::RepairFailed(uint64_t size_bytes) {
  repaired_bytes_ -= std::min(repaired_bytes_, table_.memory().Footprint(size_bytes));
}

void SsdTier::Published(Replica& replica, Instant now) {
  Replica* source = table_.Find(replica.counterpart);
  if (source != nullptr) {
    replica.depth = source->depth;
    replica.merit = source->merit;
    replica.was_read = replica.tier == wire::MEMORY;
  }
  if (replica.tier == wire::SSD) {
    pace_.Wrote();
    evictor(replica.drive).Published(replica, source != nullptr ? source->last_used : now);
    if (source != nullptr) memory_evictor_.Demoted(*source);
    return;
  }

  // What lands in empty memory pushes nothing toward the drives.
  const ExtentAllocator& memory = table_.memory();
  if (source == nullptr && memory.free_bytes() < HeadroomBytes() + DemotionHeadroom(memory.capacity_bytes()))
    inflow_.Arrived(memory.Footprint(replica.object.piece_bytes()), now);
  // A Put already counts as used when its publish began.
  memory_evictor_.Published(replica, replica.last_used != Instant() ? replica.last_used : now);
  if (replica.cold && DriveFor(replica.object)) memory_evictor_.Shun(replica);
  if (source != nullptr) GiveUp(*source, now);
}

// A demotion that a reader has overtaken ends as a promotion does.
void SsdTier::Kept(Replica& replica, Instant now) {
  // Unless it has been demoted, another has to make way in its place.
  const Arrival borrower = std::exchange(replica.on_loan_for, Arrival::kNone);
  if (borrower != Arrival::kNone && table_.Find(replica.counterpart) == nullptr) {
    const uint64_t bytes = table_.memory().Footprint(replica.object.piece_bytes());
    if (borrower == Arrival::kRepair) repaired_bytes_ += bytes;
    if (borrower == Arrival::kFanOut) copies_lack_bytes_ += bytes;
    if (borrower == Arrival::kPromotion) promotions_lack_bytes_ += bytes;
    if (borrower == Arrival::kNearCopies) near_lack_bytes_ += bytes;
  }
  Replica* spare = table_.Find(replica.counterpart);
  if (replica.tier == wire::MEMORY && !replica.damaged && spare != nullptr &&
      spare->state == ReplicaState::kPublished)
    GiveUp(*spare, now);
}

void SsdTier::GiveUp(Replica& spare, Instant now) {
  // Keeping the spare saves writing it again, and costs its space. Only scarce writes make that worth it,
  // and not if the drive would evict for that space.
  if ((!Budget(spare.drive, now).IsAmple(now) || behind()) && !(IsFull(spare.drive) && inflow_.flowing()))
    return;
  evictor(spare.drive).Shun(spare);
  if (!IsFull(spare.drive)) return;
  evictor(spare.drive).Offer(spare);
  promoter_.Borrow(spare, now);
}

bool SsdTier::IsFull(DriveId drive) const {
  return RoomOn(drive) < table_.CapacityOf(drive) / kFreeShare + table_.memory().capacity_bytes();
}

void SsdTier::Freeing(const Replica& replica) {
  Replica* counterpart = table_.Find(replica.counterpart);
  if (counterpart == nullptr && replica.demotion_skipped) {
    KVTARN_REACHED("demotion_skipped");
    ++demotions_skipped_;
  }
  if (counterpart == nullptr || counterpart->tier != wire::SSD) return;
  counterpart->depth = replica.depth;
  evictor(counterpart->drive).Used(*counterpart, replica.last_used);
}

void SsdTier::ReadBegins(Replica& replica, Instant now) {
  replica.found_no_ssd_space = false;
  // One read proves little, and promoting it would double the disk's work in the middle of a restore.
  if (!std::exchange(replica.was_read, true) || replica.tier != wire::SSD) return;
  const ExtentAllocator& memory = table_.memory();
  if (!MayPromote(replica)) return;
  if (memory.free_bytes() > memory.capacity_bytes() / 4 ||
      now - replica.last_used < memory_evictor_.Age(now)) {
    promoter_.Add(replica.id);
  }
}

bool SsdTier::MayPromote(const Replica& replica) const {
  const ExtentAllocator& memory = table_.memory();
  const uint64_t bytes = replica.object.piece_bytes();
  const bool fits = memory.free_bytes() >= bytes + DemotionHeadroom(memory.capacity_bytes());
  return !IsFull(replica.drive) || fits || bytes <= MostBorrowed(memory.capacity_bytes());
}

void SsdTier::Prefetch(const Replica& replica, bool only_if_cheap, Instant now) {
  if (replica.tier != wire::SSD || replica.state != ReplicaState::kPublished || !MayPromote(replica)) return;
  const bool cheap = admits_all_ && !store(replica.drive).read_queue().behind();
  if (only_if_cheap && !cheap && !KVTARN_MUTANT("read_ahead_ignores_budget")) return;
  KVTARN_REACHED("replica_prefetched");
  promoter_.Prefetch(replica.id, now);
}

bool SsdTier::Sheds(const Replica& replica, const wire::Read& read, Party reader) {
  if (replica.tier != wire::SSD || !read.job().optional()) return false;
  constexpr uint32_t kRangesOfOneRestore = 8;
  // A restore may read a chunk in several ranges at once, which are worth nothing without one another.
  const bool sibling =
      read.length() < replica.object.piece_bytes() && replica.pins > 0 && replica.pins < kRangesOfOneRestore;
  const Duration waited = FromMicros(std::min(read.job().waited_us(), ToMicros(timing_.max_lease)));
  return !sibling && store(replica.drive).Sheds(waited, reader);
}

Instant SsdTier::Poll(Instant now, bool draining, bool routine_waits, bool writers_wait, bool may_evict) {
  if (writers_wait) inflow_.Press(now);
  inflow_.Poll(now);
  admits_all_ = AdmitsAll(now);
  NoteCeded();
  if (copies_loan_bytes_ + promotions_loan_bytes_ + near_loan_bytes_ > 0) {
    uint64_t owed = 0;
    for (const Drive& drive : drives_) owed += Budget(drive.id, now).LoanBytes(now);
    // The copies' part is paid back first, since it keeps memory empty.
    for (uint64_t* part : {&near_loan_bytes_, &promotions_loan_bytes_, &copies_loan_bytes_})
      owed -= * part = std::min(*part, owed);
  }
  // Demotions pass over a full drive, so it needs no headroom while another has more than eviction leaves.
  const bool some_drive_has_room = std::ranges::any_of(drives_, [&](const Drive& drive) {
    return drive.store.takes_writes() && !drive.store.full() &&
           RoomOn(drive.id) > 2 * table_.CapacityOf(drive.id) / kFreeShare &&
           !KVTARN_MUTANT("drive_evicts_beside_empty_one");
  });
  Instant next = kNever;
  for (Drive& drive : drives_) {
    next = std::min(next, drive.store.Poll(now));
    if (!drive.store.usable()) continue;
    drive.reservation_queue.Grant(now);
    // Replicas that have been dropped count as room, which they will be once their entries are erased.
    const uint64_t capacity = table_.CapacityOf(drive.id);
    const uint64_t room = RoomOn(drive.id);
    // The drives share their records, so room on another is of no use when those run short.
    const bool passed_over = some_drive_has_room && capacity == table_.drive(drive.id).space.capacity_bytes();
    const uint64_t headroom = draining || passed_over || !inflow_.flowing()
                                  ? 0
                                  : capacity / (routine_waits ? kLeastFreeShare : kFreeShare);
    const uint64_t waiting = drive.reservation_queue.waiting_bytes();
    const bool makes_room = may_evict && drive.store.in_service();
    next = std::min(next,
                    drive.evictor.Poll(now, makes_room ? ShortfallOf(room, waiting, headroom) : Shortfall{}));
  }
  promoter_.Poll(now, in_service() && !draining && !routine_waits, RoomForPromotions());
  return next;
}

void SsdTier::Tick(Instant now, const ReservationQueue& writers) {
  const bool crowded = writers.IsCrowded(policy_.lone_puts) && memory_evictor_.demotions() > 0;
  // Only sound drives can be outrun. Any other holds writers up by itself, whatever the rest could take.
  const auto at_fault = [&](const Drive& drive) {
    return drive.store.in_service() && (drive.store.ailing() || Trails(drive));
  };
  std::ranges::any_of(drives_, at_fault) ? pace_.Excuse() : pace_.Tick(now, crowded, Busy(1));
  for (Drive& drive : drives_) {
    drive.store.Tick(now);
    drive.reservation_queue.Tick(now);
    drive.evictor.Tick(now);
  }
}

void SsdTier::Probe() {
  for (Drive& drive : drives_) drive.store.Probe(drive.evictor.Coldest());
}

uint32_t SsdTier::CountUnwritable() const {
  return std::ranges::count_if(drives_, &SsdStore::unwritable, &Drive::store);
}

uint32_t SsdTier::CountProbing() const {
  return std::ranges::count_if(drives_, &SsdStore::probing, &Drive::store);
}

// A drive that has room reports zero, which is not an age. In the mean it would make the node seem to evict
// early, so that placement would pass over the very nodes that have room.
uint64_t SsdTier::ReportedAge(Instant now) const {
  uint64_t used_bytes = 0, capacity_bytes = 0, ages_us = 0, full_drives = 0;
  for (const Drive& drive : drives_) {
    if (!drive.HasItsSpace()) continue;
    const uint64_t used = table_.drive(drive.id).bytes, capacity = table_.CapacityOf(drive.id);
    const uint64_t age_us = drive.evictor.ReportedAge(now, used, capacity);
    used_bytes += used;
    capacity_bytes += capacity;
    ages_us += age_us;
    full_drives += age_us > 0;
  }
  // A demotion goes to a drive that has room, so the node is full only if its drives are on the whole.
  return full_drives > 0 && CountsAsFull(used_bytes, capacity_bytes) ? ages_us / full_drives : 0;
}

void SsdTier::FillStats(Instant now, wire::NodeStats& stats) const {
  stats.set_ssd_ailing(Ailing());
  stats.set_ssd_demotions_skipped(demotions_skipped_);
  stats.set_ssd_bytes_written(bytes_written_);
  for (const Drive& drive : drives_) {
    const SsdStore& store = drive.store;
    const ReplicaTable::Drive& held = table_.drive(drive.id);
    stats.set_ssd_failed(stats.ssd_failed() + store.failed());
    stats.set_ssd_drives_ailing(stats.ssd_drives_ailing() + store.ailing());
    stats.set_replicas(stats.replicas() - store.CountStranded());  // Or a drain would never end.
    stats.set_ssd_reads_shed(stats.ssd_reads_shed() + store.read_queue().reads_shed());
    stats.set_ssd_bytes_scrubbed(stats.ssd_bytes_scrubbed() + store.bytes_scrubbed());
    stats.set_ssd_drives_deleted(stats.ssd_drives_deleted() + store.deleted());
    const bool in_doubt = store.usable() ? store.ailing() : store.giving_up();
    stats.set_ssd_drives_in_doubt(stats.ssd_drives_in_doubt() + in_doubt);
    if (!store.usable()) continue;
    stats.set_ssd_drives_full(stats.ssd_drives_full() + store.full());
    const uint64_t can_hold = drive.HasItsSpace() ? table_.CapacityOf(drive.id) : held.bytes;
    stats.set_ssd_denied_bytes(stats.ssd_denied_bytes() + held.space.capacity_bytes() - can_hold);
    stats.set_ssd_loan_bytes(stats.ssd_loan_bytes() + Budget(drive.id, now).LoanBytes(now));
    stats.set_ssd_behind(stats.ssd_behind() || behind() || store.read_queue().behind());
    stats.set_ssd_bytes(stats.ssd_bytes() + held.space.capacity_bytes());
    // A dropped replica keeps its space, and is not the wiper's, until its entry has been erased.
    const uint64_t held_back = held.space.capacity_bytes() - held.space.free_bytes() - held.bytes;
    stats.set_ssd_unwiped_bytes(stats.ssd_unwiped_bytes() + store.unwiped_bytes() + held_back);
    stats.set_ssd_used_bytes(stats.ssd_used_bytes() + held.bytes);
    stats.set_unchecked_replicas(stats.unchecked_replicas() + store.unchecked_replicas());
    stats.set_unchecked_bytes(stats.unchecked_bytes() + held.unchecked_bytes);
  }
  // A drive that lags has its room all the same, so it must not make the pool seem full.
  if (std::ranges::any_of(drives_, &Drive::HasItsSpace)) stats.set_eviction_age_us(ReportedAge(now));
}

WriteBudget SsdTier::Budget(DriveId drive, Instant now) const {
  const std::optional<WriteBudget>& budget = drives_[Raw(drive)].budget;
  return budget ? *budget : WriteBudget(policy_, table_.drive(drive).space.capacity_bytes(), now);
}

}  // namespace kvtarn::node
