// The buckets of a hash table whose rows lie in a PagedArray, and are chained through their field `next`.
// They grow by linear hashing, one at a time, so no insertion is slower than another.
#pragma once

#include <algorithm>
#include <bit>
#include <utility>

#include "base/key_hasher.h"
#include "meta/index/paged_array.h"

namespace kvtarn::meta {

inline constexpr uint32_t kNoRow = ~uint32_t{0};

// The hash differs from process to process, which keeps a client from aiming at one bucket. So nothing may
// visit rows in the buckets' order.
inline uint64_t SecretHash(const Key& key) {
  static const KeyHasher kHasher(FreshSeed());
  return kHasher(key);
}

template <typename Row>
class Buckets {
 public:
  Buckets(PagePool& pool, PagedArray<Row>& rows) : heads_(pool), rows_(rows) {}

  // The first row of a chain, or kNoRow. There must be a bucket.
  const uint32_t& Head(uint64_t hash) const { return heads_[BucketOf(hash)]; }

  void Link(uint32_t row, uint64_t hash) { rows_[row].next = std::exchange(heads_[BucketOf(hash)], row); }

  void Unlink(uint32_t row, uint64_t hash) {
    uint32_t* link = &heads_[BucketOf(hash)];
    while (*link != row) link = &rows_[*link].next;
    *link = rows_[row].next;
  }

  // `hash_of` takes a Row.
  void GrowTo(uint64_t count, const auto& hash_of) {
    while (heads_.size() < count) {
      const uint32_t added = heads_.Append(kNoRow);
      if (added > 0) Split(added - std::bit_floor(added), hash_of);
    }
  }

 private:
  // Buckets are split in order, so the rows of later ones can be fetched ahead.
  static constexpr uint32_t kSplitsAhead = 16;

  uint32_t BucketOf(uint64_t hash) const {
    const uint32_t mask = std::bit_ceil(heads_.size()) - 1;
    const uint32_t bucket = hash & mask;
    return bucket < heads_.size() ? bucket : bucket & (mask >> 1);
  }

  void Split(uint32_t bucket, const auto& hash_of) {
    const auto head_after = [&](uint32_t more) { return heads_[std::min(bucket + more, heads_.size() - 1)]; };
    if (const uint32_t first = head_after(2 * kSplitsAhead); first != kNoRow)
      __builtin_prefetch(&rows_[first]);
    if (const uint32_t first = head_after(kSplitsAhead); first != kNoRow && rows_[first].next != kNoRow)
      __builtin_prefetch(&rows_[rows_[first].next]);
    for (uint32_t row = std::exchange(heads_[bucket], kNoRow); row != kNoRow;) {
      const uint32_t moved = std::exchange(row, rows_[row].next);
      Link(moved, hash_of(rows_[moved]));
    }
  }

  PagedArray<uint32_t> heads_;
  PagedArray<Row>& rows_;
};

}  // namespace kvtarn::meta
