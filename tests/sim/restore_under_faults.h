// A run with the usual workload and faults, in the midst of which etcd goes back to a backup. The pool
// remembers so few eras, Removes and removed quotas that a run can pass those bounds.
//
// Every check applies before the restore and after the release, when the faults begin again. The operator
// repeats nothing, so the calls since the backup count as never made.
#pragma once

#include "sim/run.h"

namespace kvtarn::sim {

RunResult RunRestoreUnderFaults(uint64_t seed, const RunOptions& options);

}  // namespace kvtarn::sim
