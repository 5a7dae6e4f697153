#include "meta/index/index.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// A snapshot's cursor is a phase in its top three bits, and a position within that phase.
enum Phase : uint64_t { kSessions, kTombstones, kRecords, kBars, kNames };
constexpr int kPhaseShift = 61;
constexpr int kPhaseBits = 64 - kPhaseShift;
constexpr uint32_t kMembersPerItem = 4;  // They are about as long as a record.

uint64_t CursorAt(Phase phase, uint64_t position) { return phase << kPhaseShift | position; }

void EncodeWithWish(Instant now, Record record, const WishTable& wishes, std::string& entries) {
  const Key key = record.object.key;
  Encode(now, SetRecord{std::move(record)}, entries);
  if (const Wish* wish = wishes.Find(key); wish != nullptr && !KVTARN_MUTANT("snapshot_lacks_wishes"))
    Encode(now, SetWish{key, wish->until, wish->payer, wish->id}, entries);
}

}  // namespace

void Index::Apply(Instant now, const Entry& entry) {
  std::visit([&](const auto& kind) { Do(now, kind); }, entry);
}

Object Index::WithList(Object object) const {
  if (const auto position = object.has_list() ? std::nullopt : records_.Locate(object.key))
    object.members = records_.ListAt(*position);
  return object;
}

bool Index::Snapshot(Instant now, uint64_t& cursor, std::string& entries, uint32_t room) const {
  if (cursor == 0 && grace_until_) Encode(now, SetGrace{now + grace_left_}, entries);
  if (cursor == 0) Encode(now, SetCutoff{cutoff_}, entries);
  if (cursor == 0 && bar_state_) Encode(now, *bar_state_, entries);
  uint64_t position = cursor & ((uint64_t{1} << kPhaseShift) - 1);

  if (cursor >> kPhaseShift == kSessions) {
    for (; position < sessions_.size() && room > 0; ++position, --room) {
      Encode(now, SetSession{static_cast<Slot>(position), sessions_[position]}, entries);
    }
    cursor = CursorAt(kSessions, position);
    if (position < sessions_.size()) return true;
    position = 0;
  }

  if (cursor >> kPhaseShift <= kTombstones) {
    // The position is an id without its lowest bits, so a few tombstones may be sent twice.
    // They are those of the last second or so of evictions, and few enough to go through for each part.
    std::vector<ReplicaId> unsent;
    for (const auto& [replica, tombstone] : tombstones_) {
      if (replica >= ReplicaId{position << kPhaseBits}) unsent.push_back(replica);
    }
    std::ranges::partial_sort(unsent, unsent.begin() + std::min<size_t>(room + 1, unsent.size()));
    auto next = unsent.begin();
    for (; next != unsent.end() && room > 0; ++next, --room)
      Encode(now, SetTombstone{*next, tombstones_.at(*next)}, entries);
    if (next != unsent.end()) {
      cursor = CursorAt(kTombstones, Raw(*next) >> kPhaseBits);
      return true;
    }
    position = 0;
  }

  if (cursor >> kPhaseShift <= kRecords) {
    for (; position < records_.end() && room > 0; ++position, --room) {
      const auto row = static_cast<RecordTable::Position>(position);
      if (!records_.Holds(row)) continue;
      Record record = records_.At(row);
      record.object.members = records_.ListAt(row);
      room -= std::min(room - 1, record.object.member_count / kMembersPerItem);
      EncodeWithWish(now, std::move(record), wishes_, entries);
    }
    cursor = CursorAt(kRecords, position);
    if (position < records_.end()) return true;
    position = 0;
  }

  if (cursor >> kPhaseShift <= kBars) {
    absl::btree_set<NamespaceId> named;
    for (; position < bars_.rows() && room > 0; ++position, --room) {
      const Bar* bar = bars_.InRow(position);
      if (bar == nullptr) continue;
      const NamespaceId id = bar->key.name_space;
      Encode(now, SetBar{*bar, std::string(named.insert(id).second ? bars_.NameOf(id) : "")}, entries);
    }
    cursor = CursorAt(kBars, position);
    if (position < bars_.rows()) return true;
    position = 0;
  }

  // Last, since a copy keeps no name for which it has no record yet. The position is as for tombstones.
  auto name = names_.lower_bound(NamespaceId{position << kPhaseBits});
  for (; name != names_.end() && room > 0; ++name, --room)
    Encode(now, SetName{name->first, name->second}, entries);
  if (name == names_.end()) return false;
  cursor = CursorAt(kNames, Raw(name->first) >> kPhaseBits);
  return true;
}

void Index::Do(Instant now, const Lease& entry) {
  const auto position = records_.Locate(entry.key);
  if (!position) return;  // A snapshot has yet to bring it.
  const Instant before = records_.LeasedUntil(*position);
  records_.SetTimes(*position, entry.is_use ? now : records_.At(*position).used_at,
                    std::max(before, entry.until));
  if (entry.is_use) records_.CountUse(*position);
  census_.Remove(before);
  census_.Add(records_.LeasedUntil(*position));
}

void Index::Do(Instant, const SetRecord& entry) {
  const Record& record = entry.record;
  auto position = records_.Locate(record.object.key);
  const bool keeps_list = !record.object.has_list();
  if (keeps_list && (!position || records_.MembersAt(*position) != record.object.member_count)) return;
  uint32_t keys = record.live_keys();
  if (position) {
    const Record before = Uncount(*position);
    if (keeps_list) keys = before.live_keys();
    records_.Replace(*position, record);
    if (before.leased_until > record.leased_until)
      records_.SetTimes(*position, record.used_at, before.leased_until);
  } else {
    position = records_.Insert(record);
  }
  Count(record, static_cast<int>(keys));
  census_.Add(records_.LeasedUntil(*position));
}

