// The floor: how long one plain TCP stream takes to copy some bytes, from memory to memory.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <vector>

namespace kvtarn::bench {

struct Floor {
  std::vector<double> copies_ms;  // The floor is their median.
  std::string congestion_control;
};

// Copies from the ServeFloor at `source`, or over loopback if that is empty.
absl::StatusOr<Floor> MeasureFloor(uint64_t size_bytes, const std::string& source);

// Sends whoever connects as many bytes as they ask for. Returns only if it cannot listen.
absl::Status ServeFloor(const std::string& address);

}  // namespace kvtarn::bench
