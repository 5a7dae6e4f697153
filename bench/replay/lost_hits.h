// Why a replay hit less than the ideal LRU.
#pragma once

#include "bench/replay/samples.h"
#include "bench/report.h"

namespace kvtarn::bench {

// Shares of the bytes that `measured` asked for, which add up to the ideal hit rate less the real one. All
// that a restore lacked is put down to what had become of the first chunk that it lacked:
//
//   evicted        It had been stored or restored.
//   being_written  A publish of it was under way.
//   refused        Its publish had ended, and not stored it.
//   not_computed   An earlier request was still restoring or computing. The ideal takes no time to restore.
//   failed         The restore stopped for another reason than a miss.
//   beyond_ideal   Negative: hits that the ideal would not have had.
Report LostHits(const Samples& all, const Samples& measured);

}  // namespace kvtarn::bench
