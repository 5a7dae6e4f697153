// Which node passes a hot prompt's bytes to which (docs/fan-out.md).
//
// A chunk in k pieces is spread over k trees, one for each *stripe*. Every node has an inner place in exactly
// one of them, where it feeds k others, and is a leaf in the rest. So it sends one piece k times for each k
// pieces that it receives, and no link has more to send than a lone reader's has to receive.
//
// The plan follows from the prompt's placement group and the nodes' names. So all of a prompt's chunks use
// the same trees, whichever servers lead them. Inner places are fixed beforehand, for a crowd as large as the
// pool, since a tree that was grown from the readers as they came could be full or shallow, but not both. A
// small crowd uses only a few branches.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "meta/leader/nodes/fleet.h"

namespace kvtarn::meta {

// The nodes that may relay, in the order in which they are given inner places.
struct Roster {
  Roster(std::vector<NodeId> in_order, Instant now) : nodes(std::move(in_order)), made_at(now) {
    for (uint32_t rank = 0; rank < nodes.size(); ++rank) ranks[nodes[rank]] = rank;
  }

  std::vector<NodeId> nodes;
  absl::flat_hash_map<NodeId, uint32_t> ranks;
  Instant made_at;
};

// One stripe's tree. Its places are numbered level by level, and the replica above them all has no number.
class TreePlan {
 public:
  using Place = std::optional<uint32_t>;

  TreePlan(const Roster& roster, uint32_t stripes, uint32_t stripe)
      : roster_(roster), stripes_(stripes), stripe_(stripe) {}

  NodeId NodeAt(uint32_t place) const { return roster_.nodes[place * stripes_ + stripe_]; }
  Place InnerPlaceOf(NodeId node) const {
    const auto found = roster_.ranks.find(node);
    return found != roster_.ranks.end() && found->second % stripes_ == stripe_
               ? Place(found->second / stripes_)
               : std::nullopt;
  }
  Place ParentOf(uint32_t place) const {
    return place < stripes_ ? std::nullopt : Place(place / stripes_ - 1);
  }

  // Leaves that come one after another share their parents. But a link has other work, so every parent gets
  // half of its leaves before any gets the rest. There is room for every other node to be one, and any more
  // are dealt out evenly, from the bottom.
  Place ParentOfLeaf(uint32_t leaf) const {
    const auto inner = static_cast<uint32_t>((roster_.nodes.size() + stripes_ - 1 - stripe_) / stripes_);
    const uint32_t room = (inner + 1) * stripes_ - inner;
    if (leaf >= room) return inner == 0 ? std::nullopt : Place(inner - 1 - (leaf - room) % inner);

    const uint32_t parents = room / stripes_;  // Of leaves alone. One more may have inner children too.
    if (leaf >= parents * stripes_) return ParentOf(inner);
    const uint32_t half = stripes_ / 2;
    const uint32_t nth = leaf < parents * half ? leaf / half : (leaf - parents * half) / (stripes_ - half);
    return ParentOf((inner + 1 - parents + nth) * stripes_);
  }

 private:
  const Roster& roster_;
  uint32_t stripes_;
  uint32_t stripe_;
};

}  // namespace kvtarn::meta
