#include "meta/index/record_table.h"

#include "base/check.h"

namespace kvtarn::meta {
namespace {

using std::chrono::milliseconds;

using Ticks = std::chrono::duration<int64_t, std::ratio<1, 100'000>>;

constexpr Ticks kMaxLease = 80s;
constexpr int64_t kMaxClockMs = (int64_t{1} << 40) - 1;

uint32_t PlaceOf(const Replica& replica) {
  return Raw(replica.slot) << 2 | uint32_t{replica.unconfirmed} << 1 | Raw(replica.tier);
}

Replica ReplicaAt(ReplicaId id, uint32_t place) {
  return {id, Slot{place >> 2}, static_cast<Tier>(place & 1), (place & 2) != 0};
}

// Takes an item off a list of vacant ones that is threaded through `next`, or makes a new one.
template <typename Item>
uint32_t Allocate(PagedArray<Item>& items, uint32_t& vacant, uint32_t none) {
  if (vacant == none) return items.Append({});
  return std::exchange(vacant, items[vacant].next);
}

}  // namespace

std::optional<RecordTable::Position> RecordTable::Locate(const Key& key) const {
  if (size_ == 0) return std::nullopt;
  for (Position position = buckets_.Head(SecretHash(key)); position != kNoRow;) {
    const Row& row = rows_[position];
    if (row.high == key.high && row.low == key.low && NamespaceOf(row) == key.name_space) return position;
    position = row.next;
  }
  return std::nullopt;
}

std::optional<RecordTable::Home> RecordTable::HomeOf(const Key& key) const {
  if (const auto plain = Locate(key); plain && rows_[*plain].member_count == 0) return Home{*plain, 0};
  const uint32_t member =
      members_.Find(key, [&](Position run) { return NamespaceOf(rows_[run]) == key.name_space; });
  if (member == kNoRow) return std::nullopt;
  const Position run = members_.RunOf(member);
  return Home{run, member - rows_[run].first_member};
}

void RecordTable::PrefetchHomes(const Object& run) const {
  Prefetcher prefetcher;
  for (const RunMember& member : run.members.list())
    prefetcher.AddHome(*this, member.KeyIn(run.key.name_space));
  prefetcher.Finish();
}

bool RecordTable::IsMemberAt(Home home, const Key& key) const {
  const Row& row = rows_[home.position];
  return home.place < row.member_count && members_.RunOf(row.first_member + home.place) != kNoRow &&
         MemberAt(home).KeyIn(NamespaceOf(row)) == key;
}

RunMember RecordTable::MemberAt(Home home) const {
  const Row& row = rows_[home.position];
  if (row.member_count == 0) return {row.high, row.low, row.checksum};
  return members_.At(row.first_member + home.place, NamespaceOf(row));
}

RunMembers RecordTable::ListAt(Position position) const {
  std::vector<RunMember> list(rows_[position].member_count);
  for (uint32_t place = 0; place < list.size(); ++place) list[place] = MemberAt({position, place});
  return list.empty() ? RunMembers() : RunMembers(std::move(list));
}

MemberSet RecordTable::DroppedOf(const Row& row) const {
  MemberSet dropped = 0;
  for (uint32_t place = 0; row.has_dropped && place < row.member_count; ++place) {
    if (members_.RunOf(row.first_member + place) == kNoRow) dropped |= OnlyMember(place);
  }
  return dropped;
}

uint32_t RecordTable::UnpackedBytesOf(const Row& row) const {
  if (!row.packed) return 0;
  return row.member_count == 0 ? row.first_member : members_.NoteAt(row.first_member + row.member_count);
}

inline void RecordTable::ReadReplicas(const Row& row, Replicas& replicas) const {
  for (size_t i = 0; i < kInlineReplicas && row.places[i].bits != kNoPlace; ++i) {
    replicas.push_back(ReplicaAt(row.replicas[i], row.places[i].bits));
  }
  for (uint32_t extra = row.first_extra; extra != kNoExtra; extra = extras_[extra].next) {
    replicas.push_back(ReplicaAt(extras_[extra].replica, extras_[extra].place));
  }
}

Record RecordTable::OutlineOf(const Row& row) const {
  Record record{.object = {.size_bytes = row.size_less_one + 1U,
                           .wanted_replicas = row.wanted_replicas,
                           .data_pieces = row.data_pieces_less_one + 1U,
                           .member_count = row.member_count},
                .dropped = DroppedOf(row)};
  if (record.object.has_parity()) ReadReplicas(row, record.replicas);
  return record;
}

Holdings RecordTable::HoldingsAt(Position position) const { return Holdings::Of(OutlineOf(rows_[position])); }

Record RecordTable::At(Position position) const {
  const Row& row = rows_[position];
  const auto& [name_space, generation, epoch] = spaces_.NameOf(row.space);
  Record record{.object = {.key = {name_space, row.high, row.low},
                           .generation = generation,
                           .epoch = epoch,
                           .id = row.id,
                           .size_bytes = row.size_less_one + 1U,
                           .wanted_replicas = static_cast<uint32_t>(row.wanted_replicas),
                           .data_pieces = row.data_pieces_less_one + 1U,
                           .group = row.group,
                           .checksum = row.checksum,
                           .member_count = row.member_count,
                           .unpacked_bytes = UnpackedBytesOf(row),
                           .waited_ms = waits_[position]},
                .used_at = Instant(milliseconds(row.used_ms)),
                .leased_until = LeasedUntil(position),
                .uses = static_cast<uint8_t>(row.uses),
                .dropped = DroppedOf(row)};
  for (size_t i = 0; i < kInlineReplicas; ++i) record.depth |= row.places[i].of_depth << 2 * i;
  ReadReplicas(row, record.replicas);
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
  buckets_.GrowTo(2 * size_, [this](const Row& row) { return HashOf(row); });
  const Position position = Allocate(rows_, vacant_row_, kNoRow);
  if (position == waits_.size()) waits_.Append(0);
  Row& row = rows_[position];
  row.high = record.object.key.high;
  row.low = record.object.key.low;
  buckets_.Link(position, SecretHash(record.object.key));
  FillMembers(position, record);
  Fill(position, record);
  return position;
}

void RecordTable::Replace(Position position, const Record& record) {
  Vacate(rows_[position]);
  if (record.object.has_list()) {
    VacateMembers(rows_[position]);
    FillMembers(position, record);
  }
  Fill(position, record);
}

void RecordTable::Drop(Position position, MemberSet members) {
  Row& row = rows_[position];
  spaces_.Leave(row.space, Holdings::OfKeys(OutlineOf(row).object, members));
  members_.Drop(row.first_member, members);
  row.has_dropped = true;
}

void RecordTable::Erase(Position position) {
  Row& row = rows_[position];
  buckets_.Unlink(position, HashOf(row));
  row.next = std::exchange(vacant_row_, position);
  Vacate(row);
  VacateMembers(row);
  --size_;
}

void RecordTable::FillMembers(Position position, const Record& record) {
  const Object& object = record.object;
  KVTARN_CHECK(object.has_list());
  Row& row = rows_[position];
  const MemberSet dropped = record.dropped & FirstMembers(object.member_count);
  row.member_count = object.member_count;
  row.has_dropped = dropped != 0;
  row.packed = object.is_packed();
  row.first_member = object.unpacked_bytes;
  if (!object.is_run()) return;
  row.first_member =
      members_.Add(position, object.key.name_space, object.members.list(), object.unpacked_bytes);
  members_.Drop(row.first_member, dropped);
}

void RecordTable::VacateMembers(const Row& row) {
  if (row.member_count == 0) return;
  members_.Drop(row.first_member, FirstMembers(row.member_count) & ~DroppedOf(row));
  members_.Release(row.first_member, row.member_count + row.packed);
}

void RecordTable::Fill(Position position, const Record& record) {
  Row& row = rows_[position];
  const Object& object = record.object;
  row.wanted_replicas = object.wanted_replicas;
  row.id = object.id;
  row.checksum = object.checksum;
  row.size_less_one = object.size_bytes - 1;
  row.data_pieces_less_one = object.data_pieces - 1;
  row.group = object.group;
  waits_[position] = object.waited_ms;
  row.uses = std::min(record.uses, kMostUses);
  SetTimes(position, record.used_at, record.leased_until);

  const Replicas& replicas = record.replicas;
  for (size_t i = 0; i < kInlineReplicas; ++i) {
    row.replicas[i] = i < replicas.size() ? replicas[i].id : ReplicaId{};
    row.places[i].bits = i < replicas.size() ? PlaceOf(replicas[i]) : kNoPlace;
    row.places[i].of_depth = record.depth >> 2 * i;
  }
  row.first_extra = kNoExtra;
  for (size_t i = replicas.size(); i > kInlineReplicas; --i) {
    const uint32_t extra = Allocate(extras_, vacant_extra_, kNoExtra);
    extras_[extra] = {replicas[i - 1].id, PlaceOf(replicas[i - 1]), row.first_extra};
    row.first_extra = extra;
  }
  row.space = spaces_.Join(object, Holdings::Of(OutlineOf(row)));
}

void RecordTable::Vacate(Row& row) {
  spaces_.Leave(row.space, Holdings::Of(OutlineOf(row)));
  for (uint32_t extra = row.first_extra; extra != kNoExtra;) {
    extra = std::exchange(extras_[extra].next, std::exchange(vacant_extra_, extra));
  }
  row.wanted_replicas = 0;
}

void Prefetcher::Add(const RecordTable& table, const Key& key) {
  if (table.size_ == 0) return;
  if (count_ == searches_.size()) Finish();
  searches_[count_] = {&table, key.high, &table.buckets_.Head(SecretHash(key)), /*of_member=*/false};
  __builtin_prefetch(searches_[count_++].link);
}

void Prefetcher::AddHome(const RecordTable& table, const Key& key) {
  Add(table, key);
  if (table.members_.empty()) return;
  if (count_ == searches_.size()) Finish();
  const MemberTable::Row sought = MemberTable::RowOf(key);
  searches_[count_] = {&table, sought.high, &table.members_.buckets_.Head(MemberTable::HashOf(sought)),
                       /*of_member=*/true};
  __builtin_prefetch(searches_[count_++].link);
}

void Prefetcher::Fetch(const RecordTable::Row& row) {
  __builtin_prefetch(&row);
  __builtin_prefetch(&row.group);
}

void Prefetcher::FetchRow(Search& search) {
  if (*search.link == kNoRow) {
    search.link = nullptr;
  } else if (search.of_member) {
    const MemberTable::Row& row = search.table->members_.rows_[*search.link];
    __builtin_prefetch(&row);
    __builtin_prefetch(&row.checksum.low);
  } else {
    Fetch(search.table->rows_[*search.link]);
  }
}

void Prefetcher::ReadRow(Search& search) {
  if (search.link == nullptr) return;
  const auto follow = [&](const auto& row) { search.link = row.high == search.high ? nullptr : &row.next; };
  if (!search.of_member) return follow(search.table->rows_[*search.link]);
  const MemberTable::Row& row = search.table->members_.rows_[*search.link];
  follow(row);
  if (search.link == nullptr) Fetch(search.table->rows_[row.run]);
}

// The last search has no other to overlap with.
void Prefetcher::Finish() {
  for (auto searches = std::span(searches_).first(std::exchange(count_, 0)); searches.size() > 1;) {
    std::ranges::for_each(searches, FetchRow);
    std::ranges::for_each(searches, ReadRow);
    searches = {searches.begin(), std::ranges::remove(searches, nullptr, &Search::link).begin()};
  }
}

}  // namespace kvtarn::meta
