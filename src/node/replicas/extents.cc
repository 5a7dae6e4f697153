#include "node/replicas/extents.h"

#include <algorithm>

#include "base/check.h"

namespace kvtarn::node {

ExtentAllocator::ExtentAllocator(uint64_t capacity_bytes, uint64_t granule_bytes)
    : granule_(granule_bytes), capacity_(capacity_bytes / granule_bytes * granule_bytes) {
  if (capacity_ > 0) AddHole({0, capacity_});
}

std::optional<Extents> ExtentAllocator::Allocate(uint64_t size_bytes) {
  uint64_t wanted = Footprint(size_bytes);
  if (wanted > free_) return std::nullopt;
  Extents extents;
  while (wanted > 0) {
    // The smallest hole that holds the rest or, failing that, the largest.
    auto it = by_length_.lower_bound({wanted, 0});
    if (it == by_length_.end()) --it;
    const Extent hole{.offset = it->second, .length = it->first};
    const uint64_t taken = std::min(wanted, hole.length);
    RemoveHole(hole);
    if (taken < hole.length) AddHole({hole.offset + taken, hole.length - taken});
    extents.push_back({hole.offset, taken});
    wanted -= taken;
  }
  return extents;
}

bool ExtentAllocator::Claim(const Extents& extents) {
  const auto aligned = [&](Extent each) {
    return each.offset % granule_ == 0 && each.length % granule_ == 0;
  };
  return std::ranges::all_of(extents, aligned) && ClaimRagged(extents);
}

bool ExtentAllocator::ClaimRagged(const Extents& extents) {
  for (auto extent = extents.begin(); extent != extents.end(); ++extent) {
    const auto after = length_by_offset_.upper_bound(extent->offset);
    Extent hole;
    if (after != length_by_offset_.begin()) hole = {std::prev(after)->first, std::prev(after)->second};
    const uint64_t skipped = extent->offset - hole.offset;
    if (extent->length == 0 || skipped >= hole.length || extent->length > hole.length - skipped) {
      Free(Extents(extents.begin(), extent));
      return false;
    }
    RemoveHole(hole);
    if (skipped > 0) AddHole({hole.offset, skipped});
    const uint64_t rest = hole.length - skipped - extent->length;
    if (rest > 0) AddHole({extent->offset + extent->length, rest});
  }
  return true;
}

std::optional<Extent> ExtentAllocator::FreeWithin(Extent range, uint64_t most_bytes) const {
  auto hole = length_by_offset_.upper_bound(range.offset);
  if (hole != length_by_offset_.begin() && std::prev(hole)->first + std::prev(hole)->second > range.offset)
    --hole;
  const uint64_t end = range.offset + range.length;
  if (hole == length_by_offset_.end() || hole->first >= end) return std::nullopt;
  const uint64_t begin = std::max(hole->first, range.offset);
  return Extent{begin, std::min({hole->first + hole->second, end, begin + most_bytes}) - begin};
}

std::optional<Extent> ExtentAllocator::ClaimWithin(Extent range, uint64_t most_bytes) {
  const std::optional<Extent> free = FreeWithin(range, most_bytes);
  if (!free) return std::nullopt;
  const bool claimed = Claim({*free});
  KVTARN_CHECK(claimed);
  return free;
}

void ExtentAllocator::Free(const Extents& extents) {
  for (Extent hole : extents) {
    const uint64_t end = hole.offset + hole.length;
    if (auto next = length_by_offset_.lower_bound(hole.offset); next != length_by_offset_.end()) {
      KVTARN_CHECK(next->first >= end);
      if (next->first == end) {
        hole.length += next->second;
        RemoveHole({next->first, next->second});
      }
    }
    if (auto next = length_by_offset_.lower_bound(hole.offset); next != length_by_offset_.begin()) {
      const Extent before{std::prev(next)->first, std::prev(next)->second};
      KVTARN_CHECK(before.offset + before.length <= hole.offset);
      if (before.offset + before.length == hole.offset) {
        hole = {before.offset, before.length + hole.length};
        RemoveHole(before);
      }
    }
    AddHole(hole);
  }
}

void ExtentAllocator::AddHole(Extent hole) {
  length_by_offset_.emplace(hole.offset, hole.length);
  by_length_.emplace(hole.length, hole.offset);
  free_ += hole.length;
}

void ExtentAllocator::RemoveHole(Extent hole) {
  length_by_offset_.erase(hole.offset);
  by_length_.erase({hole.length, hole.offset});
  free_ -= hole.length;
}

}  // namespace kvtarn::node
