// Changing a pool's quotas and greatest ages from outside it. These block.
#pragma once

#include <absl/status/status.h>

#include <string>

#include "net/identity.h"
#include "wire/actor.h"

namespace kvtarn::launch {

// Asks the servers in turn, until one has done it or refuses. A limit of zero removes the quota.
absl::Status SetQuota(const wire::ShardMap& map, const net::Identity& identity, const std::string& pattern,
                      uint64_t limit_bytes, Duration timeout);
// Likewise.
absl::Status SetMaxAge(const wire::ShardMap& map, const net::Identity& identity, const std::string& pattern,
                       Duration age, Duration timeout);

}  // namespace kvtarn::launch
