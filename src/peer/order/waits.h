// What a process's restores have lately got for their waiting (docs/transfers.md#behind-a-shared-uplink).
//
// The gauge gives the best rate of a link, which is right while that link is the bottleneck. Behind a full
// uplink the link is mostly idle, and only the waits tell. This is their mean pace, and it is known only
// while much of the recent time has gone in waiting for several peers that were late.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "base/time.h"

namespace kvtarn::order {

class Waits {
 public:
  // Whether or not they are then refused.
  void Wanted(Instant now, uint64_t bytes);
  void Pulled(Instant now, uint64_t peer, uint64_t bytes);
  // These are no longer awaited, and never came.
  void Dropped(uint64_t peer, uint64_t bytes);
  // `late_from` is when these were pulled, if they are late.
  void Arrived(Instant now, uint64_t peer, uint64_t bytes, std::optional<Instant> late_from);
  // Returns when to call again, so that a pause of this process can be told from a wait.
  Instant NoteRunning(Instant now);

  // In bytes a second. Zero unless it is known.
  double Pace(Instant now) const;
  // The bytes a second that have been wanted, over a longer time, but for so many of the latest.
  double Demand(Instant now, uint64_t except_bytes) const;

 private:
  struct Latecomer {
    uint64_t peer = 0;
    Instant at = Instant::min();
  };

  void Advance(Instant now);

  absl::flat_hash_map<uint64_t, uint64_t> owed_;  // By peer.
  std::array<Latecomer, 3> late_;                 // All different. So many are not slow by chance.
  Instant counted_at_;
  Instant running_at_;
  Instant resumed_at_;
  // These fade.
  double waited_seconds_ = 0;
  double bytes_ = 0;
  double wanted_bytes_ = 0;
};

}  // namespace kvtarn::order
