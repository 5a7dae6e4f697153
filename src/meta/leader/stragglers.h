// Finds the nodes that are alive but far slower than the rest, as when a link has come up at a tenth of its
// speed, and marks them as `slow`. They are then read last and given nothing new (journal/slow-nodes.md).
//
// Such a node's heartbeats are punctual, so only its readers can tell. They report the reads that lag. A
// burst makes reads lag everywhere, and one reader may have a bad path of its own, so a node is marked only
// if several readers name it far more often than the others. A mark lapses, since few reads means no news.
#pragma once

#include <absl/container/btree_map.h>

#include "meta/leader/fleet.h"

namespace kvtarn::meta {

class Stragglers {
 public:
  explicit Stragglers(Fleet& fleet) : fleet_(fleet) {}

  void Hear(NodeId node, const Address& reader);
  // With each of the fleet's ticks.
  void Tick(Instant now);

 private:
  struct Suspect {
    double reports = 0;  // Older ones count for less.
    Address last_reader;
    Duration term{};  // Of its latest mark.
    Instant marked_until = Instant::min();
  };

  void Mark(Instant now, NodeId node, Suspect& suspect);

  Fleet& fleet_;
  absl::btree_map<NodeId, Suspect> suspects_;
  uint32_t marked_ = 0;
  Instant last_tick_{};
};

}  // namespace kvtarn::meta
