// Time as the logic sees it: always an argument, never read from a clock. Shells read net/clock.h.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace kvtarn {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of one process's monotonic clock. It means nothing to another process (R5).
using Instant = std::chrono::steady_clock::time_point;

inline constexpr Instant kNever = Instant::max();

// Durations cross the network as microseconds.
inline uint64_t ToMicros(Duration duration) {
  return static_cast<uint64_t>(
      std::chrono::ceil<std::chrono::microseconds>(std::max(duration, Duration::zero())).count());
}

// Caps what a peer sent at ten years, so that no sum overflows.
inline Duration FromMicros(uint64_t micros) {
  constexpr uint64_t kCap = uint64_t{10} * 365 * 24 * 3600 * 1'000'000;
  return std::chrono::microseconds(std::min(micros, kCap));
}

inline double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace kvtarn
