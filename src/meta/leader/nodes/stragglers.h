// Finds the nodes that are alive but far slower than the rest, as when a link has come up at a tenth of its
// speed, and marks them as `slow`. They are then read last and given nothing new (journal/slow-nodes.md).
//
// Such a node's heartbeats are punctual, so it takes two witnesses. Clients report the transfers that lag,
// but so they do at a node that is merely popular. A node reports how fast it can send, but that is also low
// while its only reader is slow. So a node is marked if it is named, and its own figure is far below the
// usual one. Neither depends on the size of the pool. A mark lapses, since a node that is avoided makes no
// news.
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

  void CountReports(Instant now);
  void Mark(Instant now, NodeId id);
  void Unmark(NodeId id);

  Fleet& fleet_;
  std::vector<Record> records_;  // By node.
  std::vector<NodeId> marked_;
  absl::flat_hash_map<std::string, absl::flat_hash_set<Address>> news_;  // Since the last tick.
  Instant last_tick_{};
};

}  // namespace kvtarn::meta
