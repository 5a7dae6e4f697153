// How much of each node the replicas and tickets under one quota take, in the shards that this server leads.
// Each shard's are also kept apart, so that they can be dropped together when it gets another leader.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/object.h"

namespace kvtarn::meta {

class Spread {
 public:
  uint64_t bytes() const { return granules_ * GranuleBytes(); }
  uint64_t BytesOn(const std::string& node) const {
    const auto found = by_node_.find(DigestOf(node));
    return found == by_node_.end() ? 0 : found->second * GranuleBytes();
  }

  // Adds one of the object's replicas, or takes it off if `sign` is negative. No count goes below zero, since
  // a ticket may be older than the quota.
  void Count(ShardId shard, const std::string& node, const Object& object, int sign) {
    const auto granules = static_cast<uint32_t>(ReplicaSpace(object.piece_bytes()) / GranuleBytes());
    const uint32_t digest = DigestOf(node);
    Granules& of_shard = by_shard_[shard];
    if (sign < 0) {
      granules_ -= Take(by_node_, digest, Take(of_shard, digest, granules));
      return;
    }
    of_shard[digest] += granules;
    by_node_[digest] += granules;
    granules_ += granules;
  }

  void EraseShard(ShardId shard) {
    const auto erased = by_shard_.extract(shard);
    if (!erased) return;
    for (const auto& [digest, granules] : erased.mapped()) granules_ -= Take(by_node_, digest, granules);
  }

 private:
  // By a digest of the node's name, which a session keeps even when its node has been forgotten. Two nodes
  // that share one seem fuller than they are, which only steers Puts elsewhere. None is zero.
  using Granules = absl::flat_hash_map<uint32_t, uint32_t>;

  static uint32_t DigestOf(const std::string& node) {
    return static_cast<uint32_t>(std::hash<std::string>()(node));
  }
  // Returns how many there were to take.
  static uint32_t Take(Granules& from, uint32_t digest, uint32_t most) {
    uint32_t& held = from[digest];
    const uint32_t taken = std::min(held, most);
    if ((held -= taken) == 0) from.erase(digest);
    return taken;
  }

  absl::btree_map<ShardId, Granules> by_shard_;
  Granules by_node_;
  uint64_t granules_ = 0;
};

}  // namespace kvtarn::meta
