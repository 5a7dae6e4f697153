// Carries out the leaders' Purges, a few replicas in each turn. One holds only while its session and its
// leader last (R11).
#pragma once

#include <absl/container/btree_map.h>

#include <tuple>

#include "node/sessions/sessions.h"

namespace kvtarn::node {

class Purger {
 public:
  Purger(ReplicaTable& table, Sessions& sessions, std::function<void(Replica&)> free)
      : table_(table), sessions_(sessions), free_(std::move(free)) {}

  void Hear(const Address& from, const wire::Purge& purge);
  // Returns when to call again.
  Instant Poll(Instant now);

 private:
  struct Walk {
    wire::Scope scope;
    absl::btree_map<std::tuple<NamespaceId, Generation, Epoch>, ObjectId> before_id;
    ReplicaTable::Position next{};
  };

  // Returns whether there is more to do.
  bool Step(ShardId shard, Walk& walk);

  ReplicaTable& table_;
  Sessions& sessions_;
  std::function<void(Replica&)> free_;
  absl::btree_map<ShardId, Walk> walks_;
  Instant next_step_{};
};

}  // namespace kvtarn::node
