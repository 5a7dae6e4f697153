// From what the readers of a hot prompt saw to what is reported. docs/benchmarks.md defines each figure.
#pragma once

#include "bench/fanout/fanout.pb.h"
#include "bench/pool.h"
#include "bench/report.h"

namespace kvtarn::bench {

Report Summarize(const FanoutSamples& samples, uint64_t prompt_bytes);

// What the nodes have done since `before`. Call it as the last reader ends: it times the extra copies' going.
void AddPoolFigures(const Pool& pool, const launch::Survey& before, Report& report);

}  // namespace kvtarn::bench
