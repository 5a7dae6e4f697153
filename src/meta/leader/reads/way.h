// One reader's way to one piece: the copies that it needs, and their places in its plan (docs/fan-out.md).
//
// Every copy is made and handed out here, whoever chose its parent. So one set of rules for room, quotas and
// terms holds for all.
#pragma once

#include "meta/leader/nodes/sessions.h"
#include "meta/leader/reads/tree.h"

namespace kvtarn::meta {

// Whether a node may pass bytes on at all.
bool CanRelay(const Fleet& fleet, NodeId id);

// Begins the plan for an answer that lists only the replicas. A quota evicts for its copies only if they are
// `needed`: without them a link would be swamped, or would carry the same bytes twice.
void BeginPlan(Leadership& leadership, const Object& object, const wire::Lookup& request,
               const wire::LookupAnswer& answer, bool needed, wire::Plan& plan);

// A reader takes no more of a run than it has asked for.
uint32_t KeysWanted(const Object& object, const wire::Lookup& request);

// Until when a reader that has just asked for this lease is taken to be reading, unless it asks again.
Instant ReadsUntil(const Leadership& leadership, const wire::Lookup& request);

// Until when a node surely keeps a copy that its own server is reading, if its plan lasts so long.
Instant OfferedUntil(const Leadership& leadership);

struct Way {
  bool IsHolder(NodeId node) const { return std::ranges::count(holders, node) > 0; }
  bool CanCopyTo(NodeId node) const;
  // Returns `parent` if there is to be no copy.
  Relay Add(NodeId node, Relay parent) const;
  // Puts the relay ahead of the other locations of its piece, and its line into the plan.
  void Send(NodeId relay, bool local, wire::LookupAnswer& answer) const;

  Leadership& leadership;
  const Sessions& sessions;
  const Object& object;
  const wire::Lookup& request;
  wire::Plan& plan;
  uint32_t piece;
  Tree& tree;
  bool fixed;  // The reader goes by the fixed trees.
  bool feeds;  // Its copy is offered to later readers.
  NodeList holders = {};
  bool inner = false;  // The reader's node has an inner place in the fixed trees.

 private:
  void Offer(NodeId node) const;
  void AddToPlan(NodeId first, bool local) const;
  void ChargeFor(ReplicaId copy) const;
};

}  // namespace kvtarn::meta
