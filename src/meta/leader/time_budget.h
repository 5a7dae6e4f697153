// Keeps a server's background work to a quarter of its time, whatever a step of that work turns out to cost.
//
// Logic reads no clock. But a server that asks to be polled again at once learns, from the time of that poll,
// how long the turn with the step took. It then rests for three times as long. A turn that also served many
// requests makes for a longer rest, so the busier the server, the less it does in the background.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace kvtarn::meta {

class TimeBudget {
 public:
  // Call it once in every turn. Returns when the next step may be taken.
  Instant NextStep(Instant now) {
    if (const std::optional<Instant> began = std::exchange(step_began_, std::nullopt))
      next_step_ = now + std::clamp<Duration>(3 * (now - *began), kShortestRest, kLongestRest);
    return next_step_;
  }

  // A step is taken in this turn. The caller must ask for another turn at once.
  void Step(Instant now) { step_began_ = now; }

 private:
  static constexpr Duration kShortestRest = 300us;
  // A turn may also have been long because the process was paused, and repairs must not starve.
  static constexpr Duration kLongestRest = 5ms;

  std::optional<Instant> step_began_;
  Instant next_step_{};
};

}  // namespace kvtarn::meta
