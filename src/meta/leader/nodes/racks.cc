#include "meta/leader/nodes/racks.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr uint32_t kRowsPerStep = 2'048;

}  // namespace

Racks::Racks(const Index& index, const Fleet& fleet)
    : index_(index), fleet_(fleet), racks_version_(fleet.racks_version()) {
  for (uint32_t slot = 0; slot < index.slot_count(); ++slot) Update(Slot{slot});
}

// A node's rack_id is odd, so twice a slot's number is nobody's.
Racks::Holder Racks::HolderOf(Slot slot) const {
  const Session& session = index_.session(slot);
  const std::optional<NodeId> node = fleet_.Find(session.node);
  if (node && fleet_[*node].rack_id != 0) return {fleet_[*node].rack_id};
  return {.rack = uint64_t{Raw(slot)} * 2, .known = session.state == Session::State::kEnded};
}

void Racks::Update(Slot slot) {
  if (Raw(slot) >= by_slot_.size()) by_slot_.resize(Raw(slot) + 1);
  const Holder holder = HolderOf(slot);
  const bool changed = std::exchange(by_slot_[Raw(slot)], holder) != holder;
  // A node holds one piece of an object at most. So without labels nothing is exposed, and there is nothing
  // to look for.
  if (changed && index_.RecordsAt(slot) > 0 && fleet_.has_racks()) cursor_ = 0;
}

void Racks::FollowLabels() {
  if (std::exchange(racks_version_, fleet_.racks_version()) == fleet_.racks_version()) return;
  if (KVTARN_MUTANT("new_labels_ignored")) return;
  for (uint32_t slot = 0; slot < by_slot_.size(); ++slot) Update(Slot{slot});
}

void Racks::Before(const Entry& entry) {
  const auto* erase = std::get_if<EraseRecord>(&entry);
  if (erase != nullptr && exposed_ > 0) Mark(index_.records().Locate(erase->key).value(), false);
}

void Racks::After(const Entry& entry) {
  if (const auto* set = std::get_if<SetSession>(&entry)) return Update(set->slot);
  if (const auto* drop = std::get_if<DropMembers>(&entry); drop != nullptr && exposed_ > 0) {
    const RecordTable::Position position = index_.records().Locate(drop->key).value();
    return Mark(position, Crowded(index_.records().At(position)) != nullptr);
  }
  if (const auto* set = std::get_if<SetRecord>(&entry)) Review(set->record);
}

void Racks::Review(const Record& record) {
  if (!fleet_.has_racks()) return;
  const bool exposed = Crowded(record) != nullptr && !KVTARN_MUTANT("changed_record_not_marked");
  if (exposed || exposed_ > 0) Mark(index_.records().Locate(record.object.key).value(), exposed);
}

void Racks::Mark(RecordTable::Position position, bool exposed) {
  if (position >= marks_.size()) marks_.resize(index_.records().end());
  exposed_ -= marks_[position];
  marks_[position] = exposed ? index_.records().At(position).live_keys() : 0;
  exposed_ += marks_[position];
}

void Racks::Step() {
  const RecordTable& records = index_.records();
  RecordTable::Position& cursor = cursor_.value();
  for (uint32_t rows = 0; rows < kRowsPerStep && cursor < records.end(); ++rows, ++cursor) {
    if (records.Holds(cursor)) Mark(cursor, Crowded(records.At(cursor)) != nullptr);
  }
  if (cursor >= records.end()) cursor_.reset();
}

bool Racks::counted() const {
  if (walking() || racks_version_ != fleet_.racks_version()) return false;
  for (uint32_t slot = 0; slot < by_slot_.size(); ++slot) {
    if (!by_slot_[slot].known && index_.RecordsAt(Slot{slot}) > 0) return false;
  }
  return true;
}

bool Racks::OutliveAny(const Record& record, Filter counts) const {
  if (record.object.wanted_replicas == 1) return true;
  return std::ranges::all_of(record.replicas, [&](const Replica& lost) {
    const auto survives = [&](const Replica& each) { return counts(each) && !Shared(each.slot, lost.slot); };
    return CountPieces(record, survives) >= record.object.data_pieces;
  });
}

const Replica* Racks::Crowded(const Record& record) const {
  // This is asked of every change to a record, and nearly all have their holders in different racks.
  bool apart = true;
  for (auto one = record.replicas.begin(); one != record.replicas.end(); ++one) {
    for (auto other = record.replicas.begin(); other != one; ++other)
      apart &= one->slot == other->slot || !Shared(one->slot, other->slot);
  }
  const Object& object = record.object;
  if (apart || object.wanted_replicas == 1 || CountPieces(record) < object.wanted_replicas) return nullptr;
  for (const Replica& replica : record.replicas) {
    const auto elsewhere = [&](const Replica& other) { return !Shared(other.slot, replica.slot); };
    const auto stands_in = [&](const Replica& other) {
      return elsewhere(other) && object.PieceOf(other.id) == object.PieceOf(replica.id);
    };
    if (CountPieces(record, elsewhere) < object.data_pieces &&
        std::ranges::none_of(record.replicas, stands_in))
      return &replica;
  }
  return nullptr;
}

}  // namespace kvtarn::meta
