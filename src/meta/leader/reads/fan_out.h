// Spreads the readers of an object that is wanted faster than its replicas can send it.
//
// The leader sees the demand in its lookups. While there is too much, it sends a reader through a node that
// has no copy, the reader's own if it has one, and orders that node to fetch one and pass it on as it comes.
// Each copy feeds two more, so they grow as a binary tree, and no link carries the object much over twice. An
// object in pieces has such a tree for each piece that is read.
//
// A prompt lies on few nodes, so a long one can swamp them with readers too few for any one of its chunks to
// notice. Demand is therefore counted for each placement group as well.
//
// The copies are not replicas. They are in no log, under no lease, and count for nothing but speed: a new
// leader knows none of them, and their nodes drop them when the reading stops.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "meta/leader/nodes/sessions.h"

namespace kvtarn::meta {

class FanOut {
 public:
  FanOut(Leadership& leadership, Sessions& sessions) : leadership_(leadership), sessions_(sessions) {}

  // Counts a reader that is about to read and, if need be, puts a better location first in its answer, which
  // already lists the replicas.
  void Direct(const Record& record, const wire::Lookup& request, wire::LookupAnswer& answer);

  // Forgets the copies that no reader has been sent to lately.
  Instant Poll();

 private:
  // Until when an object's replicas would be busy if they served all its readers by themselves.
  struct Demand {
    ObjectId object;
    Instant busy_until;
    ReplicaId last_choice;
    // How many readers have come, each while its group was still busy with the one before.
    uint32_t overlapping;
    Instant group_busy_until;
  };
  // A replica, or a copy.
  struct Source {
    Replica replica;
    SessionId session{};
    ReplicaId parent{};  // None for a replica.
    int children = 0;
    Instant used{};

    bool is_copy() const { return parent != ReplicaId{}; }
  };
  struct Tree {
    uint32_t piece = 0;
    std::vector<Source> sources;  // Each comes after its parent.
    uint64_t tenant = 0;          // Of its latest reader, who is charged for any copy that it causes.
    // A tree may have a source on every node, so these spare a lookup from going through them all. Reindex
    // makes the first two afresh.
    absl::flat_hash_map<NodeId, uint32_t> by_node;
    uint32_t first_with_room = 0;  // None before it can feed another copy.
    uint32_t next_to_compare = 0;
    uint64_t replicas_seen = 0;  // The sum of the ids of those that were reachable at the last Refresh.
  };
  struct HotObject {
    Demand demand;
    absl::InlinedVector<Tree, 1> trees;  // By piece.
  };

  // Returns whether the replicas are swamped.
  bool Count(Demand& demand, const Record& record);
  // Returns whether its placement group is, and by the object's own readers.
  bool CountInGroup(Demand& demand, const Record& record);
  void Alternate(Demand& demand, const Record& record, wire::LookupAnswer& answer) const;
  void Send(Tree& tree, const Object& object, std::optional<NodeId> local, wire::LookupAnswer& answer);
  void Refresh(Tree& tree, const Record& record) const;
  void Prune(Tree& tree, ReplicaId failed) const;
  void Reindex(Tree& tree) const;
  static void SkipFullSources(Tree& tree);
  bool IsUsable(const Source& source) const;
  // Whether the sources that this reader may be given, or have its copy fed by, are as the tree believes.
  bool IsFreshFor(Tree& tree, const Record& record, std::optional<NodeId> local) const;
  uint64_t SumOfReachable(const Record& record) const;

  // Each returns an index into the tree's sources.
  std::optional<size_t> SourceAt(Tree& tree, const Object& object, NodeId local);
  size_t SourceAnywhere(Tree& tree, const Object& object);
  size_t Grow(Tree& tree, const Object& object, NodeId target);
  size_t LeastBusy(const Tree& tree) const;

  bool QuotaAllowsCopy(const Object& object) const;
  bool CanCopyTo(NodeId node, const Object& object, uint64_t tenant) const;
  Node& NodeOf(const Source& source) const { return sessions_.NodeOf(source.replica.slot); }
  void Describe(const Source& source, wire::Location* out) const;

  Leadership& leadership_;
  Sessions& sessions_;
  // Objects without a tree share these. One keeps its place only while it is busy.
  std::array<Demand, 512> demands_{};
  absl::btree_map<ObjectId, HotObject> hot_;
  Instant next_sweep_{};
};

}  // namespace kvtarn::meta
