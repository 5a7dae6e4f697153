// Making a Remove final. The index cannot tell who holds a copy of a key: a FREE may have been lost, and a
// copy may be durable before it is published. An inventory would bring any of them back. So every node that
// is present is asked to withdraw the key, and the Remove is confirmed when they all have. That outlasts
// a rebuild. The nodes that are not present are bound by the shard's bars (bars.h), so the Remove also waits
// for its bar to be in the archive. It does without that only while etcd is out of reach and no node has
// missed it.
//
// That is a message to each node and an answer from each, so Removes share them. All those that are waiting
// make one batch, and those that come while it is out wait for the next. However many clients remove keys,
// a shard has one batch out at a time, and sends it as background work, a few nodes at each step.
// A batch also carries the oldest bars, if they are due to be forgotten.
//
// None of this is logged. The client repeats its Remove to the next leader, which starts again.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "meta/leader/nodes/sessions.h"
#include "meta/leader/removal/bars.h"

namespace kvtarn::meta {

class Withdrawals {
 public:
  Withdrawals(Leadership& leadership, Sessions& sessions, Bars& bars)
      : leadership_(leadership), sessions_(sessions), bars_(bars) {}

  // Whether Await may be called.
  bool HasRoomFor(const Key& key, Birth cutoff) const;
  // The index must hold no object of the key from before `cutoff`, and bar any from being adopted. `remover`
  // gets Done, if it goes on asking.
  void Await(const Key& key, Birth cutoff, const Caller& remover);
  void Withdrawn(Slot from, const wire::Withdrawal& answer);

  // From when there are nodes to ask.
  Instant due() const { return awaited_.empty() || saving() ? kNever : batch_ ? batch_->ask_at : kLongAgo; }
  // Once that is due, call this for each node of the fleet in turn, starting anywhere. It sends the node the
  // batch if it owes an answer, and returns how many keys that was.
  size_t Ask(NodeId node);

  // Confirms a batch that every node has answered, and gives up the Removes whose clients have.
  Instant Poll();

 private:
  using Name = std::pair<Key, Birth>;
  struct Awaited {
    Caller remover;
    Instant give_up_at;
    bool in_batch = false;
    bool unfinished = false;  // At some node, whose drive is in trouble. Its client will ask again.
  };
  struct Batch {
    uint64_t id;
    Birth last_bar;                // When it began.
    std::optional<Birth> horizon;  // To which it brings the nodes.
    bool complete = false;         // It now waits for the archive.
    std::vector<Name> names;
    uint32_t earlier_removes = 0;  // The last so many names are of bars that are to be forgotten.
    std::vector<bool> answered;    // By node.
    uint32_t laggard = 0;          // Where the search for a node that owes its answer goes on.
    uint32_t visited = 0;          // Nodes, since it last rested.
    Instant ask_at = kLongAgo;
  };

  void BeginBatch();
  bool Owes(NodeId node) const;
  bool IsComplete();
  bool saving() const { return batch_ && batch_->complete; }
  bool Answered(uint32_t node) const { return node < batch_->answered.size() && batch_->answered[node]; }
  bool AllAwaitedAnswered() const;
  bool NobodyMissedIt() const;
  void GiveUpAbandoned();

  Leadership& leadership_;
  Sessions& sessions_;
  Bars& bars_;
  absl::btree_map<Name, Awaited> awaited_;
  std::optional<Batch> batch_;     // While there is one, some Remove is in it.
  Instant next_give_up_ = kNever;  // No later than any of theirs.
};

}  // namespace kvtarn::meta
