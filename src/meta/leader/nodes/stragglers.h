// Finds the nodes that are alive but far slower than the rest, as when a link has come up at a tenth of its
// speed, and marks them as `slow`. They are then read last and given nothing new (journal/slow-nodes.md).
//
// Such a node's heartbeats are punctual, so only clients can tell. They report the transfers that lag. A
// burst makes them lag everywhere, so a node is marked only if it is named far more often than the others. A
// mark lapses, since a node that is avoided makes no news.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "meta/leader/nodes/fleet.h"

namespace kvtarn::meta {

class Stragglers {
 public:
  explicit Stragglers(Fleet& fleet) : fleet_(fleet) {}

  // A transfer at the node with this address has lagged. A client counts once between two ticks.
  void Hear(const std::string& address, const Address& client);
  // With each of the fleet's ticks.
  void Tick(Instant now);

 private:
  struct Record {
    double reports = 0;  // Older ones count for less.
    Duration term{};     // Of its latest mark.
    Instant marked_until = Instant::min();
  };

  // Of the nodes that are present.
  struct Totals {
    double reports = 0;
    double capacity_bytes = 0;
  };

  Totals CountReports(Instant now);
  void Mark(Instant now, NodeId id);
  void Unmark(NodeId id);

  Fleet& fleet_;
  std::vector<Record> records_;  // By node.
  std::vector<NodeId> marked_;
  absl::flat_hash_map<std::string, absl::flat_hash_set<Address>> news_;  // Since the last tick.
  Instant last_tick_{};
};

}  // namespace kvtarn::meta
