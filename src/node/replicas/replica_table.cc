#include "node/replicas/replica_table.h"

#include <bit>

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

static_assert(kRecordBytes * 1000 / 15 < kLargestGranuleBytes);  // See LimitsFor.

constexpr uint64_t kSystemPageBytes = 4096;
constexpr int kLoansAtOnce = 64;

uint64_t BytesOf(const Extents& extents) {
  uint64_t bytes = 0;
  for (const Extent& extent : extents) bytes += extent.length;
  return bytes;
}

// The deliberate bugs that reuse space from under a reader or a writer.
bool FreesUnderPins([[maybe_unused]] const Replica& replica) {
  return KVTARN_MUTANT("pins_ignored") ||
         (KVTARN_MUTANT("late_write_accepted") && replica.readable_bytes < replica.object.piece_bytes());
}

}  // namespace

uint64_t RecordsOfList(const Object& object) {
  constexpr uint64_t kHeadBytes = 64;
  if (!object.is_run()) return 0;
  return (kHeadBytes + object.member_count * sizeof(RunMember) + kRecordBytes - 1) / kRecordBytes;
}

TableLimits LimitsFor(uint64_t memory_bytes, size_t drives) {
  const auto records = [&](uint64_t per_thousand, uint64_t mebibytes) {
    return (memory_bytes / 1000 * per_thousand + (mebibytes << 20)) / kRecordBytes;
  };
  const uint64_t most_granules = drives > 0 ? records(15, 6) : records(25, 48);
  return {std::bit_ceil(memory_bytes / most_granules + 1), drives, drives > 0 ? records(10, 38) : 0,
          drives > 0 ? records(375, 0) : 0, records(0, drives > 0 ? 10 : 24)};
}

Pin::~Pin() {
  if (replica_ == nullptr) return;
  KVTARN_INVARIANT(replica_->pins > 0);
  if (--replica_->pins == 0 && replica_->state == ReplicaState::kFreeing) table_->Erase(*replica_);
}

Pieces Pin::bytes(uint64_t offset, uint64_t length) const& {
  KVTARN_CHECK(replica_->tier == wire::MEMORY && offset + length <= replica_->object.piece_bytes());
  Pieces whole;
  whole.reserve(replica_->extents.size());
  for (const Extent& extent : replica_->extents) {
    whole.push_back(table_->memory_.subspan(extent.offset, extent.length));
  }
  return Slice(whole, offset, length);
}

ReplicaTable::ReplicaTable(std::span<std::byte> memory, TableLimits limits, uint64_t secret)
    : hasher_(secret),
      memory_(memory),
      allocator_(memory.size(), limits.granule_bytes),
      drives_(limits.drives),
      spare_ssd_replicas_(static_cast<int64_t>(limits.ssd_replicas + limits.lendable_replicas)),
      lendable_replicas_(static_cast<int64_t>(limits.lendable_replicas)),
      unpaid_at_stop_(limits.unpaid_at_stop) {
  KVTARN_CHECK(limits.drives <= kMaxDrives);
}

Replica* ReplicaTable::Add(ReplicaId id, const Object& object, wire::Tier tier, DriveId drive) {
  KVTARN_CHECK(tier == wire::MEMORY || Raw(drive) < drives_.size());
  auto& slot = replicas_[id];
  if (slot) return nullptr;
  slot = std::make_unique<Replica>();
  slot->id = id;
  slot->object = object;
  slot->tier = tier;
  slot->drive = drive;
  by_shard_[ShardIndexOf(object.key)].insert(PositionOf(*slot));
  owners_.AddReplica(object.key.name_space);
  return slot.get();
}

bool ReplicaTable::Reserve(Replica& replica) {
  KVTARN_CHECK(replica.state == ReplicaState::kWaiting);
  if (replica.tier == wire::SSD && spare_ssd_replicas_ <= 0) return false;
  auto extents = SpaceOf(replica).Allocate(replica.object.piece_bytes());
  if (!extents) return false;
  CountRecords(replica, 1);
  replica.extents = *std::move(extents);
  replica.state = ReplicaState::kReserved;
  reserved_bytes_ += replica.object.piece_bytes();
  if (replica.tier == wire::MEMORY) memory_taken_(replica);
  return true;
}

