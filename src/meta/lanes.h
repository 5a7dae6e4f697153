// A server's lanes (lane.h): which has each shard, and so each item of a frame.
#pragma once

#include <deque>

#include "meta/lane.h"

namespace kvtarn::meta {

class Lanes {
 public:
  // Whoever lends `workers` also keeps each message until Work, as Actor::Backlog says. Without them,
  // messages are copied, and the lanes work one after another and speak through `outbox`.
  Lanes(ServerState& server, uint32_t count, Workers workers, Outbox& outbox);

  auto begin() { return lanes_.begin(); }
  auto end() { return lanes_.end(); }

  // The lane that leads the shard, if any does. Otherwise the one that turns its requests away.
  Lane& Of(ShardId shard) { return *by_shard_[Raw(shard)]; }
  // Gives a shard that none leads to the lane that has fewest.
  Lane& Assign(ShardId shard);

  // Gives each item of a client or a node to its lane. `node` is the one that the message names, if it is
  // known, and `beating` the one whose heartbeat the fleet has taken from it.
  void Deal(const Address& from, const wire::Message& message, std::optional<NodeId> node,
            std::optional<NodeId> beating);
  // About how long that has given the busiest lane to do.
  Duration Backlog() const;
  // Returns when every lane has done all that was due.
  void Work();

 private:
  void DealClientsItems(const Sender& sender);
  void DealNodesItems(const Sender& sender);

  const bool copies_messages_;
  const Workers workers_;
  std::deque<Lane> lanes_;
  std::vector<Stint*> stints_;  // The same.
  std::vector<Lane*> by_shard_;
  // What this turn's tasks point to.
  std::deque<Sender> senders_;
  std::deque<wire::Message> copies_;
};

}  // namespace kvtarn::meta
