// The nodes that have failed a key's writers, for those who inherit its claim.
//
// Only the holder of a claim learns that a node is out of reach, and it gives the claim up to go round that
// node. Without this each heir would spend as long on the same node, and a storm might have no winner.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "meta/leader/timers.h"
#include "meta/leader/writes/waiters.h"

namespace kvtarn::meta {

class Warnings {
 public:
  // Adds to what is known of the key. The lists are as in Writer.
  void Add(Instant until, const Key& key, const std::vector<NodeId>& avoid_nodes,
           const std::vector<NodeId>& unreachable_nodes);
  // The writer as it would ask if it knew all that. Nothing if it does.
  std::optional<Writer> Warn(const Writer& writer) const;
  void Expire(Instant now);

 private:
  struct Warning {
    std::vector<NodeId> avoid_nodes;
    std::vector<NodeId> unreachable_nodes;
    Instant until;
  };

  absl::flat_hash_map<Key, Warning> warnings_;
  Timers<Key> expiries_;
};

}  // namespace kvtarn::meta
