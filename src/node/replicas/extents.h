// Hands out space as lists of extents, so that every free byte is usable and nothing needs compacting.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>

namespace kvtarn::node {

struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const Extent&) const = default;
};

using Extents = absl::InlinedVector<Extent, 1>;

class ExtentAllocator {
 public:
  // Offsets and lengths are multiples of `granule_bytes`. A partial granule at the end goes unused.
  ExtentAllocator(uint64_t capacity_bytes, uint64_t granule_bytes);

  // As few extents as can be, which add up to Footprint(size_bytes). Fails only if less than that is unused.
  std::optional<Extents> Allocate(uint64_t size_bytes);
  // Takes these very extents, for a tier that outlives the process. All of them or, if false, none.
  bool Claim(const Extents& extents);
  // The same for extents that were given out in a finer granule. Later ones may then be ragged too.
  bool ClaimRagged(const Extents& extents);
  // The first free stretch of the range, or `most_bytes` of it.
  std::optional<Extent> FreeWithin(Extent range, uint64_t most_bytes) const;
  // Takes that. Both must be whole granules.
  std::optional<Extent> ClaimWithin(Extent range, uint64_t most_bytes);
  void Free(const Extents& extents);
  // So much of what has been allocated can be had back at short notice, and counts as free. But `ceded_bytes`
  // no longer count as capacity. They may be the greater.
  void SetLoan(uint64_t lent_bytes, uint64_t ceded_bytes) {
    lent_ = lent_bytes;
    ceded_ = ceded_bytes;
  }

  uint64_t Footprint(uint64_t size_bytes) const { return (size_bytes + granule_ - 1) / granule_ * granule_; }
  uint64_t capacity_bytes() const { return capacity_ - ceded_; }
  uint64_t free_bytes() const { return free_ + lent_ - std::min(free_ + lent_, ceded_); }
  // The same two, whatever the loan.
  uint64_t whole_bytes() const { return capacity_; }
  uint64_t unused_bytes() const { return free_; }
  uint64_t lent_bytes() const { return lent_; }
  uint64_t ceded_bytes() const { return ceded_; }

 private:
  void AddHole(Extent hole);
  void RemoveHole(Extent hole);

  uint64_t granule_;
  uint64_t capacity_;
  uint64_t free_ = 0;
  uint64_t lent_ = 0;
  uint64_t ceded_ = 0;
  // The holes, twice. No two of them touch.
  absl::btree_map<uint64_t, uint64_t> length_by_offset_;
  absl::btree_set<std::pair<uint64_t, uint64_t>> by_length_;
};

}  // namespace kvtarn::node