void Index::Do(Instant, const DropMembers& entry) {
  const auto position = records_.Locate(entry.key);
  if (!position) return;
  const Record record = records_.At(*position);
  const MemberSet members = entry.members & record.live();
  if (members == 0 || members == record.live()) return;
  records_.Drop(*position, members);
  Count(record, -std::popcount(members));
}

void Index::Do(Instant, const ListReplica& entry) {
  const auto position = records_.Locate(entry.key);
  if (!position) return;  // A snapshot has yet to bring it.
  Record record = records_.At(*position);
  if (record.Find(entry.replica.id) != nullptr || record.replicas.size() == kMaxReplicasPerRecord) return;
  const auto keys = static_cast<int>(record.live_keys());
  Count(record, -keys);
  record.replicas.push_back(entry.replica);
  records_.Replace(*position, record);
  Count(record, keys);
}

void Index::Do(Instant, const EraseRecord& entry) {
  const auto position = records_.Locate(entry.key);
  if (!position) return;
  Uncount(*position);
  records_.Erase(*position);
  wishes_.Erase(entry.key);
  if (!records_.spaces().Has(entry.key.name_space)) names_.erase(entry.key.name_space);
}

void Index::Do(Instant, const SetSession& entry) {
  MakeSlot(entry.slot);
  sessions_[Raw(entry.slot)] = entry.session;
}

void Index::Do(Instant now, const SetTombstone& entry) {
  ExpireTombstones(now);
  Tombstone& tombstone = tombstones_[entry.replica];
  fading_.erase({tombstone.leased_until, entry.replica});
  const Instant before = std::exchange(tombstone, entry.tombstone).leased_until;
  tombstone.leased_until = std::max(tombstone.leased_until, before);
  if (!tombstone.condemned()) fading_.emplace(tombstone.leased_until, entry.replica);
}

void Index::Do(Instant, const EraseTombstone& entry) {
  const auto tombstone = tombstones_.find(entry.replica);
  if (tombstone == tombstones_.end()) return;
  fading_.erase({tombstone->second.leased_until, entry.replica});
  tombstones_.erase(tombstone);
}

void Index::Do(Instant now, const SetGrace& entry) {
  grace_until_ = entry.until;
  grace_left_ = std::max(entry.until, now) - now;
}

void Index::Do(Instant, const SetCutoff& entry) { cutoff_ = entry.birth; }

void Index::Do(Instant, const SetName& entry) {
  if (records_.spaces().Has(entry.id) && HashNamespace(entry.name) == entry.id) names_[entry.id] = entry.name;
}

void Index::Do(Instant, const SetBar& entry) { bars_.Set(entry.bar, entry.name); }

void Index::Do(Instant, const EraseBar& entry) { bars_.Erase(entry.key); }

void Index::Do(Instant, const SetBarState& entry) { bar_state_ = entry; }

void Index::Do(Instant, const SetWish& entry) {
  if (const std::optional<Record> record = Find(entry.key))
    wishes_.Set(entry.key, {entry.until, entry.payer, record->object.stored_bytes(), entry.id});
}

void Index::Do(Instant, const EraseWish& entry) { wishes_.Erase(entry.key); }

void Index::Count(const Record& record, int change) {
  const Replicas& replicas = record.replicas;
  uint32_t holders = 0;
  for (auto replica = replicas.begin(); replica != replicas.end(); ++replica) {
    if (std::ranges::find(replicas.begin(), replica, replica->slot, &Replica::slot) != replica) continue;
    MakeSlot(replica->slot);
    records_at_[Raw(replica->slot)] += change;
    ++holders;
  }
  const uint32_t pieces = CountPieces(record);
  const Object& object = record.object;
  if (pieces < object.data_pieces) {
    fragments_[object.data_pieces - pieces] += change;
  } else if (pieces < object.wanted_replicas) {
    short_records_ += change;
  } else if (holders > object.wanted_replicas) {
    surplus_records_ += change;
  }
}

uint32_t Index::LeastThatAFragmentLacks() const {
  const auto first = std::ranges::find_if(fragments_, [](uint64_t count) { return count > 0; });
  return first == fragments_.end() ? 0 : static_cast<uint32_t>(first - fragments_.begin());
}

// Takes a record out of every count, and returns it.
Record Index::Uncount(RecordTable::Position position) {
  Record record = records_.At(position);
  Count(record, -static_cast<int>(record.live_keys()));
  census_.Remove(record.leased_until);
  return record;
}

// The log may name a session before a snapshot has brought it.
void Index::MakeSlot(Slot slot) {
  if (Raw(slot) < records_at_.size()) return;
  sessions_.resize(Raw(slot) + 1);
  records_at_.resize(Raw(slot) + 1);
}

// A tombstone whose lease is over means nothing, so each copy drops it by its own clock. Dropping two for
// each one made keeps up.
void Index::ExpireTombstones(Instant now) {
  for (int i = 0; i < 2 && !fading_.empty() && fading_.begin()->first <= now; ++i) {
    tombstones_.erase(fading_.begin()->second);
    fading_.erase(fading_.begin());
  }
}

}  // namespace kvtarn::meta
