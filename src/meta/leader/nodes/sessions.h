// The shard's sessions (R11), joined to the fleet's nodes: who holds a replica, whether it can be reached,
// and how to address it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "meta/leader/leadership.h"

namespace kvtarn::meta {

class Sessions {
 public:
  explicit Sessions(Leadership& leadership);

  // The node's session that is opening or open.
  std::optional<Slot> CurrentOf(NodeId node) const;
  std::optional<Slot> OpenOf(NodeId node) const;

  bool IsEnded(Slot slot) const { return states_[Raw(slot)] == Session::State::kEnded; }
  bool IsOpen(Slot slot) const { return states_[Raw(slot)] == Session::State::kOpen; }
  SessionId IdOf(Slot slot) const { return ids_[Raw(slot)]; }
  // These two are for a session that has not ended.
  NodeId NodeIdOf(Slot slot) const { return nodes_[Raw(slot)]; }
  Node& NodeOf(Slot slot) const { return leadership_.fleet()[NodeIdOf(slot)]; }

  Standing StandingOf(const Replica& replica) const {
    using enum Holding::Phase;
    const Slot slot = replica.slot;
    if (IsEnded(slot)) return {};
    return NodeOf(slot).standing({.session = IsOpen(slot)        ? kOpen
                                             : IsRelisting(slot) ? kRelisting
                                                                 : kListing,
                                  .confirmed = !replica.unconfirmed,
                                  .on_ssd = replica.tier == Tier::kSsd});
  }
  // Whether its replicas are handed out.
  bool IsVisible(Slot slot) const { return StandingOf({.slot = slot}).visible(); }
  // Whether its node can be asked about them. That does not mean that they can be read.
  bool IsReachable(Slot slot) const { return StandingOf({.slot = slot}).answers; }

  // A node holds at most one piece of an object, perhaps in both its tiers. Otherwise its loss could cost
  // two.
  bool MayAdd(const Record& record, const Replica& replica) const;

  // Supersedes the node's current session, if it has one, with a new one that is opening.
  Slot Begin(NodeId node);
  // The inventory is complete: whatever it did not take over from earlier sessions is lost.
  void Open(Slot slot, uint32_t withheld);
  uint32_t WithheldAt(Slot slot) const { return leadership_.index().session(slot).withheld; }
  // The node is gone.
  void Drop(NodeId node);

  // Grows whenever a session that holds replicas ends.
  uint64_t losses() const { return losses_; }
  // Whether that has happened so lately that a node may yet return to complete a fragment (R13). A new leader
  // cannot tell what its forerunners lost, so it counts from when it began.
  bool AwaitsLostNodes() const {
    return leadership_.now() < last_loss_at_ + leadership_.timing().fragment_term;
  }

  // An item for the session's node, with its scope set.
  template <typename Item>
  Item& Tell(Slot slot) {
    Item& item = leadership_.Say<Item>(NodeOf(slot).connection);
    item.mutable_scope()->set_shard(Raw(leadership_.shard()));
    item.mutable_scope()->set_epoch(Raw(leadership_.epoch()));
    item.mutable_scope()->set_session(Raw(IdOf(slot)));
    return item;
  }
  wire::Verdict& TellVerdict(Slot slot, const Key& key, ReplicaId replica, wire::Verdict::Outcome outcome);
  // For PUBLISHED and RECHECK, either of which may be the first that the node hears of the object's checksum.
  wire::Verdict& TellVerdict(Slot slot, const Object& object, ReplicaId replica,
                             wire::Verdict::Outcome outcome);

 private:
  static constexpr Slot kNoSlot{kMaxSlots};

  // Whether its node is giving a new inventory only because one of its drives has failed.
  bool IsRelisting(Slot slot) const;
  void Set(Slot slot, NodeId node, const Session& session);
  void Join(Slot slot, NodeId node);
  void SetState(Slot slot, Session::State state);
  void EndSuperseded(NodeId node);
  Slot VacantSlot();

  Leadership& leadership_;
  // By slot. They repeat the index's table, packed so that all the shards' fit in a core's own cache.
  std::vector<Session::State> states_;
  std::vector<NodeId> nodes_;
  std::vector<SessionId> ids_;
  std::vector<Slot> current_;  // By node.
  std::vector<Slot> superseded_;
  std::vector<Slot> ended_;
  absl::flat_hash_map<NodeId, Incarnation>
      last_open_;  // Of each node whose open session this leader has superseded.
  uint64_t last_id_;
  uint64_t losses_ = 0;
  Instant last_loss_at_ = leadership_.now();
};

}  // namespace kvtarn::meta
