// A node's replicas and the space that they take.
//
// Space is reused only after the replica has been dropped and its last pin has gone, and a pin is the only
// way to reach the bytes. So whoever holds bytes holds the right ones, whatever any clock says (R4).
//
// A lease is not enough for that, since a reader can be slower than its lease:
//   1. A read finds a replica, takes a pin, and starts to send its bytes.
//   2. The lease runs out. The leader says FREE, and the replica is dropped.
//   3. A writer wants the space, and would overwrite bytes that have yet to be sent.
// After step 2 the replica is kFreeing. Find no longer sees it, so no new read begins, and the writer gets
// its space only when the last pin goes. Two more things can hold on to the space after that:
//   - An entry in an SSD's catalogue. The space waits until the entry has been erased (see OpenDrive).
//   - The kernel, if pages were lent to a socket and it is not known to have finished with them. The replica
//     is then `exposed`, and its space gets new pages before it is reused.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/key_hasher.h"
#include "base/pieces.h"
#include "node/replicas/owners.h"
#include "node/replicas/replica.h"

namespace kvtarn::node {

class ReplicaTable;

// A node may have millions of replicas, and sends no heartbeat in the middle of a turn. So whatever it does
// to all of them, it does to this many in each turn.
inline constexpr size_t kReplicasPerStep = 4096;

// Keeps a replica's record and space from being reused. Hold it until the kernel is done with the bytes.
class [[nodiscard]] Pin {
 public:
  Pin(ReplicaTable& table, Replica& replica) : table_(&table), replica_(&replica) { ++replica.pins; }
  Pin(Pin&& other) noexcept : table_(other.table_), replica_(std::exchange(other.replica_, nullptr)) {}
  Pin& operator=(Pin&&) = delete;
  ~Pin();

  Replica& replica() const { return *replica_; }
  // A range of a replica in memory.
  Pieces bytes(uint64_t offset, uint64_t length) const&;
  void bytes(uint64_t, uint64_t) const&& = delete;  // They would outlive a temporary pin.

 private:
  ReplicaTable* table_;
  Replica* replica_;
};

// Memory is lent in units of this size, which is a huge page's.
inline constexpr uint64_t kLoanBytes = 2 << 20;
// A record with its share of every index, and of the allocator's and malloc's own tables.
inline constexpr uint64_t kRecordBytes = 320;
// At a stop, so many replicas on SSD need as much again. So does one in memory.
inline constexpr uint64_t kStandingsPerRecord = 10;
// How many records a run's list is worth.
uint64_t RecordsOfList(const Object& object);

// A node's records must fit in 2.5% of its memory plus a few tens of MiB, however small its objects are. The
// memory tier keeps to its share by the size of its granule, a power of two, and the SSD by counting.
// Records beyond that, and runs' lists, take the place of payload: the memory tier lends them its pages.
// So do the lists that a stop makes beside the records (warm_restart.h), since no memory can be found then.
struct TableLimits {
  uint64_t granule_bytes = 1;
  size_t drives = 0;
  uint64_t ssd_replicas = 0;  // The drives share them, so that a new drive takes nothing from a full one.
  uint64_t lendable_replicas = 0;        // So many more, on loan. In both, a run's list counts as several.
  uint64_t unpaid_at_stop = UINT64_MAX;  // The part of a stop's lists that needs no loan, as records.
};
TableLimits LimitsFor(uint64_t memory_bytes, size_t drives);

class ReplicaTable {
 public:
  // What the table knows of one SSD.
  struct Drive {
    ExtentAllocator space{0, 1};
    uint64_t replicas = 0;  // That have space, and have not been dropped.
    uint64_t bytes = 0;     // Their footprint.
    uint64_t records = 0;   // What they count as, with their lists.
    uint64_t coming = 0;    // Likewise for the entries of its catalogue that have yet to be restored.
    uint64_t unchecked_replicas = 0;
    uint64_t unchecked_bytes = 0;
    std::vector<ReplicaId> erasable;
  };

  // A place among one shard's replicas, which are in the order of their keys' hashes so that a key's lie
  // together. Runs go by their members' group.
  using Position = std::pair<uint64_t, ReplicaId>;

