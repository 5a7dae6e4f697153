// Choosing nodes for new replicas.
//
// Nodes take turns, so that each gets bytes in proportion to its capacity, corrected by how long its replicas
// last beside the others'. Turns, unlike dice, stripe each prompt evenly and keep every node's replicas the
// same age; a prefix lasts only as long as it does on the node that evicts soonest.
// The correction is bounded, so an empty node fills at a few times its share and is not flooded, and all the
// leaders, which act on the same stale figures, do not herd.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "base/random.h"
#include "meta/leader/fleet.h"

namespace kvtarn::meta {

class Placement {
 public:
  Placement(const Fleet& fleet, Random& random) : fleet_(fleet), random_(random) {}

  // A node that can take the object and that `suits` accepts, other than its `holders` and, if there is one,
  // in a rack that none of them is in. A slow node is the last resort.
  std::optional<NodeId> Choose(uint32_t size_bytes, std::span<const NodeId> holders,
                               absl::FunctionRef<bool(NodeId)> suits);

 private:
  struct Share {
    double weight = 0;
    double due = 0;  // When its next turn is, in bytes for each unit of weight.
  };

  void Reweigh();
  std::optional<NodeId> NextInTurn(uint32_t size_bytes, absl::FunctionRef<bool(NodeId)> accepts);

  const Fleet& fleet_;
  Random& random_;
  uint64_t weighed_version_ = 0;
  std::vector<Share> shares_;  // By node.
  absl::btree_set<std::pair<double, NodeId>> turns_;
  double latest_turn_ = 0;
  bool several_racks_ = false;
};

}  // namespace kvtarn::meta
