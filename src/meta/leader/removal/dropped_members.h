// Tells the nodes of a run which members it has dropped, until each has confirmed that. They then erase those
// (node/replicas/member_eraser.h).
//
// None of this is in the log. A new leader looks through its index for such runs, and tells their nodes
// again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/leader/nodes/sessions.h"
#include "meta/leader/timers.h"

namespace kvtarn::meta {

class DroppedMembers {
 public:
  DroppedMembers(Leadership& leadership, Sessions& sessions) : leadership_(leadership), sessions_(sessions) {}

  // Any of the run's nodes may not know. They are told after a moment, in which the rest of it may go.
  void Add(const Key& run);
  // A node holds the replica, and knows of those members.
  void Hear(const Key& run, ReplicaId replica, MemberSet known);

  Instant Poll();

 private:
  void LookThroughSome();
  // Returns whether all of its nodes know.
  bool Tell(const Key& run);

  Leadership& leadership_;
  Sessions& sessions_;
  // With the replicas whose nodes have confirmed. Each has one timer.
  absl::flat_hash_map<Key, absl::InlinedVector<ReplicaId, 1>> runs_;
  Timers<Key> timers_;
  RecordTable::Position unseen_ = leadership_.index().records().end();  // Those before it were inherited.
  Instant next_look_{};
};

}  // namespace kvtarn::meta
