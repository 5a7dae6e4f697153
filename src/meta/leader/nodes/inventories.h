// Opening sessions (R11): asking nodes what they hold, a few at a time, and adopting what the index lacks.
//
// Earlier versions forgot Removes, so a replica that one of them stored is *in doubt* if it may have missed
// one:
//   - Some noted how far they had forgotten, which is the shard's *horizon*, and noted on each drive and kept
//     memory the horizon that it had obeyed. On one that is short of the shard's, all that is older is in
//     doubt.
//   - The others noted nothing, and told only the nodes that were present. All that they stored is in doubt,
//     unless the shard has no horizon and the node reports in the first rebuild under this version.
// Such a replica is adopted if the index lists its object, since no Remove has taken that. Otherwise it is
// *withheld*: its node keeps it unlisted, until an operator releases the node (node/sessions/vetting.h).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <vector>

#include "meta/leader/nodes/rebuild.h"
#include "meta/leader/removal/bars.h"

namespace kvtarn::meta {

class Inventories {
 public:
  Inventories(Leadership& leadership, Sessions& sessions, Removals& removals, Bars& bars, Rebuild& rebuild);

  // Sees to it that a present node gets an open session.
  void Review(NodeId node);
  // The node says that it has no open session.
  void Unattached(NodeId node);

  void Receive(Slot from, const wire::Inventory& page);

  // Whether every node that is present has been attached.
  bool settled() const;

  Instant Poll();

 private:
  struct Taking {
    NodeId node;
    SessionId session;
    uint32_t page = 0;
    int asks = 0;  // For this page.
    Instant ask_at;
    bool awaits_pool = false;  // The last request was not sent, since the node had none.
    uint32_t withheld = 0;
    std::vector<Key> untold{};  // Runs that have lost members, of which the node is yet to hear.
  };

  bool IsAttached(NodeId node) const;
  std::optional<Slot> SlotOf(const Taking& taking) const;
  void Ask(Slot slot, Taking& taking);
  void TellAttached(Slot slot);
  bool Withholds(const wire::Inventory::Replica& offered);
  void Adopt(Slot slot, const wire::Inventory::Replica& offered);
  MemberSet Barred(const Object& object) const;
  bool Supersedes(const Object& offered, const Object& listed) const;
  std::optional<Record> MakeWayFor(const Object& object);

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  Bars& bars_;
  Rebuild& rebuild_;
  std::deque<NodeId> waiting_;
  std::vector<Taking> taking_;
  absl::flat_hash_set<NodeId> enlisted_;  // In either.
};

}  // namespace kvtarn::meta
