// Counts the records under lease without visiting them, by how many leases end in each tick to come.
#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace kvtarn::meta {

class LeaseCensus {
 public:
  void Add(Instant deadline) {
    const int64_t tick = TickOf(deadline);
    Bin& bin = BinOf(tick);
    if (tick > bin.tick) bin = {tick, 0};
    if (tick == bin.tick) ++bin.leases;
  }

  void Remove(Instant deadline) {
    const int64_t tick = TickOf(deadline);
    Bin& bin = BinOf(tick);
    if (tick == bin.tick) --bin.leases;
  }

  // Leaves out those that end within this tick.
  uint64_t LiveAt(Instant now) const {
    uint64_t live = 0;
    for (const Bin& bin : bins_) live += bin.tick > TickOf(now) ? bin.leases : 0;
    return live;
  }

 private:
  struct Bin {
    int64_t tick = 0;
    uint32_t leases = 0;
  };

  static int64_t TickOf(Instant instant) { return instant.time_since_epoch() / 64ms; }
  Bin& BinOf(int64_t tick) { return bins_[static_cast<uint64_t>(tick) % bins_.size()]; }

  std::array<Bin, 256> bins_;  // Spans more than the longest lease.
};

}  // namespace kvtarn::meta
