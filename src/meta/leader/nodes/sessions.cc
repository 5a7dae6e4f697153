#include "meta/leader/nodes/sessions.h"

#include <bit>

#include "base/check.h"
#include "base/probe.h"
#include "wire/convert.h"
#include "wire/incarnations.h"

namespace kvtarn::meta {
namespace {

// What must hold whenever FREE is said (R8), whichever way the leader came to it.
[[maybe_unused]] bool IsClearOfLeases(const Leadership& leadership, Slot slot, const Key& key,
                                      ReplicaId replica) {
  const Index& index = leadership.index();
  const std::optional<Record> record = index.Find(key);
  const Replica* listed = record ? record->Find(replica) : nullptr;
  if (listed != nullptr && listed->slot == slot && record->leased_until > leadership.now()) return false;
  const auto tombstone = index.tombstones().find(replica);
  if (tombstone != index.tombstones().end() && tombstone->second.key == key &&
      tombstone->second.leased_until > leadership.now())
    return false;
  return leadership.OldLeasesEndAt() <= leadership.now();
}

}  // namespace

using State = Session::State;

Sessions::Sessions(Leadership& leadership)
    : leadership_(leadership), last_id_(std::rotl(Raw(leadership.epoch()), 24)) {
  const Index& index = leadership.index();
  for (uint32_t i = 0; i < index.slot_count(); ++i) {
    const Session& session = index.session(Slot{i});
    last_id_ = std::max(last_id_, Raw(session.id));
    Join(Slot{i}, session.state == State::kEnded ? NodeId{} : leadership.fleet().Expect(session.node));
  }
}

std::optional<Slot> Sessions::CurrentOf(NodeId node) const {
  if (Raw(node) >= current_.size() || current_[Raw(node)] == kNoSlot) return std::nullopt;
  return current_[Raw(node)];
}

std::optional<Slot> Sessions::OpenOf(NodeId node) const {
  const std::optional<Slot> slot = CurrentOf(node);
  return slot && IsOpen(*slot) ? slot : std::nullopt;
}

bool Sessions::IsRelisting(Slot slot) const {
  const auto last = IsEnded(slot) ? last_open_.end() : last_open_.find(NodeIdOf(slot));
  return last != last_open_.end() && ServedThroughout(last->second, NodeOf(slot).incarnation);
}

bool Sessions::MayAdd(const Record& record, const Replica& replica) const {
  const auto clashes = [&](const Replica& other) {
    return NodeIdOf(other.slot) == NodeIdOf(replica.slot) &&
           record.object.PieceOf(other.id) != record.object.PieceOf(replica.id);
  };
  return record.replicas.size() < kMaxReplicasPerRecord && std::ranges::none_of(record.replicas, clashes);
}

Slot Sessions::Begin(NodeId node) {
  if (const auto earlier = CurrentOf(node)) {
    KVTARN_REACHED("session_superseded");
    if (IsOpen(*earlier)) last_open_[node] = leadership_.index().session(*earlier).incarnation;
    SetState(*earlier, leadership_.index().RecordsAt(*earlier) > 0 ? State::kSuperseded : State::kEnded);
  }
  const Slot slot = VacantSlot();
  const Node& holder = leadership_.fleet()[node];
  Set(slot, node, {State::kOpening, SessionId{++last_id_}, holder.incarnation, holder.name});
  return slot;
}

void Sessions::Open(Slot slot, uint32_t withheld) {
  ++leadership_.counters().sessions_opened;
  Session session = leadership_.index().session(slot);
  session.state = State::kOpen;
  session.withheld = withheld;
  Set(slot, NodeIdOf(slot), session);
  EndSuperseded(NodeIdOf(slot));
}

void Sessions::Drop(NodeId node) {
  const std::optional<Slot> slot = CurrentOf(node);
  if (!slot) return;
  KVTARN_REACHED("session_dropped");
  ++leadership_.counters().sessions_dropped;
  EndSuperseded(node);
  SetState(*slot, State::kEnded);
}

wire::Verdict& Sessions::TellVerdict(Slot slot, const Key& key, ReplicaId replica,
                                     wire::Verdict::Outcome outcome) {
  KVTARN_CHECK(outcome != wire::Verdict::PUBLISHED && outcome != wire::Verdict::RECHECK);
  KVTARN_INVARIANT(outcome != wire::Verdict::FREE ||
                   (IsOpen(slot) && IsClearOfLeases(leadership_, slot, key, replica)));
  wire::Verdict& verdict = Tell<wire::Verdict>(slot);
  ToWire(key, verdict.mutable_key());
  verdict.set_replica(Raw(replica));
  verdict.set_outcome(outcome);
  return verdict;
}

wire::Verdict& Sessions::TellVerdict(Slot slot, const Object& object, ReplicaId replica,
                                     wire::Verdict::Outcome outcome) {
  wire::Verdict& verdict = TellVerdict(slot, object.key, replica, wire::Verdict::PENDING);
  verdict.set_outcome(outcome);
  ToWire(object.checksum, verdict.mutable_checksum());
  if (!object.is_run()) return verdict;
  verdict.set_members(MembersToWire(leadership_.index().WithList(object).members));
  const std::optional<Record> record = leadership_.index().Find(object.key);
  if (record && record->object.id == object.id && !KVTARN_MUTANT("nodes_hear_of_no_dropped_member"))
    verdict.set_dropped(record->dropped);
  if (verdict.dropped() != 0 && !KVTARN_MUTANT("members_erased_under_lease")) {
    const Instant now = leadership_.now();
    verdict.set_retry_after_us(
        ToMicros(std::max({record->leased_until, leadership_.OldLeasesEndAt(), now}) - now));
  }
  return verdict;
}

void Sessions::Set(Slot slot, NodeId node, const Session& session) {
  leadership_.Commit(SetSession{slot, session});
  if (CurrentOf(node) == slot) current_[Raw(node)] = kNoSlot;
  Join(slot, node);
}

// Enters the slot, as the index now has it, in this object's tables.
void Sessions::Join(Slot slot, NodeId node) {
  const Session& session = leadership_.index().session(slot);
  const size_t slots = std::max<size_t>(states_.size(), Raw(slot) + 1);
  states_.resize(slots);
  nodes_.resize(slots);
  ids_.resize(slots);
  states_[Raw(slot)] = session.state;
  nodes_[Raw(slot)] = node;
  ids_[Raw(slot)] = session.id;
  switch (session.state) {
    case State::kEnded:
      ended_.push_back(slot);
      if (leadership_.index().RecordsAt(slot) > 0) ++losses_, last_loss_at_ = leadership_.now();
      break;
    case State::kSuperseded:
      superseded_.push_back(slot);
      break;
    case State::kOpening:
    case State::kOpen:
      if (Raw(node) >= current_.size()) current_.resize(Raw(node) + 1, kNoSlot);
      current_[Raw(node)] = slot;
      break;
  }
}

void Sessions::SetState(Slot slot, State state) {
  Session session = leadership_.index().session(slot);
  session.state = state;
  Set(slot, NodeIdOf(slot), session);
}

void Sessions::EndSuperseded(NodeId node) {
  last_open_.erase(node);
  std::erase_if(superseded_, [&](Slot slot) {
    if (NodeIdOf(slot) != node) return false;
    SetState(slot, State::kEnded);
    return true;
  });
}

Slot Sessions::VacantSlot() {
  const auto swept = [&](Slot slot) { return leadership_.index().RecordsAt(slot) == 0; };
  const auto vacant = std::ranges::find_if(ended_, swept);
  if (vacant == ended_.end()) return Slot{leadership_.index().slot_count()};
  const Slot slot = std::exchange(*vacant, ended_.back());
  ended_.pop_back();
  return slot;
}

}  // namespace kvtarn::meta
