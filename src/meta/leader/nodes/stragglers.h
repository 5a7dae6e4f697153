// Finds the nodes that are alive but far slower than the rest, as when a link has come up at a tenth of its
// speed, and marks them as `slow`. They are then read last and given nothing new (journal/slow-nodes.md).
//
// Such a node's heartbeats are punctual, so it takes two witnesses. Clients report the transfers that lag,
// but so they do at a node that is merely popular. So the node's own figures must agree, in one of two ways.
// Its full link carries far less than the usual one. Or its link is so swamped that it can measure nothing:
// it sends little, even small packets are late, and several other machines name it.
//
// Behind a full uplink both witnesses agree, and of many nodes. To avoid a few of those would gain nothing,
// and copy their pieces over that uplink. So while more nodes of a rack or of the pool are named than could
// be marked, all of its nodes are `congested`, and none is slow.
//
// A machine whose own link is slow names every node, and slows their figures too. So its word is divided
// among the nodes that it names. A mark lapses, since a node that is avoided makes no news.
#pragma once

#include <absl/container/btree_map.h>

#include "meta/leader/nodes/fleet.h"

namespace kvtarn::meta {

class Stragglers {
 public:
  explicit Stragglers(Fleet& fleet) : fleet_(fleet) {}

  // A transfer at the node with this address has lagged. `host` is the Message.sender_host.
  void Hear(const std::string& address, const Address& client, uint64_t host);
  // With each of the fleet's ticks.
  void Tick(Instant now);

 private:
  struct Record {
    double reports = 0;     // Older ones count for less.
    uint32_t machines = 0;  // Other than its own, that have lately named it.
    Duration term{};        // Of its latest mark.
    Instant marked_until = Instant::min();
    Instant congested_until = Instant::min();
  };

  // A machine, whose clients share a link. On the named node's own machine it is one client.
  using Accuser = std::pair<uint64_t, Address>;
  // The nodes that it has lately named, and at which tick. That is kNever until the tick has come.
  using Named = absl::btree_map<NodeId, Instant>;

  void CountReports(Instant now);
  void FindCongestion(Instant now);
  bool Lags(NodeId id) const;
  void Mark(Instant now, NodeId id);
  void Unmark(NodeId id);

  Fleet& fleet_;
  std::vector<Record> records_;  // By node.
  std::vector<NodeId> marked_;
  absl::btree_map<Accuser, Named> accusers_;
  Instant last_tick_{};
};

}  // namespace kvtarn::meta
