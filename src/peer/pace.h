// How transfers share a process's threads, and its link if that is capped.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace kvtarn {

// Holds one direction of a link to a rate. Thread-safe.
class Throttle {
 public:
  // Zero means no limit.
  explicit Throttle(uint64_t bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  uint64_t bytes_per_s() const { return bytes_per_s_; }
  // Books the link for `bytes`, behind all earlier bookings, and returns how long the caller must wait.
  Duration Book(Instant now, uint64_t bytes);

 private:
  const uint64_t bytes_per_s_;
  std::atomic<Instant> booked_until_{};
};

// Transfers take turns, and each of these gets four times as long a turn as the next. So restores go ahead of
// Puts, and both ahead of repair, yet nothing starves.
enum class Priority { kRestore, kPut, kBackground };

struct Pace {
  Priority priority = Priority::kRestore;
  Throttle* throttle = nullptr;

  bool throttled() const { return throttle != nullptr && throttle->bytes_per_s() > 0; }
  // How much one transfer moves before the others get a turn.
  uint64_t turn_bytes() const;
};

}  // namespace kvtarn
