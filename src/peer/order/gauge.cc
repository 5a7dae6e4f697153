#include "peer/order/gauge.h"

#include <cmath>
#include <utility>

namespace kvtarn::order {
namespace {

// A sample spans so many windows and ranges, or a burst would pass for the rate.
constexpr int kWindowsPerSample = 12;
constexpr uint64_t kRangesPerSample = 32;
// A shaped link lets fewer ranges than this through at any speed.
constexpr uint64_t kRangesBeyondABurst = 4;
constexpr Duration kShortestBurst = 2ms;
// So many of the least ranges make 2 MiB, which is a range only on links of 16 Gbit/s or more.
constexpr uint64_t kLeastRangesInALongOne = 32;
// A rate is forgotten after the link has been pressed for one or two periods without reaching it.
constexpr Duration kPeriod = 2s;
// So is a round trip, after one or two of these. Each begins with an idle link.
constexpr Duration kPingPeriod = 5s;
constexpr Duration kBelievedPerPing = 250us;
constexpr Duration kProofLasts = 10s;
// A sample is recent for this long, or on a slow link for as long as two more would take.
constexpr Duration kRecent = 1s;
// If nothing moves for this long, it is this process or its peers that stand still, and not the link.
constexpr Duration kLongestSilence = 250ms;
constexpr double kMostGain = 8;
constexpr Duration kLeastForeignQueue = 1ms;
// Busy peers seldom hold restores under this share of the link's best rate.
constexpr double kSqueezed = 0.6;

}  // namespace

void Gauge::SetPressed(Instant now, Pressure pressure) {
  const Duration passed = now - std::exchange(pressed_noted_at_, now);
  if (pressure_ != Pressure::kNone) sample_.pressed += passed;
  if (pressure_ == Pressure::kRestores) sample_.pressed_by_restores += passed;
  pressure_ = pressure;
}

void Gauge::Carried(Instant now, uint64_t bytes) {
  SetPressed(now, pressure_);
  carried_bytes_ += bytes;
  sample_.bytes += bytes;
  if (now - std::exchange(carried_at_, now) > kLongestSilence) sample_ = {.began_at = now};
  if (now - sample_.began_at >= kWindowsPerSample * (round_trip() + slack_) &&
      sample_.bytes >= kRangesPerSample * least_range_bytes_)
    EndSample(now);
}

// A pause says nothing of the link, which may have been idle or serving another process. But a shaped link
// saves up for a burst meanwhile, so that much of it counts.
void Gauge::EndPause(Instant now) {
  const Duration pause = now - std::max(carried_at_, std::exchange(pause_ended_at_, now));
  if (best() == 0) return;
  const Duration burst =
      std::max(kShortestBurst, TimeToCarry(kRangesBeyondABurst * least_range_bytes_, best()));
  sample_.paused += pause - std::min(pause, burst);
}

void Gauge::EndSample(Instant now) {
  const Sample sample = std::exchange(sample_, {.began_at = now});
  const Duration took = now - sample.began_at;
  const double seen = static_cast<double>(sample.bytes) / ToSeconds(took - sample.paused);
  const bool pressed = sample.pressed > took * 3 / 4;
  if (pressed) {
    proven_until_ = now + kProofLasts;
    period_ += took;
  }
  if (period_ > kPeriod) {
    period_ = {};
    best_ = {0, best_[0]};
  }
  // A probe lengthens the pool's own queues, so it takes a sign of somebody else's. A sender has no pings.
  const bool queued = round_trip() >= kLeastForeignQueue || pings_[0].count + pings_[1].count == 0;
  Probe(background_gain_, seen, pressed && !sample.met_restores && queued);
  Probe(gain_, seen, sample.pressed_by_restores > took * 3 / 4 && (queued || seen < kSqueezed * peak_));
  best_[0] = std::max(best_[0], seen);
  peak_ = std::max(peak_, seen);
  NoteRecent(now, took, seen, pressed);
}

void Gauge::NoteRecent(Instant now, Duration took, double seen, bool pressed) {
  if (now - recent_[0].began_at >= kRecent / 2) recent_ = {Stretch{now}, recent_[0], recent_[1]};
  recent_[0].best = std::max(recent_[0].best, seen);
  recent_[0].counts_until = now + std::max(kRecent, 2 * took);
  if (pressed) recently_pressed_until_ = recent_[0].counts_until;
}

double Gauge::RecentRate(Instant now) const {
  double rate = 0;
  for (const Stretch& stretch : recent_) rate = std::max(rate, now < stretch.counts_until ? stretch.best : 0);
  return rate;
}

// Behind somebody else's queue, a link gives as much more as the window is wider. Nothing else tells that
// from a slow link.
void Gauge::Probe(double& gain, double seen, bool pressed) {
  if (!pressed) {
    gain *= 0.8;
  } else if (seen < 0.8 * best() || (gain > 1 && seen > 1.1 * best())) {
    gain *= 1.5;
  } else {
    gain *= ++pressed_samples_ % 8 == 0 ? 2 : 0.8;
  }
  gain = std::clamp(gain, 1.0, kMostGain);
}

// While ranges come back early, this triples the window in each round trip.
void Gauge::RangeEnded(Duration took, uint64_t own_bytes, uint64_t bytes) {
  const Duration horizon = round_trip() + slack_;
  const double seen = static_cast<double>(bytes) / ToSeconds(std::max(took, horizon / 3));
  const bool queued = took > horizon && pressure_ != Pressure::kNone;
  if (seen > glimpse_ || queued) glimpse_ = seen;
  if (bytes >= kRangesBeyondABurst * least_range_bytes_ && (seen > long_glimpse_ || queued))
    long_glimpse_ = seen;
  best_glimpse_ = std::max(best_glimpse_, known_rate());
  if (own_bytes < kLeastRangesInALongOne * least_range_bytes_) return;
  ++long_ranges_;
  const Duration carrying = std::max<Duration>(took - round_trip(), 1us);
  best_long_range_ = std::max(best_long_range_, static_cast<double>(own_bytes) / ToSeconds(carrying));
}

double Gauge::ConnectionsRate(uint64_t range_bytes) const {
  const bool is_long = range_bytes >= kLeastRangesInALongOne * least_range_bytes_;
  return is_long && long_ranges_ >= kRangesPerSample ? best_long_range_ : HUGE_VAL;
}

void Gauge::NoteRoundTrip(Duration took) {
  pings_[0].least = std::min(pings_[0].least, took);
  ++pings_[0].count;
  last_pings_ = {took, last_pings_[0], last_pings_[1], last_pings_[2]};
}

bool Gauge::NoteIdle(Instant now) {
  if (now < pings_began_at_ + kPingPeriod) return false;
  pings_began_at_ = now;
  pings_ = {Pings{}, pings_[0]};
  return true;
}

// Most pings meet this pool's own bytes in some queue, so only the least of many is believed.
Duration Gauge::round_trip() const {
  const Duration believable = kBelievedPerPing * (pings_[0].count + pings_[1].count);
  return std::min({pings_[0].least, pings_[1].least, believable, kLongestSilence});
}

double Gauge::ProvenRate(Instant now) const { return now < proven_until_ ? best() : 0; }

}  // namespace kvtarn::order
