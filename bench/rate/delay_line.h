// A longer round trip between a fleet's servers, on kernels that have no netem.
//
// The whole delay is put on one direction, whose packets pass through a process. Choose the direction of the
// requests and acknowledgements, and the payload stays in the kernel at full speed.
#pragma once

#include <memory>
#include <vector>

#include "bench/crew.h"
#include "bench/fleet.h"

namespace kvtarn::bench {

struct Way {
  int from = 0;
  int to = 0;
};

// The delay lasts as long as the crew.
absl::StatusOr<std::unique_ptr<Crew>> Delay(const Fleet& fleet, const std::vector<Way>& ways, Duration delay);

}  // namespace kvtarn::bench
