#include "meta/index/member_table.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// A reader searches once for a whole run, so longer chains cost it little (journal/runs-in-the-index.md).
constexpr uint64_t kMembersPerBucket = 2;

}  // namespace

uint32_t MemberTable::Add(uint32_t run, NamespaceId name_space, std::span<const RunMember> list,
                          uint32_t note) {
  live_ += list.size();
  buckets_.GrowTo(live_ / kMembersPerBucket + 1, HashOf);
  const uint32_t first = Allocate(static_cast<uint32_t>(list.size()) + (note != 0));
  if (note != 0) rows_[first + list.size()] = {.low = note, .run = kNoRow};
  for (uint32_t place = 0; place < list.size(); ++place) {
    Row& row = rows_[first + place] = RowOf(list[place].KeyIn(name_space));
    row.run = run;
    row.checksum = list[place].checksum;
    __builtin_prefetch(&buckets_.Head(HashOf(row)));
  }
  for (uint32_t row = first; row < first + list.size(); ++row) buckets_.Link(row, HashOf(rows_[row]));
  return first;
}

// Each step is taken for all the members together, so that their cache misses overlap.
void MemberTable::Drop(uint32_t first, MemberSet members) {
  const auto head_of = [&](uint32_t place) { return &buckets_.Head(HashOf(rows_[first + place])); };
  ForEachPlace(members, [&](uint32_t place) { __builtin_prefetch(head_of(place)); });
  ForEachPlace(members, [&](uint32_t place) { __builtin_prefetch(&rows_[*head_of(place)]); });
  ForEachPlace(members, [&](uint32_t place) {
    Row& row = rows_[first + place];
    KVTARN_INVARIANT(row.run != kNoRow);
    buckets_.Unlink(first + place, HashOf(row));
    row.run = kNoRow;
    --live_;
  });
}

void MemberTable::Release(uint32_t first, uint32_t count) {
  if (gaps_.contains(first + count)) count += EraseGap(first + count);
  if (const auto after = gaps_.lower_bound(first); after != gaps_.begin()) {
    const auto [before, length] = *std::prev(after);
    if (before + length == first) count += EraseGap(first = before);
  }
  AddGap(first, count);
}

// From the shortest gap that is long enough.
uint32_t MemberTable::Allocate(uint32_t count) {
  const auto gap = gaps_by_length_.lower_bound({count, 0});
  if (gap == gaps_by_length_.end()) {
    for (uint32_t i = 0; i < count; ++i) rows_.Append({});
    return rows_.size() - count;
  }
  const uint32_t first = gap->second;
  if (const uint32_t length = EraseGap(first); length > count) AddGap(first + count, length - count);
  return first;
}

void MemberTable::AddGap(uint32_t first, uint32_t count) {
  gaps_.emplace(first, count);
  gaps_by_length_.emplace(count, first);
}

uint32_t MemberTable::EraseGap(uint32_t first) {
  const uint32_t length = gaps_.extract(first).mapped();
  gaps_by_length_.erase({length, first});
  return length;
}

}  // namespace kvtarn::meta
