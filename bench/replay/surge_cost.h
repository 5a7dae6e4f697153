// What a surge of load cost a replay.
#pragma once

#include "bench/replay/samples.h"
#include "bench/report.h"

namespace kvtarn::bench {

// Goodput is taken in the surge's second half, when the queues have filled; and early, from its start
// to a timeout before its end, when no call can owe its success to the load dropping. The pool has
// recovered once no restore waits over twice as long as the longest before the surge.
//
// Where there are links, the useful share is of their payload rate, in the same second half. Over all servers
// the two directions carry the same, so it is the busier direction's too.
Report SurgeCost(const Setup& setup, const Samples& all);

}  // namespace kvtarn::bench
