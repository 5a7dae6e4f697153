#include "meta/index/index.h"

namespace kvtarn::meta {
namespace {

// A snapshot's cursor is a phase in its top two bits, and a position within that phase.
enum Phase : uint64_t { kAttachments, kGhosts, kRecords };
constexpr int kPhaseShift = 62;

uint64_t CursorAt(Phase phase, uint64_t position) { return phase << kPhaseShift | position; }

}  // namespace

void Index::Apply(Instant now, const Entry& entry) {
  std::visit([&](const auto& kind) { Do(now, kind); }, entry);
}

bool Index::Snapshot(Instant now, uint64_t& cursor, std::string& entries, uint32_t room) const {
  if (cursor == 0 && grace_until_) Encode(now, SetGrace{*grace_until_}, entries);
  if (cursor == 0) Encode(now, SetHorizon{horizon_}, entries);
  uint64_t position = cursor & ((uint64_t{1} << kPhaseShift) - 1);

  if (cursor >> kPhaseShift == kAttachments) {
    for (; position < attachments_.size() && room > 0; ++position, --room) {
      Encode(now, SetAttachment{static_cast<Slot>(position), attachments_[position]}, entries);
    }
    cursor = CursorAt(kAttachments, position);
    if (position < attachments_.size()) return true;
    position = 0;
  }

  if (cursor >> kPhaseShift <= kGhosts) {
    // The position is an id without its two lowest bits, so a few ghosts may be sent twice.
    // They are those of the last second or so of evictions, and few enough to go through for each part.
    std::vector<ReplicaId> unsent;
    for (const auto& [replica, ghost] : ghosts_) {
      if (replica >= ReplicaId{position << 2}) unsent.push_back(replica);
    }
    std::ranges::partial_sort(unsent, unsent.begin() + std::min<size_t>(room + 1, unsent.size()));
    auto next = unsent.begin();
    for (; next != unsent.end() && room > 0; ++next, --room)
      Encode(now, SetGhost{*next, ghosts_.at(*next)}, entries);
    if (next != unsent.end()) {
      cursor = CursorAt(kGhosts, Raw(*next) >> 2);
      return true;
    }
    position = 0;
  }

  for (; position < records_.end() && room > 0; ++position, --room) {
    const auto row = static_cast<RecordTable::Position>(position);
    if (records_.Holds(row)) Encode(now, SetRecord{records_.At(row)}, entries);
  }
  cursor = CursorAt(kRecords, position);
  return position < records_.end();
}

void Index::Do(Instant now, const Lease& entry) {
  const auto position = records_.Locate(entry.key);
  if (!position) return;  // A snapshot has yet to bring it.
  const Instant before = records_.LeasedUntil(*position);
  records_.SetTimes(*position, now, std::max(before, entry.until));
  records_.CountUse(*position);
  census_.Remove(before);
  census_.Add(records_.LeasedUntil(*position));
}

void Index::Do(Instant, const SetRecord& entry) {
  const Record& record = entry.record;
  auto position = records_.Locate(record.object.key);
  if (position) {
    const Instant before = Uncount(*position);
    records_.Replace(*position, record);
    if (before > record.leased_until) records_.SetTimes(*position, record.used_at, before);
  } else {
    position = records_.Insert(record);
  }
  Count(record, +1);
  census_.Add(records_.LeasedUntil(*position));
}

void Index::Do(Instant, const EraseRecord& entry) {
  const auto position = records_.Locate(entry.key);
  if (!position) return;
  Uncount(*position);
  records_.Erase(*position);
}

void Index::Do(Instant, const SetAttachment& entry) {
  MakeSlot(entry.slot);
  attachments_[Raw(entry.slot)] = entry.attachment;
}

void Index::Do(Instant now, const SetGhost& entry) {
  ExpireGhosts(now);
  Ghost& ghost = ghosts_[entry.replica];
  fading_.erase({ghost.leased_until, entry.replica});
  const Instant before = std::exchange(ghost, entry.ghost).leased_until;
  ghost.leased_until = std::max(ghost.leased_until, before);
  if (!ghost.condemned()) fading_.emplace(ghost.leased_until, entry.replica);
}

void Index::Do(Instant, const EraseGhost& entry) {
  const auto ghost = ghosts_.find(entry.replica);
  if (ghost == ghosts_.end()) return;
  fading_.erase({ghost->second.leased_until, entry.replica});
  ghosts_.erase(ghost);
}

void Index::Do(Instant, const SetGrace& entry) { grace_until_ = entry.until; }

void Index::Do(Instant, const SetHorizon& entry) { horizon_ = entry.birth; }

void Index::Count(const Record& record, int change) {
  const Replicas& replicas = record.replicas;
  for (auto replica = replicas.begin(); replica != replicas.end(); ++replica) {
    if (std::ranges::find(replicas.begin(), replica, replica->slot, &Replica::slot) != replica) continue;
    MakeSlot(replica->slot);
    records_at_[Raw(replica->slot)] += change;
  }
  const uint32_t pieces = CountPieces(record);
  if (pieces < record.object.wanted_replicas)
    (pieces < record.object.data_pieces ? fragments_ : short_records_) += change;
}

// Takes a record out of every count, and returns when its lease ends.
Instant Index::Uncount(RecordTable::Position position) {
  const Record record = records_.At(position);
  Count(record, -1);
  census_.Remove(record.leased_until);
  return record.leased_until;
}

// The log may name an attachment before a snapshot has brought it.
void Index::MakeSlot(Slot slot) {
  if (Raw(slot) < records_at_.size()) return;
  attachments_.resize(Raw(slot) + 1);
  records_at_.resize(Raw(slot) + 1);
}

// A ghost whose lease is over means nothing, so each copy drops it by its own clock. Dropping two for each
// one made keeps up.
void Index::ExpireGhosts(Instant now) {
  for (int i = 0; i < 2 && !fading_.empty() && fading_.begin()->first <= now; ++i) {
    ghosts_.erase(fading_.begin()->second);
    fading_.erase(fading_.begin());
  }
}

}  // namespace kvtarn::meta
