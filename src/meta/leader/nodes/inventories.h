// Opening sessions (R11): asking nodes what they hold, a few at a time, and adopting what the index lacks.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <vector>

#include "meta/leader/nodes/rebuild.h"
#include "meta/leader/removal/bars.h"
#include "meta/leader/writes/claims.h"

namespace kvtarn::meta {

class Inventories {
 public:
  Inventories(Leadership& leadership, Sessions& sessions, Removals& removals, Claims& claims,
              const Bars& bars, Rebuild& rebuild);

  // Sees to it that a present node gets an open session.
  void Review(NodeId node);
  // The node says that it has no open session.
  void Unattached(NodeId node);

  void Receive(Slot from, const wire::Inventory& page);

  // Whether every node that is present has been attached.
  bool settled() const { return waiting_.empty() && taking_.empty(); }

  Instant Poll();

 private:
  struct Taking {
    NodeId node;
    SessionId session;
    uint32_t page = 0;
    int asks = 0;  // For this page.
    Instant ask_at;
    bool refused_undated = false;
  };

  bool IsAttached(NodeId node) const;
  std::optional<Slot> SlotOf(const Taking& taking) const;
  void Ask(Slot slot, Taking& taking);
  void Adopt(Slot slot, const wire::Inventory::Replica& offered);

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  Claims& claims_;
  const Bars& bars_;
  Rebuild& rebuild_;
  std::deque<NodeId> waiting_;
  std::vector<Taking> taking_;
  absl::flat_hash_set<NodeId> enlisted_;  // In either.
};

}  // namespace kvtarn::meta
