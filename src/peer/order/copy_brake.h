// How a node's repairs and drains give way to restores that are on other servers' links
// (docs/transfers.md#behind-a-shared-uplink).
//
// All that the node can see of those is the queue that its pings meet. While there is one, and the pool is
// serving restores, it rests between ranges. The rest doubles with each such ping, and shrinks with any
// other.
#pragma once

#include <algorithm>

#include "base/probe.h"
#include "base/time.h"

namespace kvtarn::order {

class CopyBrake {
 public:
  void NoteRestore(Instant now) { restores_until_ = now + kRestoresLast; }

  void NoteQueue(Instant now, Duration queue) {
    const bool congested =
        queue > kForeignQueue && now < restores_until_ && !KVTARN_MUTANT("copies_never_rest");
    stretch_ = std::clamp(stretch_ * (congested ? 2 : 0.8), 1.0, kMostStretch);
  }

  // The link needs `time` for what a copy has been granted.
  void NoteGrant(Instant now, Duration time) {
    if (now >= restores_until_) stretch_ = 1;
    if (stretch_ == 1) return;
    const auto stretched = std::chrono::duration_cast<Duration>(time * stretch_);
    rests_until_ = std::min(std::max(rests_until_, now) + stretched, now + kLongestRest);
  }

  Instant rests_until() const { return rests_until_; }

 private:
  // Twice what the pool keeps on a full link of its own.
  static constexpr Duration kForeignQueue = 10ms;
  // Copies keep one part in so many of their link, however long the congestion lasts.
  static constexpr double kMostStretch = 64;
  static constexpr Duration kRestoresLast = 5s;
  static constexpr Duration kLongestRest = 1s;

  double stretch_ = 1;
  Instant restores_until_ = Instant::min();
  Instant rests_until_ = Instant::min();
};

}  // namespace kvtarn::order
