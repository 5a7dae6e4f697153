// The end of a benchmark that several machines may share.
#pragma once

#include <absl/status/statusor.h>

#include <span>

#include "bench/part.pb.h"

namespace kvtarn::bench {

// Fails unless these are all the parts of one run, each once.
absl::StatusOr<Part> MergeParts(std::span<const Part> parts);

// Prints the report. The error says that the store broke a promise.
absl::Status Conclude(const Part& part, bool as_json);

}  // namespace kvtarn::bench
