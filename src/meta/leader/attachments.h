// The shard's attachments (R11), joined to the fleet's nodes: who holds a replica, whether it can be reached,
// and how to address it.
#pragma once

#include <optional>
#include <vector>

#include "meta/leader/tenure.h"

namespace kvtarn::meta {

class Attachments {
 public:
  explicit Attachments(Tenure& tenure);

  // The node's attachment that is opening or open.
  std::optional<Slot> CurrentOf(NodeId node) const;
  std::optional<Slot> OpenOf(NodeId node) const;

  bool IsEnded(Slot slot) const { return states_[Raw(slot)] == Attachment::State::kEnded; }
  bool IsOpen(Slot slot) const { return states_[Raw(slot)] == Attachment::State::kOpen; }
  AttachmentId IdOf(Slot slot) const { return ids_[Raw(slot)]; }
  // These two are for an attachment that has not ended.
  NodeId NodeIdOf(Slot slot) const { return nodes_[Raw(slot)]; }
  Node& NodeOf(Slot slot) const { return tenure_.fleet()[NodeIdOf(slot)]; }

  // Whether its replicas are handed out.
  bool IsVisible(Slot slot) const { return IsOpen(slot) && NodeOf(slot).present(); }
  bool IsReachable(Slot slot) const { return IsOpen(slot) && NodeOf(slot).reachable(); }

  // Whether the replicas that `counts` accepts could still be read after the loss of any one rack.
  bool OutliveAnyRack(const Record& record, absl::FunctionRef<bool(const Replica&)> counts) const;
  // A node holds at most one piece of an object, perhaps in both its tiers. Otherwise its loss could cost
  // two.
  bool MayAdd(const Record& record, const Replica& replica) const;

  // Supersedes the node's current attachment, if it has one, with a new one that is opening.
  Slot Begin(NodeId node);
  // The inventory is complete: whatever it did not take over from earlier attachments is lost.
  void Open(Slot slot);
  // The node is gone.
  void Drop(NodeId node);

  // Grows whenever an attachment that holds replicas ends.
  uint64_t losses() const { return losses_; }

  // An item for the attachment's node, with its scope set.
  template <typename Item>
  Item& Tell(Slot slot) {
    Item& item = tenure_.Say<Item>(NodeOf(slot).connection);
    item.mutable_scope()->set_shard(Raw(tenure_.shard()));
    item.mutable_scope()->set_epoch(Raw(tenure_.epoch()));
    item.mutable_scope()->set_attachment(Raw(IdOf(slot)));
    return item;
  }
  wire::Verdict& TellVerdict(Slot slot, const Key& key, ReplicaId replica, wire::Verdict::Outcome outcome);
  // For PUBLISHED and RECHECK, either of which may be the first that the node hears of the object's checksum.
  wire::Verdict& TellVerdict(Slot slot, const Object& object, ReplicaId replica,
                             wire::Verdict::Outcome outcome);

 private:
  static constexpr Slot kNoSlot{kMaxSlots};

  void Set(Slot slot, NodeId node, const Attachment& attachment);
  void Join(Slot slot, NodeId node);
  void SetState(Slot slot, Attachment::State state);
  void EndSuperseded(NodeId node);
  Slot VacantSlot();

  Tenure& tenure_;
  // By slot. They repeat the index's table, packed so that all the shards' fit in a core's own cache.
  std::vector<Attachment::State> states_;
  std::vector<NodeId> nodes_;
  std::vector<AttachmentId> ids_;
  std::vector<Slot> current_;  // By node.
  std::vector<Slot> superseded_;
  std::vector<Slot> ended_;
  uint64_t last_id_;
  uint64_t losses_ = 0;
};

}  // namespace kvtarn::meta
