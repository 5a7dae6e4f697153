// The records of one shard, packed: 128 bytes each with up to five replicas, and 8 bytes of hash buckets.
//
// A record never moves, so a position is a cursor that survives any change. The buckets grow by linear
// hashing, two for each record added, so no insertion is slower than another.
#pragma once

#include <array>
#include <optional>

#include "meta/index/paged_array.h"
#include "meta/index/record.h"
#include "meta/index/spaces.h"

namespace kvtarn::meta {

// A use is rounded down to the millisecond. A lease is rounded up, and more finely, since each copy that is
// made from another rounds it again.
// A record counts as used no more than 80 s before its lease ends.
class RecordTable {
 public:
  using Position = uint32_t;

  explicit RecordTable(PagePool& pool) : rows_(pool), extras_(pool), buckets_(pool) {}

  uint64_t size() const { return size_; }
  const Spaces& spaces() const { return spaces_; }

  std::optional<Position> Locate(const Key& key) const;
  // Positions below this may hold a record.
  Position end() const { return rows_.size(); }
  bool Holds(Position position) const { return rows_[position].wanted_replicas != 0; }
  Record At(Position position) const;
  Instant LeasedUntil(Position position) const;

  // The key must not be in the table.
  Position Insert(const Record& record);
  // The keys must be the same.
  void Replace(Position position, const Record& record);
  void SetTimes(Position position, Instant used_at, Instant leased_until);
  void CountUse(Position position) { rows_[position].uses += rows_[position].uses < kMostUses; }
  void Erase(Position position);

 private:
  friend class Prefetcher;

  static constexpr uint32_t kNone = ~uint32_t{0};
  static constexpr size_t kInlineReplicas = kMaxDataPieces + 1;
  static constexpr uint32_t kNoExtra = (1 << 28) - 1;

  // What Locate reads comes first, so that passing over a row seldom costs a second cache line.
  struct Row {
    uint64_t high;
    Position next;  // In its bucket, or among the vacant rows.
    uint32_t space : 27;
    uint32_t wanted_replicas : 5;  // Zero in a vacant row.
    uint64_t low;
    int64_t used_ms : 41;
    uint64_t lease_ticks : 23;  // Counted from used_ms.
    ObjectId id;
    Checksum checksum;
    ReplicaId replicas[kInlineReplicas];
    uint32_t places[kInlineReplicas];  // Slot and tier, or kNone.
    GroupId group;
    uint32_t size_bytes : 29;
    uint32_t data_pieces : 3;
    uint32_t first_extra : 28;
    uint32_t uses : 4;
  };
  static_assert(sizeof(Row) == 128);

  // A replica beyond the fifth.
  struct Extra {
    ReplicaId replica;
    uint32_t place;
    uint32_t next;
  };

  uint32_t BucketOf(const Key& key) const;
  uint32_t BucketOf(const Row& row) const;
  void SplitBucket();
  void Fill(Position position, const Record& record);
  void Vacate(Row& row);

  PagedArray<Row> rows_;
  PagedArray<Extra> extras_;
  PagedArray<Position> buckets_;
  Position vacant_row_ = kNone;
  uint32_t vacant_extra_ = kNoExtra;
  Spaces spaces_;
  uint64_t size_ = 0;
};

// Brings into the cache what Locate will read for a batch of keys. Each key needs its bucket, then a row,
// then perhaps another; taking each step for all the keys together overlaps their misses.
class Prefetcher {
 public:
  void Add(const RecordTable& table, const Key& key);
  void Finish();

 private:
  struct Search {
    const RecordTable* table;
    uint64_t high;
    const RecordTable::Position* bucket;
  };

  std::array<Search, 32> searches_;
  size_t count_ = 0;
};

}  // namespace kvtarn::meta
