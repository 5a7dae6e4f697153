// Runs in which etcd is restored from backups, with and without `kvtarn recover`, while servers are stopped,
// paused or left running and nodes are away. Calls are made one at a time, so what each key must hold is
// known.
//
// The operator repeats the lost Removes before each release, unless the servers gave them back. Clears
// and quotas are repeated only once the backup's era is forgotten. The checks are `undone`, `outranked` and
// `alarm` (README.md).
#pragma once

#include "sim/run.h"

namespace kvtarn::sim {

RunResult RunRestored(uint64_t seed, const RunOptions& options);

}  // namespace kvtarn::sim
