// The explicit recovery of a pool whose etcd has lost its quorum and been restored from one disk (R12).
#pragma once

#include <absl/status/statusor.h>

#include "meta/control/gateway.h"
#include "meta/control/record.h"

namespace kvtarn::meta {

// The record may be older than some that were used, so this one's epochs and version leap beyond them. It has
// no servers, and every shard must be rebuilt. `floor` is a number that grows from one recovery to the next,
// which keeps two recoveries from the same disk apart.
PoolRecord Recovered(PoolRecord record, uint64_t floor);

// Blocks. Every metadata server must have been stopped first, for that is what fences the shards (R10). An
// etcd that holds no pool is left alone, and the result is then false.
absl::StatusOr<bool> RecoverPool(const EtcdAccess& etcd);

}  // namespace kvtarn::meta
