// Whether a caller that belongs to no pool yet may take the one that has answered it.
#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"
#include "wire/common.pb.h"

namespace kvtarn {

inline bool ListsAll(const std::vector<std::string>& seeds, const wire::ShardMap& map) {
  return std::ranges::all_of(seeds, [&](const std::string& seed) {
    return std::ranges::count(map.servers(), seed, &wire::ShardMap::Server::address) > 0;
  });
}

// If two pools lay claim to the sender's address, its own must have nodes, and all of the caller's addresses.
inline bool IsMeantBy(const std::vector<std::string>& seeds, const wire::ShardMap& map) {
  if (map.rival() == wire::ShardMap::NO_RIVAL) return true;
  return ListsAll(seeds, map) && (map.has_nodes() || map.rival() == wire::ShardMap::TOO_SOON_TO_TELL);
}

// A sound pool may have a dead neighbour's address, and be new, or its caller have a stale one. So one of
// those two signs will do, once the caller's addresses have long led to no other pool.
class PoolChoice {
 public:
  static constexpr Duration kPatience = 2s;

  bool Takes(Instant now, std::vector<std::string> seeds, const std::string& from,
             const wire::ShardMap& map) {
    if (IsMeantBy(seeds, map)) return true;
    if (map.shards().empty()) return false;
    if (std::exchange(last_pool_, map.pool()) != map.pool()) {
      alone_since_ = now;
      answered_at_.clear();
    }
    // An address at which the pool has answered is its own, however it is spelt.
    answered_at_.insert(from);
    if (map.has_nodes()) std::erase_if(seeds, [&](const auto& seed) { return answered_at_.contains(seed); });
    return IsMeantBy(seeds, map) ||
           ((map.has_nodes() || ListsAll(seeds, map)) && now >= alone_since_ + kPatience);
  }

 private:
  uint64_t last_pool_ = 0;
  Instant alone_since_;
  std::set<std::string> answered_at_;
};

}  // namespace kvtarn
