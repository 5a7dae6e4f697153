// From what a replay saw to what it reports. docs/benchmarks.md defines each figure.
#pragma once

#include "bench/replay/record.pb.h"
#include "bench/report.h"

namespace kvtarn::bench {

Report Summarize(const Record& record);

// The main figures of that report, in a few lines.
std::string Brief(const Report& report);

}  // namespace kvtarn::bench
