#include "meta/index/record_table.h"

#include <bit>

#include "base/key_hasher.h"

namespace kvtarn::meta {
namespace {

using std::chrono::milliseconds;

using Ticks = std::chrono::duration<int64_t, std::ratio<1, 100'000>>;

constexpr Ticks kMaxLease = 80s;
constexpr int64_t kMaxClockMs = (int64_t{1} << 40) - 1;

uint32_t PlaceOf(const Replica& replica) { return Raw(replica.slot) << 1 | Raw(replica.tier); }

Replica ReplicaAt(ReplicaId id, uint32_t place) {
  return {id, Slot{place >> 1}, static_cast<Tier>(place & 1)};
}

// Takes an item off a list of vacant ones that is threaded through `next`, or makes a new one.
template <typename Item>
uint32_t Allocate(PagedArray<Item>& items, uint32_t& vacant, uint32_t none) {
  if (vacant == none) return items.Append({});
  return std::exchange(vacant, items[vacant].next);
}

}  // namespace

// The hash differs from process to process, which keeps a client from aiming at one bucket. Nothing visits
// the records in the buckets' order.
uint32_t RecordTable::BucketOf(const Key& key) const {
  static const KeyHasher kHasher(FreshSeed());
  const auto hash = static_cast<uint32_t>(kHasher(key));
  const uint32_t mask = std::bit_ceil(buckets_.size()) - 1;
  const uint32_t bucket = hash & mask;
  return bucket < buckets_.size() ? bucket : bucket & (mask >> 1);
}

uint32_t RecordTable::BucketOf(const Row& row) const {
  return BucketOf(Key{spaces_.NameOf(row.space).name_space, row.high, row.low});
}

void RecordTable::SplitBucket() {
  const uint32_t added = buckets_.Append(kNone);
  if (added == 0) return;
  const uint32_t split = added - std::bit_floor(added);
  if (const Position soon = buckets_[std::min(split + 16, added)]; soon != kNone)
    __builtin_prefetch(&rows_[soon]);
  Position position = std::exchange(buckets_[split], kNone);
  while (position != kNone) {
    Row& row = rows_[position];
    position = std::exchange(row.next, std::exchange(buckets_[BucketOf(row)], position));
  }
}

std::optional<RecordTable::Position> RecordTable::Locate(const Key& key) const {
  if (size_ == 0) return std::nullopt;
  for (Position position = buckets_[BucketOf(key)]; position != kNone;) {
    const Row& row = rows_[position];
    if (row.high == key.high && row.low == key.low &&
        spaces_.NameOf(row.space).name_space == key.name_space) {
      return position;
    }
    position = row.next;
  }
  return std::nullopt;
}

Record RecordTable::At(Position position) const {
  const Row& row = rows_[position];
  const auto& [name_space, generation, epoch] = spaces_.NameOf(row.space);
  Record record{.object = {.key = {name_space, row.high, row.low},
                           .generation = generation,
                           .epoch = epoch,
                           .id = row.id,
                           .size_bytes = row.size_bytes,
                           .wanted_replicas = static_cast<uint32_t>(row.wanted_replicas),
                           .data_pieces = row.data_pieces,
                           .group = row.group,
                           .checksum = row.checksum},
                .used_at = Instant(milliseconds(row.used_ms)),
                .leased_until = LeasedUntil(position),
                .uses = static_cast<uint8_t>(row.uses)};
  for (size_t i = 0; i < kInlineReplicas && row.places[i] != kNone; ++i) {
    record.replicas.push_back(ReplicaAt(row.replicas[i], row.places[i]));
  }
  for (uint32_t extra = row.first_extra; extra != kNoExtra; extra = extras_[extra].next) {
    record.replicas.push_back(ReplicaAt(extras_[extra].replica, extras_[extra].place));
  }
  return record;
}

Instant RecordTable::LeasedUntil(Position position) const {
  const Row& row = rows_[position];
  return Instant(milliseconds(row.used_ms) + Ticks(row.lease_ticks));
}

void RecordTable::SetTimes(Position position, Instant used_at, Instant leased_until) {
  const auto until = std::chrono::ceil<Ticks>(leased_until.time_since_epoch());
  const auto used =
      std::chrono::floor<milliseconds>(std::max<Duration>(used_at.time_since_epoch(), until - kMaxLease));
  Row& row = rows_[position];
  row.used_ms = std::min(used.count(), kMaxClockMs);
  row.lease_ticks = static_cast<uint64_t>(std::max<Ticks>(until - used, 0s).count());
}

RecordTable::Position RecordTable::Insert(const Record& record) {
  ++size_;
  while (buckets_.size() < 2 * size_) SplitBucket();
  const Position position = Allocate(rows_, vacant_row_, kNone);
  Row& row = rows_[position];
  row.high = record.object.key.high;
  row.low = record.object.key.low;
  row.next = std::exchange(buckets_[BucketOf(record.object.key)], position);
  Fill(position, record);
  return position;
}

void RecordTable::Replace(Position position, const Record& record) {
  Vacate(rows_[position]);
  Fill(position, record);
}

void RecordTable::Erase(Position position) {
  Row& row = rows_[position];
  Position* link = &buckets_[BucketOf(row)];
  while (*link != position) link = &rows_[*link].next;
  *link = std::exchange(row.next, std::exchange(vacant_row_, position));
  Vacate(row);
  --size_;
}

void RecordTable::Fill(Position position, const Record& record) {
  Row& row = rows_[position];
  const Object& object = record.object;
  row.space = spaces_.Join(object);
  row.wanted_replicas = object.wanted_replicas;
  row.id = object.id;
  row.checksum = object.checksum;
  row.size_bytes = object.size_bytes;
  row.data_pieces = object.data_pieces;
  row.group = object.group;
  row.uses = std::min(record.uses, kMostUses);
  SetTimes(position, record.used_at, record.leased_until);

  const Replicas& replicas = record.replicas;
  for (size_t i = 0; i < kInlineReplicas; ++i) {
    row.replicas[i] = i < replicas.size() ? replicas[i].id : ReplicaId{};
    row.places[i] = i < replicas.size() ? PlaceOf(replicas[i]) : kNone;
  }
  row.first_extra = kNoExtra;
  for (size_t i = replicas.size(); i > kInlineReplicas; --i) {
    const uint32_t extra = Allocate(extras_, vacant_extra_, kNoExtra);
    extras_[extra] = {replicas[i - 1].id, PlaceOf(replicas[i - 1]), row.first_extra};
    row.first_extra = extra;
  }
}

void RecordTable::Vacate(Row& row) {
  for (uint32_t extra = row.first_extra; extra != kNoExtra;) {
    extra = std::exchange(extras_[extra].next, std::exchange(vacant_extra_, extra));
  }
  spaces_.Leave(row.space, Holdings::Of({.size_bytes = row.size_bytes,
                                         .wanted_replicas = row.wanted_replicas,
                                         .data_pieces = row.data_pieces}));
  row.wanted_replicas = 0;
}

void Prefetcher::Add(const RecordTable& table, const Key& key) {
  if (table.size_ == 0) return;
  if (count_ == searches_.size()) Finish();
  const RecordTable::Position* bucket = &table.buckets_[table.BucketOf(key)];
  __builtin_prefetch(bucket);
  searches_[count_++] = {&table, key.high, bucket};
}

void Prefetcher::Finish() {
  const auto row_at = [](const Search& search, RecordTable::Position position) {
    return position == RecordTable::kNone ? nullptr : &search.table->rows_[position];
  };
  const auto prefetch = [](const RecordTable::Row* row) {
    if (row == nullptr) return;
    __builtin_prefetch(row);
    __builtin_prefetch(&row->group);
  };
  const auto searches = std::span(searches_).first(std::exchange(count_, 0));
  for (const Search& search : searches) prefetch(row_at(search, *search.bucket));
  for (const Search& search : searches) {
    const RecordTable::Row* first = row_at(search, *search.bucket);
    if (first != nullptr && first->high != search.high) prefetch(row_at(search, first->next));
  }
}

}  // namespace kvtarn::meta
