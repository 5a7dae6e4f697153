#include "meta/leader/reads/unsettled.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// Beyond so many, as in a rebuild, it is cheaper to doubt them all.
constexpr size_t kMostKeys = 512;

template <typename... Kinds>
bool IsOneOf(const Entry& entry) {
  return (std::holds_alternative<Kinds>(entry) || ...);
}

}  // namespace

void Unsettled::Note(Round round, const Index& index, const Entry& entry) {
  // No answer that may be quick depends on these.
  if (IsOneOf<Lease, SetTombstone, EraseTombstone, SetWish, EraseWish>(entry) || all_until_ == round) return;
  if (const auto* set = std::get_if<SetRecord>(&entry)) {
    if (!KVTARN_MUTANT("new_record_counts_as_settled")) until_[set->record.object.key] = round;
  } else if (const auto* list = std::get_if<ListReplica>(&entry)) {
    until_[list->key] = round;
  } else if (const auto* erase = std::get_if<EraseRecord>(&entry)) {
    NoteMembers(round, index, erase->key, ~MemberSet{});
  } else if (const auto* drop = std::get_if<DropMembers>(&entry)) {
    NoteMembers(round, index, drop->key, drop->members);
  } else {
    NoteAll(round);
  }
  if (until_.size() > kMostKeys) NoteAll(round);
}

// A lookup of a key that has left its record will find no other key to ask about.
void Unsettled::NoteMembers(Round round, const Index& index, const Key& key, MemberSet members) {
  if (KVTARN_MUTANT("dropped_key_counts_as_settled")) return;
  const RecordTable& records = index.records();
  const std::optional<RecordTable::Position> position = records.Locate(key);
  until_[key] = round;
  if (!position) return;
  ForEachPlace(members & FirstMembers(records.MembersAt(*position)), [&](uint32_t place) {
    const RunMember member = records.MemberAt({*position, place});
    until_[member.KeyIn(key.name_space)] = round;
  });
}

void Unsettled::RoundDone(Round round) {
  if (all_until_ <= round) all_until_.reset();
  if (until_.empty()) return;
  absl::erase_if(until_, [&](const auto& entry) { return entry.second <= round; });
  if (until_.empty()) until_.clear();  // That gives back a large table, which would be slow to go through.
}

}  // namespace kvtarn::meta
