#include "meta/leader/attachments.h"

#include "base/check.h"
#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::meta {

using State = Attachment::State;

Attachments::Attachments(Tenure& tenure) : tenure_(tenure), last_id_(Raw(tenure.epoch()) << 24) {
  const Index& index = tenure.index();
  for (uint32_t i = 0; i < index.slot_count(); ++i) {
    const Attachment& attachment = index.attachment(Slot{i});
    last_id_ = std::max(last_id_, Raw(attachment.id));
    Join(Slot{i}, attachment.state == State::kEnded ? NodeId{} : tenure.fleet().Expect(attachment.node));
  }
}

std::optional<Slot> Attachments::CurrentOf(NodeId node) const {
  if (Raw(node) >= current_.size() || current_[Raw(node)] == kNoSlot) return std::nullopt;
  return current_[Raw(node)];
}

std::optional<Slot> Attachments::OpenOf(NodeId node) const {
  const std::optional<Slot> slot = CurrentOf(node);
  return slot && IsOpen(*slot) ? slot : std::nullopt;
}

bool Attachments::OutliveAnyRack(const Record& record, absl::FunctionRef<bool(const Replica&)> counts) const {
  const Placement& placement = tenure_.commons().placement;
  return std::ranges::all_of(record.replicas, [&](const Replica& lost) {
    const auto survives = [&](const Replica& replica) {
      return counts(replica) && !placement.ShareRack(NodeIdOf(replica.slot), NodeIdOf(lost.slot));
    };
    return CountPieces(record, survives) >= record.object.data_pieces;
  });
}

bool Attachments::MayAdd(const Record& record, const Replica& replica) const {
  const auto clashes = [&](const Replica& other) {
    return NodeIdOf(other.slot) == NodeIdOf(replica.slot) &&
           record.object.PieceOf(other.id) != record.object.PieceOf(replica.id);
  };
  return record.replicas.size() < kMaxReplicasPerRecord && std::ranges::none_of(record.replicas, clashes);
}

Slot Attachments::Begin(NodeId node) {
  if (const auto earlier = CurrentOf(node)) {
    KVTARN_REACHED("attachment_superseded");
    SetState(*earlier, tenure_.index().RecordsAt(*earlier) > 0 ? State::kSuperseded : State::kEnded);
  }
  const Slot slot = VacantSlot();
  const Node& holder = tenure_.fleet()[node];
  Set(slot, node, {State::kOpening, AttachmentId{++last_id_}, holder.incarnation, holder.name});
  return slot;
}

void Attachments::Open(Slot slot) {
  ++tenure_.counters().attachments_opened;
  SetState(slot, State::kOpen);
  EndSuperseded(NodeIdOf(slot));
}

void Attachments::Drop(NodeId node) {
  const std::optional<Slot> slot = CurrentOf(node);
  if (!slot) return;
  KVTARN_REACHED("attachment_dropped");
  ++tenure_.counters().attachments_dropped;
  EndSuperseded(node);
  SetState(*slot, State::kEnded);
}

wire::Verdict& Attachments::TellVerdict(Slot slot, const Key& key, ReplicaId replica,
                                        wire::Verdict::Outcome outcome) {
  KVTARN_CHECK(outcome != wire::Verdict::PUBLISHED && outcome != wire::Verdict::RECHECK);
  wire::Verdict& verdict = Tell<wire::Verdict>(slot);
  ToWire(key, verdict.mutable_key());
  verdict.set_replica(Raw(replica));
  verdict.set_outcome(outcome);
  return verdict;
}

wire::Verdict& Attachments::TellVerdict(Slot slot, const Object& object, ReplicaId replica,
                                        wire::Verdict::Outcome outcome) {
  wire::Verdict& verdict = TellVerdict(slot, object.key, replica, wire::Verdict::PENDING);
  verdict.set_outcome(outcome);
  ToWire(object.checksum, verdict.mutable_checksum());
  return verdict;
}

void Attachments::Set(Slot slot, NodeId node, const Attachment& attachment) {
  tenure_.Commit(SetAttachment{slot, attachment});
  if (CurrentOf(node) == slot) current_[Raw(node)] = kNoSlot;
  Join(slot, node);
}

// Enters the slot, as the index now has it, in this object's tables.
void Attachments::Join(Slot slot, NodeId node) {
  const Attachment& attachment = tenure_.index().attachment(slot);
  const size_t slots = std::max<size_t>(states_.size(), Raw(slot) + 1);
  states_.resize(slots);
  nodes_.resize(slots);
  ids_.resize(slots);
  states_[Raw(slot)] = attachment.state;
  nodes_[Raw(slot)] = node;
  ids_[Raw(slot)] = attachment.id;
  switch (attachment.state) {
    case State::kEnded:
      ended_.push_back(slot);
      losses_ += tenure_.index().RecordsAt(slot) > 0;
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

void Attachments::SetState(Slot slot, State state) {
  Attachment attachment = tenure_.index().attachment(slot);
  attachment.state = state;
  Set(slot, NodeIdOf(slot), attachment);
}

void Attachments::EndSuperseded(NodeId node) {
  std::erase_if(superseded_, [&](Slot slot) {
    if (NodeIdOf(slot) != node) return false;
    SetState(slot, State::kEnded);
    return true;
  });
}

Slot Attachments::VacantSlot() {
  const auto swept = [&](Slot slot) { return tenure_.index().RecordsAt(slot) == 0; };
  const auto vacant = std::ranges::find_if(ended_, swept);
  if (vacant == ended_.end()) return Slot{tenure_.index().slot_count()};
  const Slot slot = std::exchange(*vacant, ended_.back());
  ended_.pop_back();
  return slot;
}

}  // namespace kvtarn::meta
