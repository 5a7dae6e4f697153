// The records of one shard, packed: 128 bytes each with up to five replicas, and 8 bytes of hash buckets.
//
// A record never moves, so a position is a cursor that survives any change. The lists of runs lie apart, in a
// MemberTable.
#pragma once

#include <array>
#include <optional>

#include "meta/index/member_table.h"
#include "meta/index/record.h"
#include "meta/index/spaces.h"

namespace kvtarn::meta {

// A use is rounded down to the millisecond. A lease is rounded up, and more finely, since each copy that is
// made from another rounds it again.
// A record counts as used no more than 80 s before its lease ends.
class RecordTable {
 public:
  using Position = uint32_t;

  explicit RecordTable(PagePool& pool)
      : rows_(pool), waits_(pool), extras_(pool), buckets_(pool, rows_), members_(pool) {}

  uint64_t size() const { return size_; }
  const Spaces& spaces() const { return spaces_; }

  // By an object's own key.
  std::optional<Position> Locate(const Key& key) const;
  // By a key that a client has put: that of a plain object, or of a run's live member.
  struct Home {
    Position position;
    uint32_t place;
  };
  std::optional<Home> HomeOf(const Key& key) const;
  // Whether the key is that of a run's live member there. The place may be beyond the list.
  bool IsMemberAt(Home home, const Key& key) const;
  // Makes HomeOf faster for each member in the list of a run.
  void PrefetchHomes(const Object& run) const;
  // For a plain object, its own key and checksum.
  RunMember MemberAt(Home home) const;
  // A plain object has no members.
  uint32_t MembersAt(Position position) const { return rows_[position].member_count; }
  RunMembers ListAt(Position position) const;

  // Positions below this may hold a record.
  Position end() const { return rows_.size(); }
  bool Holds(Position position) const { return rows_[position].wanted_replicas != 0; }
  bool HasDropped(Position position) const { return Holds(position) && rows_[position].has_dropped; }
  Record At(Position position) const;
  Holdings HoldingsAt(Position position) const;
  Instant LeasedUntil(Position position) const;

  // The key must not be in the table, and a run must have its list.
  Position Insert(const Record& record);
  // The keys must be the same. A run without its list must have as many members as before, and keeps them.
  void Replace(Position position, const Record& record);
  void SetTimes(Position position, Instant used_at, Instant leased_until);
  void CountUse(Position position) { rows_[position].uses += rows_[position].uses < kMostUses; }
  // They must be live, and not all that are.
  void Drop(Position position, MemberSet members);
  void Erase(Position position);

 private:
  friend class Prefetcher;

  static constexpr size_t kInlineReplicas = kDataPiecesPerParity + 1;
  static constexpr uint32_t kNoExtra = (1 << 28) - 1;

  // A replica's slot and tier, and whether it is unconfirmed. The row has no other room for the record's
  // depth, so each place has two bits of that.
  struct [[gnu::packed]] PackedPlace {
    uint32_t bits : 22;
    uint32_t of_depth : 2;
  };
  static constexpr uint32_t kNoPlace = 4 * kMaxSlots;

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
    // A run's unpacked_bytes are a note after its list. A plain object has no list, and has them here.
    uint32_t first_member;
    GroupId group;
    uint32_t size_less_one : 28;
    uint32_t packed : 1;
    uint32_t data_pieces_less_one : 3;
    uint32_t first_extra : 28;
    uint32_t uses : 4;
    PackedPlace places[kInlineReplicas];
    uint8_t member_count : 7;
    uint8_t has_dropped : 1;
  };
  static_assert(sizeof(Row) == 128 && kMaxObjectBytes <= 1 << 28 && kMaxDataPieces <= 1 << 3);

  // A replica beyond the fifth.
  struct Extra {
    ReplicaId replica;
    uint32_t place;
    uint32_t next;
  };

  NamespaceId NamespaceOf(const Row& row) const { return spaces_.NameOf(row.space).name_space; }
  uint64_t HashOf(const Row& row) const { return SecretHash({NamespaceOf(row), row.high, row.low}); }
  MemberSet DroppedOf(const Row& row) const;
  uint32_t UnpackedBytesOf(const Row& row) const;
  void ReadReplicas(const Row& row, Replicas& replicas) const;
  // As much of the record as its Holdings depend on.
  Record OutlineOf(const Row& row) const;
  void FillMembers(Position position, const Record& record);
  void VacateMembers(const Row& row);
  // These two are for all but the members, which must be there.
  void Fill(Position position, const Record& record);
  void Vacate(Row& row);

  PagedArray<Row> rows_;
  PagedArray<uint32_t> waits_;  // Object::waited_ms of each row, which has no room for it.
  PagedArray<Extra> extras_;
  Buckets<Row> buckets_;
  MemberTable members_;
  Position vacant_row_ = kNoRow;
  uint32_t vacant_extra_ = kNoExtra;
  Spaces spaces_;
  uint64_t size_ = 0;
};

// Brings into the cache what will be read to find a batch of keys. Each key needs its bucket, then a row,
// then perhaps another; taking each step for all the keys together overlaps their misses.
class Prefetcher {
 public:
  // For Locate.
  void Add(const RecordTable& table, const Key& key);
  // For HomeOf.
  void AddHome(const RecordTable& table, const Key& key);
  void Finish();

 private:
  struct Search {
    const RecordTable* table;
    uint64_t high;
    const uint32_t* link;  // To the next row that is to be fetched. Null at the end.
    bool of_member;
  };

  static void Fetch(const RecordTable::Row& row);
  // These are the two halves of a step along the search's chain.
  static void FetchRow(Search& search);
  static void ReadRow(Search& search);

  std::array<Search, 32> searches_;
  size_t count_ = 0;
};

}  // namespace kvtarn::meta