void ReplicaTable::Seal(Replica& replica, const Checksum& payload_sum) {
  KVTARN_CHECK(replica.state == ReplicaState::kReserved);
  replica.state = ReplicaState::kSealed;
  replica.payload_sum = payload_sum;
  replica.readable_bytes = replica.object.piece_bytes();
}

void ReplicaTable::Publish(Replica& replica) {
  KVTARN_CHECK(replica.state == ReplicaState::kSealed);
  replica.state = ReplicaState::kPublished;
  reserved_bytes_ -= replica.object.piece_bytes();
}

void ReplicaTable::Drop(Replica& replica) {
  KVTARN_CHECK(replica.state != ReplicaState::kFreeing);
  if (replica.state == ReplicaState::kReserved || replica.state == ReplicaState::kSealed) {
    reserved_bytes_ -= replica.object.piece_bytes();
  }
  if (replica.state != ReplicaState::kWaiting) CountRecords(replica, -1);
  replica.state = ReplicaState::kFreeing;
  if (FreesUnderPins(replica)) SpaceOf(replica).Free(replica.extents);
  if (replica.pins == 0) Erase(replica);
}

void ReplicaTable::SetUnchecked(Replica& replica, bool unchecked) {
  if (unchecked == replica.unchecked) return;
  KVTARN_CHECK(replica.tier == wire::SSD && (!unchecked || replica.state != ReplicaState::kFreeing));
  const int64_t change = unchecked - std::exchange(replica.unchecked, unchecked);
  drives_[Raw(replica.drive)].unchecked_replicas += change;
  drives_[Raw(replica.drive)].unchecked_bytes += change * replica.object.piece_bytes();
}

void ReplicaTable::Erase(Replica& replica) {
  KVTARN_INVARIANT(replica.state == ReplicaState::kFreeing && replica.pins == 0);
  if (replica.catalogued) return drives_[Raw(replica.drive)].erasable.push_back(replica.id);
  SetUnchecked(replica, false);
  if (replica.exposed && !KVTARN_MUTANT("lent_pages_reused")) {
    for (const Extent& extent : replica.extents) replace_(memory_.subspan(extent.offset, extent.length));
  }
  if (!FreesUnderPins(replica)) SpaceOf(replica).Free(replica.extents);
  if (replica.tier == wire::MEMORY) memory_freed_(replica);
  by_shard_[ShardIndexOf(replica.object.key)].erase(PositionOf(replica));
  owners_.EraseReplica(replica.object.key.name_space);
  replicas_.erase(ReplicaId{replica.id});
}

Replica* ReplicaTable::Restore(wire::Tier tier, ReplicaId id, const Object& object,
                               const Checksum& payload_sum, const Extents& extents, DriveId drive) {
  if (!object.HasValidSize()) return nullptr;
  const bool on_ssd = tier == wire::SSD;
  ExtentAllocator& space = on_ssd ? drives_[Raw(drive)].space : allocator_;
  const uint64_t bytes = BytesOf(extents);
  // Kept memory has the granule of the process that kept it, if that is finer.
  const uint64_t most = space.Footprint(object.piece_bytes()), least = on_ssd ? most : object.piece_bytes();
  if (id == ReplicaId{} || bytes < least || bytes > most || replicas_.contains(id) ||
      !(on_ssd ? space.Claim(extents) : space.ClaimRagged(extents))) {
    return nullptr;
  }
  Replica& replica = *Add(id, object, tier, drive);
  replica.payload_sum = payload_sum;
  replica.extents = extents;
  replica.state = ReplicaState::kPublished;
  replica.catalogued = on_ssd;
  replica.readable_bytes = object.piece_bytes();
  CountRecords(replica, 1);
  return &replica;
}

Extents ReplicaTable::Uncatalogued(DriveId drive, ReplicaId id) {
  const auto it = replicas_.find(id);
  // It was never restored from this drive, or has been abandoned.
  if (it == replicas_.end() || !it->second->IsOn(drive)) return {};
  Replica& replica = *it->second;
  KVTARN_CHECK(replica.state == ReplicaState::kFreeing && replica.pins == 0);
  replica.catalogued = false;
  Extents freed = replica.extents;
  Erase(replica);
  return freed;
}

