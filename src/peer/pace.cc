#include "peer/pace.h"

namespace kvtarn {
namespace {

constexpr uint64_t kLongestTurnBytes = 2 << 20;
// On a capped link turns are short, so that each of hundreds of transfers is seen to advance.
constexpr uint64_t kThrottledTurnsPerSecond = 500;
constexpr uint64_t kShortestTurnBytes = 32 << 10;
// An idle link saves up this much, which makes up for timers that fire late.
constexpr Duration kBurst = 10ms;

}  // namespace

Duration Throttle::Book(Instant now, uint64_t bytes) {
  const Duration cost(bytes * 1'000'000'000 / bytes_per_s_);
  Instant before = booked_until_.load(std::memory_order_relaxed);
  Instant after;
  do {
    after = std::max(before, now - kBurst) + cost;
  } while (!booked_until_.compare_exchange_weak(before, after, std::memory_order_relaxed));
  return after - now;
}

uint64_t Pace::turn_bytes() const {
  const uint64_t longest = throttled() ? std::clamp(throttle->bytes_per_s() / kThrottledTurnsPerSecond,
                                                    kShortestTurnBytes, kLongestTurnBytes)
                                       : kLongestTurnBytes;
  return longest >> (2 * static_cast<int>(priority));
}

}  // namespace kvtarn
