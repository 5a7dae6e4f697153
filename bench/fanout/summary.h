// From what the readers of a hot prompt saw to what is reported. docs/benchmarks.md defines each figure.
#pragma once

#include "bench/fanout/fanout.pb.h"
#include "bench/report.h"

namespace kvtarn::bench {

Report Summarize(const FanoutRecord& record);

}  // namespace kvtarn::bench
