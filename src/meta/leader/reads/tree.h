// The fan-out copies of one piece, and which feeds which (docs/fan-out.md).
//
// A copy's parent is older than it, is named along with its node, and never changes. So no line has a loop.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "meta/leader/nodes/fleet.h"

namespace kvtarn::meta {

// A node that has a copy. None stands for the replicas.
using Relay = std::optional<NodeId>;

struct Member {
  // Whether later readers may be sent to it.
  bool IsOffered(Instant now) const { return now < offered_until; }
  // Whether a reader on its server is thought to be still waiting for it.
  bool IsFilling(Instant now) const { return now < filling_until; }

  ReplicaId copy;
  Relay parent;
  ReplicaId parents_copy;
  bool fixed;  // Its parent is the fixed trees' choice, and is kept for as long as it is.
  Instant used;
  Instant kept_until = {};
  Instant offered_until = {};
  Instant filling_until = {};
  Instant ready_at = {};   // When its bytes should come, by the backlogs of the time when it was planned.
  Instant plan_ends = {};  // The latest that its own server was given.
  bool listed = false;     // This belongs to Tree.
};

class Tree {
 public:
  Member* Find(NodeId node);
  void Add(NodeId node, ReplicaId copy, Relay parent, bool fixed, Instant now);
  // The next in a member's line. A reader's copy that should be whole ends its line: if it has gone, its node
  // turns to the replicas. So a prompt that is always popular keeps no more than its latest readers.
  Relay Above(const Member& member, Instant now) const;

  // Notes that the member's own server is reading it.
  void Offer(NodeId node, Instant until);
  // All that were offered at the last sweep or since, in the order in which they came.
  std::span<const NodeId> offered() const { return offered_; }
  // How many of those were whole by then.
  size_t whole() const { return whole_; }

  // A leaf's place in the fixed trees is given again once its reader should have finished, so that a prompt
  // which is always popular keeps to as many branches as it needs.
  uint32_t TakeLeaf(Instant now, Instant until);

  // Forgets the members that are no longer kept. Returns when any was last used.
  Instant Sweep(Instant now);

 private:
  absl::flat_hash_map<NodeId, Member> members_;
  std::vector<NodeId> offered_;
  size_t whole_ = 0;
  uint32_t leaves_ = 0;
  std::deque<std::pair<Instant, uint32_t>> leaves_taken_;  // Until when. The earliest first.
};

}  // namespace kvtarn::meta
