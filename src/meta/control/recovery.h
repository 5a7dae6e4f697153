// The explicit recovery of a pool whose etcd has lost its quorum and been restored from one disk (R12).
#pragma once

#include <absl/status/statusor.h>

#include "meta/control/gateway.h"
#include "meta/control/record.h"

namespace kvtarn::meta {

// The record may be older than some that were used. So this one begins an era, and holds every object from
// before it (witnesses.h). It has no servers, and every shard must be rebuilt.
PoolRecord Recovered(const PoolRecord& restored, uint64_t random);

// Whether a server that had `previous` can have come to `record` only by a recovery.
bool FollowsRecovery(const PoolRecord& record, const PoolRecord& previous);

enum class Servers { kKnownStopped, kMayBeRunning };

// Blocks. Every metadata server must have been stopped first, for that is what fences the shards (R10).
// Unless the caller knows that, they are asked for a sign of life, and it fails if one gives it. An etcd that
// holds no pool is given the one in `notebook`, if there is one. Otherwise it is left alone, and no record
// is returned.
absl::StatusOr<std::optional<PoolRecord>> RecoverPool(
    const EtcdAccess& etcd, Servers servers, const std::optional<PoolRecord>& notebook = std::nullopt);

}  // namespace kvtarn::meta
