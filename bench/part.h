// The end of a benchmark that several machines may share.
#pragma once

#include <absl/status/statusor.h>

#include <span>

#include "bench/part.pb.h"

namespace kvtarn::bench {

// Fails unless these are the parts of one run, each once. Some may be lacking, since one machine in a
// thousand may well be lost; the report then says so.
absl::StatusOr<Part> MergeParts(std::span<const Part> parts);

struct Output {
  bool json = false;
  bool brief = false;    // A replay's main figures: alone, or on standard error beside JSON.
  std::string requests;  // A file for a replay's table of requests.
};

// Prints the report. The error says that the store broke a promise.
absl::Status Conclude(const Part& part, const Output& output);

}  // namespace kvtarn::bench
