#include "meta/leader/removal/purges.h"

namespace kvtarn::meta {
namespace {

constexpr int kNotesPerTerm = 10;
// To drop one record costs about as much as to name its space to so many nodes.
constexpr uint64_t kNodesPerRecord = 32;
constexpr size_t kMostSpaces = 16'384;  // In one message.
constexpr int kSpacesPerTurn = 1024;

}  // namespace

ObjectId Purges::GoneBelow(const Spaces::Name& space) const {
  if (leadership_.IsCleared(space.name_space, space.generation, space.epoch)) return ObjectId{UINT64_MAX};
  Object newest{.key = {.name_space = space.name_space}, .epoch = space.epoch};
  const Today today = leadership_.TodayFor(newest);
  const uint64_t unskipped = Raw(leadership_.namespaces().AgeLimitOf(space.name_space).ExpiredBelow(today));
  const uint64_t skipped = ToMicros(today.skipped) << kShardBitsOfId;
  if (unskipped <= kDatedId + skipped) return ObjectId{};
  // Whatever spares one object spares it here too.
  newest.id = ObjectId{unskipped - skipped - 1};
  return leadership_.IsExpired(newest) ? ObjectId{unskipped - skipped} : ObjectId{};
}

void Purges::TakeNote() {
  const Duration term = leadership_.timing().max_lease;
  calls_noted_ = sweeper_.calls();
  next_note_ = leadership_.now() + term / kNotesPerTerm;
  Note note{.due = std::max(leadership_.now() + Guarded(term), leadership_.OldLeasesEndAt()),
            .calls = calls_noted_};
  const Index& index = leadership_.index();
  index.records().spaces().ForEach([&](const Spaces::Name& space, const Holdings& holdings) {
    if (holdings.records * kNodesPerRecord < index.slot_count() || note.gone_below.size() == kMostSpaces)
      return;
    if (const ObjectId below = GoneBelow(space); below != ObjectId{})
      note.gone_below.emplace_back(space, below);
  });
  if (!note.gone_below.empty()) notes_.push_back(std::move(note));
}

void Purges::Decide(const Note& note) {
  if (sweeper_.calls_served() >= note.calls &&
      leadership_.index().tombstones().size() < FreeWindows::kFreesPerNode)
    return;
  if (notes_.size() == 1) calls_noted_ = 0;  // Once more, since some node may not hear this.
  for (const auto& [space, below] : note.gone_below) {
    wire::Purge::Space& told = *purge_.add_spaces();
    told.set_name_space(Raw(space.name_space));
    told.set_generation(Raw(space.generation));
    told.set_epoch(Raw(space.epoch));
    told.set_before_id(Raw(std::min(below, GoneBelow(space))));
  }
  next_slot_ = 0;
}

void Purges::TellSome() {
  const uint32_t slots = leadership_.index().slot_count();
  for (int told = 0; next_slot_ < slots && told < kSpacesPerTurn; ++next_slot_) {
    const auto slot = static_cast<Slot>(next_slot_);
    if (!sessions_.IsReachable(slot)) continue;
    *sessions_.Tell<wire::Purge>(slot).mutable_spaces() = purge_.spaces();
    told += purge_.spaces_size();
  }
  if (next_slot_ >= slots) purge_ = {};
}

Instant Purges::Poll() {
  const Instant now = leadership_.now();
  if (purge_.spaces().empty() && !notes_.empty() && notes_.front().due <= now) {
    Decide(notes_.front());
    notes_.pop_front();
  }
  // While nodes are being told, notes must not pile up.
  if (calls_noted_ != sweeper_.calls() && next_note_ <= now && notes_.size() <= kNotesPerTerm) TakeNote();
  if (!purge_.spaces().empty()) {
    if (!leadership_.Admits(Leadership::Priority::kRepair)) return now + leadership_.timing().copy_heartbeat;
    TellSome();
    return now + 1ms;
  }
  const Instant next_note = calls_noted_ != sweeper_.calls() && next_note_ > now ? next_note_ : kNever;
  return std::min(next_note, notes_.empty() ? kNever : std::max(notes_.front().due, now + 1ms));
}

}  // namespace kvtarn::meta
