#include "peer/order/gauge.h"

#include <span>
#include <utility>

namespace kvtarn::order {
namespace {

// A sample spans so many windows and ranges, or a burst would pass for the rate.
constexpr int kWindowsPerSample = 12;
constexpr uint64_t kRangesPerSample = 32;
// A rate is forgotten after the link has been pressed for one or two periods without reaching it.
constexpr Duration kPeriod = 2s;
constexpr Duration kProofLasts = 10s;
// If nothing moves for this long, it is this process or its peers that stand still, and not the link.
constexpr Duration kLongestSilence = 250ms;
const double kMostGain = KVTARN_TRIAL("gain", 8);

}  // namespace

void Gauge::SetPressed(Instant now, bool pressed) {
  const Duration passed = now - std::exchange(pressed_noted_at_, now);
  if (std::exchange(pressed_, pressed)) sample_.pressed += passed;
}

void Gauge::Carried(Instant now, uint64_t bytes) {
  SetPressed(now, pressed_);
  carried_bytes_ += bytes;
  sample_.bytes += bytes;
  if (now - std::exchange(carried_at_, now) > kLongestSilence) sample_ = {.began_at = now};
  if (now - sample_.began_at >= kWindowsPerSample * (round_trip_ + slack_) &&
      sample_.bytes >= kRangesPerSample * least_range_bytes_)
    EndSample(now);
}

void Gauge::EndSample(Instant now) {
  const Sample sample = std::exchange(sample_, {.began_at = now});
  const Duration took = now - sample.began_at;
  const double seen = static_cast<double>(sample.bytes) / ToSeconds(took);
  const bool pressed = sample.pressed > took * 3 / 4;
  if (pressed) {
    proven_until_ = now + kProofLasts;
    period_ += took;
  }
  if (period_ > kPeriod) {
    period_ = {};
    best_ = {0, best_[0]};
  }
  best_[0] = std::max(best_[0], seen);

  if (!pressed) {
    gain_ *= 0.9;
  } else if (seen < 0.8 * best()) {
    gain_ *= 1.5;
  } else {
    gain_ *= ++pressed_samples_ % 8 == 0 ? 2 : 0.8;
  }
  gain_ = std::clamp(gain_, 1.0, kMostGain);
}

// While ranges come back early, this triples the window in each round trip.
void Gauge::RangeEnded(Duration took, uint64_t bytes) {
  const Duration horizon = round_trip_ + slack_;
  const double seen = static_cast<double>(bytes) / ToSeconds(std::max(took, horizon / 3));
  if (seen > glimpse_ || (took > horizon && pressed_)) glimpse_ = seen;
}

void Gauge::NoteRoundTrip(Duration took) {
  if (took > kLongestSilence) return;
  round_trips_[pings_++ % round_trips_.size()] = took;
  round_trip_ = std::ranges::min(std::span(round_trips_).first(std::min(pings_, round_trips_.size())));
}

double Gauge::ProvenRate(Instant now) const { return now < proven_until_ ? best() : 0; }

}  // namespace kvtarn::order
