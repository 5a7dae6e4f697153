// The lists of one shard's runs, and the way from a live member's key to its run. A member takes 40 bytes,
// and its share of the buckets.
//
// A list lies in consecutive rows, so a reader that wants the next member needs no search.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/run.h"
#include "meta/index/buckets.h"

namespace kvtarn::meta {

// Calls `visit` with each place in the set, in order.
void ForEachPlace(MemberSet members, const auto& visit) {
  for (; members != 0; members &= members - 1) visit(static_cast<uint32_t>(std::countr_zero(members)));
}

class MemberTable {
 public:
  explicit MemberTable(PagePool& pool) : rows_(pool), buckets_(pool, rows_) {}

  bool empty() const { return live_ == 0; }

  // Returns the row of the first member. `run` is whatever the caller knows the run by, but not kNoRow. A
  // `note` other than zero takes one more row after the list, and is released with it.
  uint32_t Add(uint32_t run, NamespaceId name_space, std::span<const RunMember> list, uint32_t note = 0);
  uint32_t NoteAt(uint32_t row) const { return static_cast<uint32_t>(rows_[row].low); }
  // Those members, which must be live, stay in their list but are no longer found.
  void Drop(uint32_t first, MemberSet members);
  // All of the list must have been dropped.
  void Release(uint32_t first, uint32_t count);

  // The row of a live member with this key, of a run that `accepts` accepts; or kNoRow. Only the caller knows
  // a run's namespace for certain.
  uint32_t Find(const Key& key, const auto& accepts) const {
    if (empty()) return kNoRow;
    const Row sought = RowOf(key);
    uint32_t index = buckets_.Head(HashOf(sought));
    while (index != kNoRow && !(IsSameKey(rows_[index], sought) && accepts(rows_[index].run)))
      index = rows_[index].next;
    return index;
  }

  RunMember At(uint32_t row, NamespaceId name_space) const {
    return {rows_[row].high ^ SaltOf(name_space), rows_[row].low, rows_[row].checksum};
  }
  // kNoRow if the member has been dropped.
  uint32_t RunOf(uint32_t row) const { return rows_[row].run; }

 private:
  friend class Prefetcher;

  struct Row {
    uint64_t high;  // XORed with its namespace's salt.
    uint64_t low;
    uint32_t next;
    uint32_t run;
    Checksum checksum;
  };
  static_assert(sizeof(Row) == 40);

  // With this in it, a row can be hashed by itself, and one digest in many namespaces fills no bucket.
  static uint64_t SaltOf(NamespaceId name_space) { return SecretHash({.name_space = name_space}); }
  static Row RowOf(const Key& key) { return {.high = key.high ^ SaltOf(key.name_space), .low = key.low}; }
  static uint64_t HashOf(const Row& row) { return SecretHash({.high = row.high, .low = row.low}); }
  static bool IsSameKey(const Row& one, const Row& other) {
    return one.high == other.high && one.low == other.low;
  }

  uint32_t Allocate(uint32_t count);
  void AddGap(uint32_t first, uint32_t count);
  // Returns its length.
  uint32_t EraseGap(uint32_t first);

  PagedArray<Row> rows_;
  Buckets<Row> buckets_;
  // The stretches of vacant rows, no two of which touch.
  absl::btree_map<uint32_t, uint32_t> gaps_;                       // From first row to length.
  absl::btree_set<std::pair<uint32_t, uint32_t>> gaps_by_length_;  // Length and first row.
  uint64_t live_ = 0;
};

}  // namespace kvtarn::meta
