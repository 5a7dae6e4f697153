// A run in which nothing may be evicted (docs/pieces.md#what-may-cause-an-eviction).
//
// Two nodes, in different racks, could each hold all that is put, and their drives at worst lag. The others'
// drives fill, lag, fail or are missing, while nodes are drained, paused and lost, and Puts go on.
#pragma once

#include "sim/run.h"
#include "sim/world.h"

namespace kvtarn::sim {

// From now on, the run fails if a node proposes to drop a replica, and not to move it.
void ForbidEvictions(World& world);

RunResult RunWithAilingDrives(uint64_t seed, const RunOptions& options);

}  // namespace kvtarn::sim
