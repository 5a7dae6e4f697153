#include "peer/order/waits.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/probe.h"

namespace kvtarn::order {
namespace {

constexpr Duration kMemory = 3s;
// The share of that which must have gone in waiting.
constexpr double kLeastWaiting = 0.2;
// If nothing comes for longer, it is the peers that stand still, and not the network.
constexpr Duration kLongestGap = 250ms;
// A process that waits looks at its clock twice in this time. If it finds that more has passed, it was
// paused.
constexpr Duration kShortestPause = 80ms;

// A few restores that come together are no overload.
constexpr Duration kMemoryOfDemand = 2 * kMemory;

double Kept(Duration passed, Duration memory = kMemory) {
  return std::exp(-ToSeconds(passed) / ToSeconds(memory));
}

}  // namespace

Instant Waits::NoteRunning(Instant now) {
  const Duration shortest = KVTARN_MUTANT("short_pause_counts_as_waiting") ? kLongestGap : kShortestPause;
  const Duration away = now - std::exchange(running_at_, now);
  if (away > shortest && !owed_.empty() && !KVTARN_MUTANT("pause_counts_as_waiting")) {
    resumed_at_ = now;
    // Each long pause ends in a burst, in which some peer may be late. Those must not add up.
    if (away > kLongestGap) late_ = {};
  }
  return owed_.empty() ? kNever : now + kShortestPause / 2;
}

// A wait for one peer alone says nothing of the network.
void Waits::Advance(Instant now) {
  NoteRunning(now);
  const Duration passed = now - std::exchange(counted_at_, now);
  if (passed <= 0s) return;
  const double kept = Kept(passed);
  waited_seconds_ *= kept;
  bytes_ *= kept;
  wanted_bytes_ *= Kept(passed, kMemoryOfDemand);
  if (owed_.size() > 1 && resumed_at_ < now) waited_seconds_ += ToSeconds(std::min(passed, kLongestGap));
}

void Waits::Wanted(Instant now, uint64_t bytes) {
  Advance(now);
  wanted_bytes_ += static_cast<double>(bytes);
}

double Waits::Demand(Instant now, uint64_t except_bytes) const {
  const double bytes = wanted_bytes_ * Kept(now - counted_at_, kMemoryOfDemand);
  return (bytes - static_cast<double>(except_bytes)) / ToSeconds(kMemoryOfDemand);
}

void Waits::Pulled(Instant now, uint64_t peer, uint64_t bytes) {
  Advance(now);
  owed_[peer] += bytes;
}

void Waits::Dropped(uint64_t peer, uint64_t bytes) {
  if (bytes > 0 && (owed_.at(peer) -= bytes) == 0) owed_.erase(peer);
}

void Waits::Arrived(Instant now, uint64_t peer, uint64_t bytes, std::optional<Instant> late_from) {
  Advance(now);
  Dropped(peer, bytes);
  bytes_ += static_cast<double>(bytes);
  if (!late_from || *late_from < resumed_at_) return;
  auto place = std::ranges::find(late_, peer, &Latecomer::peer);
  if (place == late_.end()) place = std::ranges::min_element(late_, {}, &Latecomer::at);
  *place = {peer, now};
}

double Waits::Pace(Instant now) const {
  if (std::ranges::min(late_, {}, &Latecomer::at).at <= now - kMemory) return 0;
  const bool lasting = waited_seconds_ * Kept(now - counted_at_) > kLeastWaiting * ToSeconds(kMemory);
  return lasting ? bytes_ / waited_seconds_ : 0;
}

}  // namespace kvtarn::order