  ReplicaTable(std::span<std::byte> memory, TableLimits limits, uint64_t secret);

  // A new record, waiting for space. Null if the id is taken.
  Replica* Add(ReplicaId id, const Object& object, wire::Tier tier, DriveId drive = {});
  // False if there is no room.
  bool Reserve(Replica& replica);
  void Seal(Replica& replica, const Checksum& payload_sum);
  void Publish(Replica& replica);
  // A published replica from before a restart. Null if it makes no sense, or its extents are not free.
  Replica* Restore(wire::Tier tier, ReplicaId id, const Object& object, const Checksum& payload_sum,
                   const Extents& extents, DriveId drive = {});
  // The record is gone at once, unless it is pinned or catalogued.
  void Drop(Replica& replica);
  // Takes free memory out of use, or puts it back, as the records need. It takes a little in each call.
  void SettleLoan();
  // The same for near copies, one unit at a time (node/near/near_loan.h). False if too little is unused.
  bool LendNearPage();
  void TakeBackNearPage();
  uint64_t near_pages() const { return near_loans_.size(); }
  void CedeMemory(uint64_t bytes) { allocator_.SetLoan(allocator_.lent_bytes(), bytes); }
  // For a replica on SSD. One that is dropped stays unchecked for as long as a restart could bring it back.
  void SetUnchecked(Replica& replica, bool unchecked);

  // The SSDs. A catalogued replica keeps its space until its entry has been erased too. Otherwise:
  //   1. Replica A is dropped, and the erasure of its entry is queued.
  //   2. Replica B is given A's sectors, and its payload reaches the disk.
  //   3. The power fails before the erasure is durable.
  //   4. The node restarts, finds A's entry, and offers B's bytes as A.
  void OpenDrive(DriveId drive, uint64_t capacity_bytes, uint64_t granule_bytes) {
    drives_[Raw(drive)].space = {capacity_bytes, granule_bytes};
  }
  void ExpectRecords(DriveId drive, uint64_t records) { drives_[Raw(drive)].coming = records; }
  // Dropped replicas that only their entries still hold. Call Uncatalogued for each.
  std::vector<ReplicaId> TakeErasable(DriveId drive) {
    return std::exchange(drives_[Raw(drive)].erasable, {});
  }
  // Returns the space that this has freed.
  Extents Uncatalogued(DriveId drive, ReplicaId id);
  // One free granule of a drive, which no replica gets until it has been given back.
  std::optional<Extents> LendGranule(DriveId drive) { return drives_[Raw(drive)].space.Allocate(1); }
  // Likewise, as ExtentAllocator::ClaimWithin.
  std::optional<Extent> LendWithin(DriveId drive, Extent range, uint64_t most_bytes) {
    return drives_[Raw(drive)].space.ClaimWithin(range, most_bytes);
  }
  void TakeBack(DriveId drive, const Extents& lent) { drives_[Raw(drive)].space.Free(lent); }
  // The replica's drive has failed: its entry will not be erased, nor its space used again. If it had been
  // dropped, the record may be gone after this.
  void AbandonEntry(Replica& replica);
  // The drive, if any, from which a restart could still bring back a replica that has been dropped.
  std::optional<DriveId> LingersOn(ReplicaId id) const;

