// Spreads the readers of an object that is wanted faster than its replicas can send it (docs/fan-out.md).
//
// While there is too much demand, a reader is sent through relays: through its own server's node if it has
// one. Its answer carries a wire::Plan, which tells each relay on its way (tree_plan.h) where its copy can be
// had. The leader sends the relays nothing.
//
// The copies are not replicas. They are in no log, under no lease, and count for nothing but speed: a new
// leader knows none of them, and their nodes drop them when the reading stops.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <deque>

#include "meta/leader/advice.h"
#include "meta/leader/reads/demand.h"
#include "meta/leader/reads/tree_plan.h"
#include "meta/leader/shares.h"

namespace kvtarn::meta {

class FanOut {
 public:
  FanOut(Leadership& leadership, Sessions& sessions) : leadership_(leadership), sessions_(sessions) {}

  // Counts a reader that is about to read and, if need be, puts better locations first in its answer, which
  // already lists the replicas.
  void Direct(const Record& record, const wire::Lookup& request, std::optional<NodeId> readers_node,
              wire::LookupAnswer& answer);

  // Forgets the copies that no reader has been sent to lately.
  Instant Poll();

 private:
  struct Relay {
    NodeId node;
    Replica copy;
    SessionId session;
  };
  struct Member {
    absl::InlinedVector<Relay, 6> line;  // Itself, its parent, and so on up.
    Instant used = {};
  };
  // The part of a TreePlan that is in use, for one piece.
  struct Tree {
    absl::node_hash_map<NodeId, Member> members;
    uint32_t leaves = 0;
    std::deque<std::pair<Instant, uint32_t>> leaves_taken;  // Until when. The earliest first.
  };
  struct HotObject {
    Demand demand;
    uint64_t tenant;                     // Of the lookup that made it hot.
    absl::InlinedVector<Tree, 1> trees;  // By piece.
  };
  // One reader's way to one piece.
  struct Way {
    const Object& object;
    const wire::Lookup& request;
    uint32_t piece;
    Tree& tree;
    TreePlan plan;
    wire::Plan& readers_plan;
    NodeList holders = {};
  };

  void Alternate(Demand& demand, const Record& record, wire::LookupAnswer& answer) const;
  const Roster& RosterOf(const Object& object) const;
  void Send(const Way& way, std::optional<NodeId> readers_node, wire::LookupAnswer& answer);
  TreePlan::Place ParentOfNewLeaf(const Way& way) const;

  // Each gives null if the reader, or the copy, must do with the replicas.
  const Member* Find(Tree& tree, NodeId node) const;
  const Member* AtOrAbove(const Way& way, TreePlan::Place place);
  const Member* Add(const Way& way, NodeId node, const Member* parent);

  bool IsUsable(const Relay& relay) const;
  bool IsHolder(const Way& way, NodeId node) const;
  bool CanCopyTo(const Way& way, NodeId node) const;
  bool QuotaAllowsCopy(const Object& object) const;
  void ChargeFor(const Way& way, const Replica& copy) const;
  void BeginPlan(const Object& object, const wire::Lookup& request, const wire::LookupAnswer& answer,
                 wire::Plan& plan) const;
  void AddToPlan(const Way& way, const Member& member);

  Leadership& leadership_;
  Sessions& sessions_;
  Advice<Key, Demand> demands_;  // Of the objects without a tree.
  absl::btree_map<ObjectId, HotObject> hot_;
  Shares hot_shares_{4096, 128};
  Instant next_sweep_{};
};

}  // namespace kvtarn::meta
