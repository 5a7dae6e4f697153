// From what a replay saw to what it reports. docs/benchmarks.md defines each figure.
#pragma once

#include <absl/status/statusor.h>

#include <span>

#include "bench/replay/record.pb.h"
#include "bench/report.h"

namespace kvtarn::bench {

void Merge(const Record& from, Record& into);

// Fails unless these are all the parts of one run, each once.
absl::StatusOr<Record> MergeParts(std::span<const Record> parts);

Report Summarize(const Record& record);

}  // namespace kvtarn::bench
