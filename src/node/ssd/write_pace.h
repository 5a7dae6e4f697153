// What to do when replicas leave memory faster than the disk can take them.
//
// At first Puts wait, which loses nothing, and is all that a burst or a lone writer needs. But once a queue
// of writers has stood for a claim term, waiting only turns into refusals. The disk is then *behind*: it is
// given what it can do promptly, and the other demotions are skipped, until it has been taking all of them
// with time to spare.
#pragma once

#include "base/timing.h"
#include "node/ssd/awake_clock.h"

namespace kvtarn::node {

class WritePace {
 public:
  explicit WritePace(const Timing& timing) : timing_(timing) {}

  // A demotion has reached the disk. A disk that finishes none is not behind but stalled (disk_health.h).
  void Wrote() { since_write_ = {}; }
  // `crowded`: a queue of writers waits for demotions. `busy`: the disk has all that it can do promptly.
  void Tick(Instant now, bool crowded, bool busy);

  // The Puts are not what holds the disk up: it lags, or is busy with repairs. So they wait for it again.
  void Excuse();

  bool behind() const { return behind_; }
  // While behind: how generously to admit, as the level of a write budget.
  double level() const { return level_; }

 private:
  Timing timing_;
  AwakeClock clock_{timing_};
  Duration since_write_{};
  Duration crowded_for_{};
  bool behind_ = false;
  double level_ = 0;
};

}  // namespace kvtarn::node
