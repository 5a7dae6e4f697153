// How fast one direction of a link is: the best that it has lately done while it had work.
//
// The best, not the mean, since a slow peer or a wait for a turn makes a link look slower than it is, and
// hardly anything makes it look faster.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace kvtarn {

class LinkRate {
 public:
  // A measurement counts until newer ones have been made for between half of this time and all of it.
  static constexpr Duration kMemory = 10s;

  // A rate that is given stands until the first measurement.
  explicit LinkRate(uint64_t bytes_per_s) : best_(bytes_per_s) {}

  void WasBusy(Duration duration) { busy_ += duration; }

  void TurnEnded(Instant now, uint64_t bytes) {
    bytes_ += bytes;
    if (bytes == 0 || ++turns_ < kLeastTurns || busy_ < kLeastTime) return;
    if (now - period_began_ > kMemory / 2) {
      earlier_best_ = now - measured_at_ < kMemory / 2 ? best_ : 0;
      best_ = 0;
      period_began_ = now;
    }
    best_ = std::max(best_, static_cast<uint64_t>(static_cast<double>(bytes_) / ToSeconds(busy_)));
    measured_at_ = now;
    bytes_ = turns_ = 0;
    busy_ = {};
  }

  // Zero until known.
  uint64_t bytes_per_s() const { return std::max(best_, earlier_best_); }
  bool IsRecent(Instant now) const { return measured_at_ == Instant{} || measured_at_ > now - kMemory; }
  Instant measured_at() const { return measured_at_; }

 private:
  // Bytes count when their turn ends, and turns that share a link end in bunches. So a measurement has to
  // span more turns than can be open together, and more time than a socket's buffer holds.
  static constexpr uint64_t kLeastTurns = 16;
  static constexpr Duration kLeastTime = 40ms;

  uint64_t bytes_ = 0;
  uint64_t turns_ = 0;
  Duration busy_{};

  uint64_t best_;
  uint64_t earlier_best_ = 0;
  Instant period_began_{};
  Instant measured_at_{};
};

}  // namespace kvtarn