void ReplicaTable::AbandonEntry(Replica& replica) {
  replica.catalogued = false;
  SetUnchecked(replica, false);
  if (replica.state == ReplicaState::kFreeing && replica.pins == 0) Erase(replica);
}

std::optional<DriveId> ReplicaTable::LingersOn(ReplicaId id) const {
  const auto it = replicas_.find(id);
  if (it == replicas_.end() || it->second->state != ReplicaState::kFreeing || !it->second->catalogued)
    return std::nullopt;
  return it->second->drive;
}

void ReplicaTable::CountRecords(const Replica& replica, int64_t count) {
  if (replica.tier != wire::SSD) {
    replicas_in_memory_ += count;
    lists_in_memory_ += count * RecordsOfList(replica.object);
    return;
  }
  const int64_t records = count * static_cast<int64_t>(1 + RecordsOfList(replica.object));
  Drive& drive = drives_[Raw(replica.drive)];
  drive.replicas += count;
  drive.records += records;
  spare_ssd_replicas_ -= records;
  fewest_spare_ = std::min(fewest_spare_, spare_ssd_replicas_);
  drive.bytes += count * drive.space.Footprint(replica.object.piece_bytes());
}

uint64_t ReplicaTable::RecordsOnLoan() const {
  int64_t of_drives = lendable_replicas_ - spare_ssd_replicas_;
  uint64_t at_stop = replicas_in_memory_;
  for (const Drive& drive : drives_) {
    of_drives += static_cast<int64_t>(drive.coming);
    at_stop += (drive.replicas + drive.coming) / kStandingsPerRecord;
  }
  return lists_in_memory_ + std::clamp<int64_t>(of_drives, 0, lendable_replicas_) + at_stop -
         std::min(at_stop, unpaid_at_stop_);
}

void ReplicaTable::SettleLoan() {
  const uint64_t records = RecordsOnLoan();
  const uint64_t wanted = records * kRecordBytes / kLoanBytes;
  // One is kept over, so that a count which wavers does not cost page faults.
  while (loans_.size() > wanted + (records > 0 ? 1 : 0)) TakeBackLast(loans_);
  for (int i = 0; i < kLoansAtOnce && loans_.size() < wanted; ++i) {
    std::optional<Extents> loan = allocator_.Allocate(kLoanBytes);
    if (!loan) return;
    Lend(*std::move(loan), loans_);
  }
}

void ReplicaTable::Lend(Extents extents, std::vector<Extents>& loans) {
  if (!lends()) lending_(true);
  for (const Extent& extent : extents) replace_(memory_.subspan(extent.offset, extent.length));
  loans.push_back(std::move(extents));
}

void ReplicaTable::TakeBackLast(std::vector<Extents>& loans) {
  allocator_.Free(loans.back());
  loans.pop_back();
  if (!lends()) lending_(false);
}

// Only the whole pages of an extent can be discarded, so ragged ones are made up for.
bool ReplicaTable::LendNearPage() {
  constexpr int kMostTries = 4;
  Extents loan;
  uint64_t freed = 0;
  for (int i = 0; i < kMostTries && freed < kLoanBytes; ++i) {
    for (const Extent& extent :
         allocator_.Allocate(kLoanBytes - freed + (i > 0 ? kSystemPageBytes << 2 * i : 0))
             .value_or(Extents())) {
      const uint64_t first = (extent.offset + kSystemPageBytes - 1) / kSystemPageBytes;
      freed +=
          (std::max(first, (extent.offset + extent.length) / kSystemPageBytes) - first) * kSystemPageBytes;
      loan.push_back(extent);
    }
  }
  if (freed < kLoanBytes) {
    allocator_.Free(loan);
    return false;
  }
  allocator_.SetLoan(allocator_.lent_bytes() + BytesOf(loan), allocator_.ceded_bytes());
  Lend(std::move(loan), near_loans_);
  return true;
}

void ReplicaTable::TakeBackNearPage() {
  allocator_.SetLoan(allocator_.lent_bytes() - BytesOf(near_loans_.back()), allocator_.ceded_bytes());
  TakeBackLast(near_loans_);
}

uint64_t ReplicaTable::UnusedRoomOfADrive() const {
  return std::max<int64_t>(fewest_spare_ - lendable_replicas_, 0) * kRecordBytes / drives_.size();
}

