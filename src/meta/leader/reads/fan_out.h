// Spreads the readers of an object that is wanted faster than its replicas can send it (docs/fan-out.md).
//
// While there is too much demand, a reader is sent through relays: through its own server's node if it has
// one. Its answer carries a wire::Plan, which tells each relay on its way (tree_plan.h) where its copy can be
// had. The leader sends the relays nothing.
//
// The copies are not replicas. They are in no log, under no lease, and count for nothing but speed: a new
// leader knows none of them, and their nodes drop them when the reading stops.
#pragma once

#include <absl/container/flat_hash_map.h>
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
  // already lists the replicas. One that only renews its lease is not counted, but joins a crowd.
  void Direct(const Record& record, const wire::Lookup& request, std::optional<NodeId> readers_node,
              wire::LookupAnswer& answer);

  // Whether a crowd's plans name a replica on SSD. Relays cannot ask where else its bytes have gone.
  bool CrowdMayReadSsd(const Object& object) const;

  // Forgets the copies that no reader has been sent to lately.
  Instant Poll();

 private:
  // A node that has a copy. None stands for the replicas.
  using Relay = std::optional<NodeId>;
  // It is made after its parent, and is never kept longer than that. So no line has a loop or a gap.
  struct Member {
    ReplicaId copy;
    Relay parent;
    Instant used;
    Instant kept_until = {};
  };
  // The part of a TreePlan that is in use, for one piece.
  struct Tree {
    absl::flat_hash_map<NodeId, Member> members;
    uint32_t leaves = 0;
    std::deque<std::pair<Instant, uint32_t>> leaves_taken;  // Until when. The earliest first.
  };
  struct HotObject {
    Demand demand;
    uint64_t tenant;                     // Of the lookup that made it hot.
    absl::InlinedVector<Tree, 1> trees;  // By piece.
    Instant crowd_until = {};            // Until then it has had too many readers for its replicas.
    Instant reads_ssd_until = {};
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

  // These two return null unless the reader is to be sent through relays.
  HotObject* CrowdOf(const Object& object);
  HotObject* CountReader(const Record& record, const wire::Lookup& request,
                         std::optional<NodeId> readers_node, wire::LookupAnswer& answer);
  void SendThroughRelays(const Record& record, const wire::Lookup& request,
                         std::optional<NodeId> readers_node, HotObject& hot, wire::LookupAnswer& answer);
  void Alternate(Demand& demand, const Record& record, wire::LookupAnswer& answer) const;
  const Roster& RosterOf(const Object& object) const;
  void Send(const Way& way, std::optional<NodeId> readers_node, wire::LookupAnswer& answer);
  TreePlan::Place ParentOfNewLeaf(const Way& way) const;

  Relay AtOrAbove(const Way& way, TreePlan::Place place);
  // Returns `parent` if there is to be no copy.
  Relay Add(const Way& way, NodeId node, Relay parent);

  bool IsInUse(const Member& member) const;
  bool IsHolder(const Way& way, NodeId node) const;
  bool CanCopyTo(const Way& way, NodeId node) const;
  bool QuotaAllowsCopy(const Object& object) const;
  void ChargeFor(const Way& way, ReplicaId copy) const;
  void BeginPlan(const Object& object, const wire::Lookup& request, const wire::LookupAnswer& answer,
                 wire::Plan& plan) const;
  void AddToPlan(const Way& way, NodeId first);

  Leadership& leadership_;
  Sessions& sessions_;
  Advice<Key, Demand> demands_;  // Of the objects without a tree.
  absl::node_hash_map<ObjectId, HotObject> hot_;
  Shares hot_shares_{4096, 128};
  Instant next_sweep_{};
};

}  // namespace kvtarn::meta
