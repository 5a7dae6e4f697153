// The explicit recovery of a pool whose etcd has lost its quorum and been restored from one disk (R12).
#pragma once

#include <absl/status/statusor.h>

#include "meta/control/gateway.h"
#include "meta/control/record.h"

namespace kvtarn::meta {

// The `floor` of a recovery that is made now, by this machine's clock.
uint64_t RecoveryFloor();
// The rate of that clock. A record's version goes by it too, and by no faster one: release 0.2.0 recovers by
// this clock, and frees every object whose generation is beyond the result.
inline constexpr uint64_t kTicksPerSecond = 128;

// The record may be older than some that were used, so this one's epochs and version go beyond them. It has
// no servers, and every shard must be rebuilt.
//
// `floor` is a clock that runs faster than any shard's epoch, or zero if there is none. The new epochs are
// its reading and no more, so that the next recovery passes them, from whichever disk. Only a record that is
// ahead of the clock leaps instead.
PoolRecord Recovered(PoolRecord record, uint64_t floor);

// Whether a server that had `previous` can have come to `record` only by a recovery.
bool FollowsRecovery(const PoolRecord& record, const PoolRecord& previous);

enum class Servers { kKnownStopped, kMayBeRunning };

// Blocks. Every metadata server must have been stopped first, for that is what fences the shards (R10).
// Unless the caller knows that, they are asked for a sign of life, and it fails if one gives it. An etcd that
// holds no pool is left alone, and the result is then false.
absl::StatusOr<bool> RecoverPool(const EtcdAccess& etcd, Servers servers);

}  // namespace kvtarn::meta