// Each drive evicts to keep a share of its own capacity free. So when the records run short, the drive that
// has the most gives way, until they are even.
uint64_t ReplicaTable::CapacityOf(DriveId id) const {
  const Drive& of = drive(id);
  const uint64_t most = of.records + std::max<int64_t>(spare_ssd_replicas_, 0);
  if (of.records < most / 2 + 1) return of.space.capacity_bytes();
  return std::min(of.space.capacity_bytes(), std::max(of.bytes, of.bytes / of.records * most));
}

const Replica* ReplicaTable::FindEvenIfPinned(ReplicaId id) const {
  const auto it = replicas_.find(id);
  if (it == replicas_.end()) return nullptr;
  return it->second->state != ReplicaState::kFreeing || it->second->pins > 0 ? it->second.get() : nullptr;
}

Replica* ReplicaTable::Find(ReplicaId id) const {
  const auto it = replicas_.find(id);
  return it == replicas_.end() || it->second->state == ReplicaState::kFreeing ? nullptr : it->second.get();
}

Replica* ReplicaTable::Find(const Key& key, ReplicaId id) const {
  Replica* replica = Find(id);
  return replica != nullptr && replica->object.key == key ? replica : nullptr;
}

Replica* ReplicaTable::FirstAfter(ReplicaId id) const {
  for (auto it = replicas_.upper_bound(id); it != replicas_.end(); ++it) {
    if (it->second->state != ReplicaState::kFreeing) return it->second.get();
  }
  return nullptr;
}

std::optional<ReplicaId> ReplicaTable::Walk(ReplicaId after, absl::FunctionRef<void(Replica&)> visit) {
  for (size_t visited = 0; visited < kReplicasPerStep; ++visited) {
    const auto it = replicas_.upper_bound(after);
    if (it == replicas_.end()) return std::nullopt;
    after = it->first;
    visit(*it->second);
  }
  return after;
}

std::optional<ReplicaTable::Position> ReplicaTable::Advance(ShardId shard, Position from,
                                                            size_t count) const {
  const ShardIndex& index = by_shard_[Raw(shard)];
  auto it = index.lower_bound(from);
  for (size_t passed = 0; passed < count && it != index.end(); ++it)
    passed += 1 + RecordsOfList(replicas_.at(it->second)->object);
  return it == index.end() ? std::nullopt : std::optional(*it);
}

std::vector<Replica*> ReplicaTable::InShard(ShardId shard, Position from, std::optional<Position> to) const {
  std::vector<Replica*> replicas;
  const ShardIndex& index = by_shard_[Raw(shard)];
  for (auto it = index.lower_bound(from); it != index.end() && (!to || *it < *to); ++it) {
    if (Replica* replica = Find(it->second)) replicas.push_back(replica);
  }
  return replicas;
}

ReplicaTable::Position ReplicaTable::PositionOf(const Replica& replica) const {
  const Object& object = replica.object;
  return {object.is_run() ? HashOfGroup(object.key) : hasher_(object.key), replica.id};
}

bool ReplicaTable::Holds(const Key& key) const {
  const ShardIndex& index = by_shard_[ShardIndexOf(key)];
  size_t seen = 0;
  for (const uint64_t hash : {uint64_t{hasher_(key)}, HashOfGroup(key)}) {
    for (auto it = index.lower_bound({hash, ReplicaId{}}); it != index.end() && it->first == hash; ++it) {
      if (++seen > kReplicasPerStep) return true;  // A writer can put any number of runs in one group.
      const Object& object = replicas_.at(it->second)->object;
      const auto is_key = [&](const RunMember& member) { return member.KeyIn(object.key.name_space) == key; };
      if (object.key == key ||
          (std::ranges::any_of(object.members.list(), is_key) && !KVTARN_MUTANT("members_not_held")))
        return true;
    }
  }
  return false;
}

void ReplicaTable::SetShardCount(uint32_t shard_count) {
  by_shard_.assign(shard_count, {});
  for (const auto& [id, replica] : replicas_)
    by_shard_[ShardIndexOf(replica->object.key)].insert(PositionOf(*replica));
}

}  // namespace kvtarn::node