  // Also one that has been dropped, while a pin keeps its space.
  const Replica* FindEvenIfPinned(ReplicaId id) const;
  // One step of a walk over all records, even of dropped replicas. `visit` may change the table. Returns
  // where to go on, unless that was the last.
  std::optional<ReplicaId> Walk(ReplicaId after, absl::FunctionRef<void(Replica&)> visit);
  // The position that is `count` records on from `from`, if there is a record there. A list counts as
  // several.
  std::optional<Position> Advance(ShardId shard, Position from, size_t count) const;
  // None of these sees a replica that has been dropped.
  Replica* Find(ReplicaId id) const;
  Replica* Find(const Key& key, ReplicaId id) const;
  Replica* FirstAfter(ReplicaId id) const;
  // From `from` to just before `to`, or to the end.
  std::vector<Replica*> InShard(ShardId shard, Position from, std::optional<Position> to) const;
  // Whether it has a replica of the key, or of a run that lists it, in any state. It may err toward yes.
  bool Holds(const Key& key) const;
  // `replace` must give these bytes new pages, leaving the old ones to whoever still refers to them.
  void OnExposedSpaceFreed(std::function<void(std::span<std::byte>)> replace) {
    replace_ = std::move(replace);
  }
  // Told of each replica that has been given memory, and of each that has given it up.
  using MemoryHook = std::function<void(const Replica&)>;
  void OnMemory(MemoryHook taken, MemoryHook freed) {
    memory_taken_ = std::move(taken);
    memory_freed_ = std::move(freed);
  }
  // Told whether any memory is on loan, before the first is lent and after the last is back.
  void OnLending(std::function<void(bool)> lending) { lending_ = std::move(lending); }
  // Called once, before InShard.
  void SetShardCount(uint32_t shard_count);

  const ExtentAllocator& space(wire::Tier tier, DriveId drive) const {
    return tier == wire::SSD ? drives_[Raw(drive)].space : allocator_;
  }
  const ExtentAllocator& memory() const { return allocator_; }
  const Drive& drive(DriveId id) const { return drives_[Raw(id)]; }
  // What a drive can hold of objects like its present ones: less than its size, if the records run out first.
  uint64_t CapacityOf(DriveId drive) const;
  // Each drive's part of the room for the drives' records, beside the memory, that these have never used.
  uint64_t UnusedRoomOfADrive() const;
  uint64_t reserved_bytes() const { return reserved_bytes_; }
  // What the lists of the runs in memory count as.
  uint64_t records_of_lists_in_memory() const { return lists_in_memory_; }
  uint64_t size() const { return replicas_.size(); }
  Owners& owners() { return owners_; }
  const Owners::Owner& OwnerOf(const Replica& replica) const {
    return owners_.Of(replica.object.key.name_space);
  }

 private:
  friend class Pin;

  using ShardIndex = absl::btree_set<Position>;

  size_t ShardIndexOf(const Key& key) const {
    return Raw(ShardOf(key, static_cast<uint32_t>(by_shard_.size())));
  }
  ExtentAllocator& SpaceOf(const Replica& replica) {
    return replica.tier == wire::SSD ? drives_[Raw(replica.drive)].space : allocator_;
  }
  uint64_t HashOfGroup(const Key& key) const { return hasher_(Key{key.name_space, key.high & kShardBits}); }
  Position PositionOf(const Replica& replica) const;
  uint64_t RecordsOnLoan() const;
  void CountRecords(const Replica& replica, int64_t count);
  void Erase(Replica& replica);
  bool lends() const { return !loans_.empty() || !near_loans_.empty(); }
  void Lend(Extents extents, std::vector<Extents>& loans);
  void TakeBackLast(std::vector<Extents>& loans);

  KeyHasher hasher_;
  std::span<std::byte> memory_;
  std::function<void(std::span<std::byte>)> replace_;
  std::function<void(bool)> lending_ = [](bool) {};
  MemoryHook memory_taken_ = [](const Replica&) {};
  MemoryHook memory_freed_ = [](const Replica&) {};
  ExtentAllocator allocator_;
  absl::btree_map<ReplicaId, std::unique_ptr<Replica>> replicas_;
  std::vector<ShardIndex> by_shard_{1};
  Owners owners_;
  uint64_t reserved_bytes_ = 0;
  std::vector<Drive> drives_;
  // Negative if the drives hold more than the limit, as after a start with less memory.
  int64_t spare_ssd_replicas_;
  int64_t fewest_spare_ = spare_ssd_replicas_;  // The heap does not shrink.
  int64_t lendable_replicas_;
  uint64_t unpaid_at_stop_;
  uint64_t replicas_in_memory_ = 0;
  uint64_t lists_in_memory_ = 0;  // As so many records.
  std::vector<Extents> loans_;
  std::vector<Extents> near_loans_;
};

}  // namespace kvtarn::node
