// Whether a caller that belongs to no pool yet may take the one that has answered it.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "wire/common.pb.h"

namespace kvtarn {

// If two pools may lay claim to the sender's address, the caller's other addresses must be this pool's too.
inline bool IsMeantBy(const std::vector<std::string>& seeds, const wire::ShardMap& map) {
  return map.rival() == wire::ShardMap::NO_RIVAL || std::ranges::all_of(seeds, [&](const std::string& seed) {
           return std::ranges::count(map.servers(), seed, &wire::ShardMap::Server::address) > 0;
         });
}

}  // namespace kvtarn
