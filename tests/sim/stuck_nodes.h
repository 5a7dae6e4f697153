// A run in which nodes are heard but move no payload, or move it slowly: alone, in pairs, or behind one
// switch. Meanwhile another node dies, is drained, or has a drive that takes no writes. The pool has room
// throughout.
#pragma once

#include "sim/run.h"

namespace kvtarn::sim {

RunResult RunWithStuckNodes(uint64_t seed, const RunOptions& options);

}  // namespace kvtarn::sim
