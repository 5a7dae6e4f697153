#include "node/ssd/write_pace.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::node {
namespace {

// The level moves this far in a claim term: down while the disk is busy, and otherwise up. From about one on
// everything is admitted, so the rest of the way shows that the disk can take it all.
constexpr double kStep = 0.5;
constexpr double kFirstLevel = 0.6;
constexpr double kCaughtUpLevel = 2.5;

}  // namespace

void WritePace::Excuse() {
  crowded_for_ = {};
  if (std::exchange(behind_, false))
    KVTARN_LOG(kInfo, "Puts wait for the SSD again, while it lags or takes repairs");
}

void WritePace::Tick(Instant now, bool crowded, bool busy) {
  const Duration passed = clock_.Step(now);
  since_write_ += passed;

  if (behind_) {
    const double step = kStep * ToSeconds(passed) / ToSeconds(timing_.claim_term);
    level_ = std::max(0.0, busy ? level_ - step : level_ + step);
    if (level_ < kCaughtUpLevel) return;
    KVTARN_REACHED("ssd_caught_up");
    KVTARN_LOG(kInfo, "SSD has caught up with the Puts");
    behind_ = false;
    return;
  }

  if (since_write_ > timing_.claim_term) return;
  crowded_for_ = crowded ? crowded_for_ + passed : std::max(Duration::zero(), crowded_for_ - passed / 2);
  if (crowded_for_ < timing_.claim_term) return;
  KVTARN_LOG(kWarn, "SSD cannot keep up with the Puts; some replicas will leave memory without being kept");
  behind_ = true;
  level_ = kFirstLevel;
  crowded_for_ = {};
}

}  // namespace kvtarn::node
