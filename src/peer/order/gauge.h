// How fast one direction of a link is, and how long its round trip.
//
// The rate is the best of late and not the mean, since a slow peer or a lack of work makes a link look slower
// than it is, and only a burst makes it look faster.
#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace kvtarn::order {

inline Duration TimeToCarry(uint64_t bytes, double bytes_per_s) {
  constexpr double kLongestSeconds = 1e8;
  return Duration(
      static_cast<int64_t>(std::min(static_cast<double>(bytes) / bytes_per_s, kLongestSeconds) * 1e9));
}

class Gauge {
 public:
  // `slack` is the queue that the window aims for.
  Gauge(Duration slack, uint64_t least_range_bytes) : slack_(slack), least_range_bytes_(least_range_bytes) {}

  // Whose bytes wait for a grant from now on.
  enum class Pressure : uint8_t { kNone, kBackground, kRestores };
  void SetPressed(Instant now, Pressure pressure);
  void Carried(Instant now, uint64_t bytes);
  // Bytes are granted, and none were under way.
  void EndPause(Instant now);
  // A range of `own_bytes` is through, `took` after its grant. Meanwhile the link has carried `bytes`.
  void RangeEnded(Duration took, uint64_t own_bytes, uint64_t bytes);
  void NoteRoundTrip(Duration took);
  // Bytes are about to enter an empty window. Returns whether it needs the round trip that they meet.
  bool NoteIdle(Instant now);

  uint64_t carried_bytes() const { return carried_bytes_; }
  // When that count was last known to be whole. A sender learns late what has left.
  Instant counted_at() const { return std::max(carried_at_, pause_ended_at_); }
  Duration round_trip() const;
  // How much longer than that the latest ping took.
  Duration queue() const { return last_pings_[0] - round_trip(); }
  Duration recent_round_trip() const { return std::ranges::min(last_pings_); }
  bool sampled() const { return best() > 0; }
  // To size the window by. It may be a guess, or zero.
  double rate() const { return glimpse_ > 2 * best() ? glimpse_ : best(); }
  // To tell others. It is zero until more than a burst has crossed the link.
  double known_rate() const { return long_glimpse_ > 2 * best() ? long_glimpse_ : best(); }
  // Zero unless the link has lately been measured while bytes waited for it.
  double ProvenRate(Instant now) const;
  // The best of only the last second or so, in which a link that has slowed shows at once.
  double RecentRate(Instant now) const;
  // Whether bytes waited for the link in that time, so that it could have carried no more.
  bool WasRecentlyPressed(Instant now) const { return now < recently_pressed_until_; }
  // What the link may well carry for a peer that had no part in the recent measurements.
  double peak_rate() const { return std::max(peak_, 125e6); }
  // The most that the known rate has been, which is what the link itself can do.
  double best_ever() const { return best_glimpse_ > 2 * peak_ ? best_glimpse_ : peak_; }
  // The least that the link can do by that. A glimpse may be nearly twice the truth.
  double surely_can() const { return std::max(peak_, best_glimpse_ / 2); }
  // The most that one connection has carried. It is infinite unless `range_bytes` is long and many such
  // ranges have ended, since a short one shows only latency, and a few may have come from a stalled peer.
  double ConnectionsRate(uint64_t range_bytes) const;
  // How many times the slack restores need at present, to hold their own against other traffic.
  double gain() const { return gain_; }
  // The same for the rest. They probe only while the server has no restore to delay.
  double background_gain() const { return background_gain_; }
  void NoteRestores() {
    background_gain_ = 1;
    sample_.met_restores = true;
  }

 private:
  struct Sample {
    Instant began_at;
    uint64_t bytes = 0;
    Duration paused{};
    Duration pressed{};
    Duration pressed_by_restores{};
    bool met_restores = false;
  };

  // The samples of a short stretch of time.
  struct Stretch {
    Instant began_at;
    Instant counts_until = {};
    double best = 0;
  };

  struct Pings {
    Duration least = Duration::max();
    int64_t count = 0;
  };

  double best() const { return std::max(best_[0], best_[1]); }
  void EndSample(Instant now);
  void NoteRecent(Instant now, Duration took, double seen, bool pressed);
  void Probe(double& gain, double seen, bool pressed);

  const Duration slack_;
  const uint64_t least_range_bytes_;
  uint64_t carried_bytes_ = 0;
  Instant carried_at_;
  Instant pause_ended_at_;
  Pressure pressure_ = Pressure::kNone;
  Instant pressed_noted_at_;
  Sample sample_;
  std::array<double, 2> best_{};  // Of this period and the last.
  double peak_ = 0;               // The best ever. A link that has shown no more is taken for 1 Gbit/s.
  Duration period_{};
  Instant proven_until_ = Instant::min();
  std::array<Stretch, 3> recent_{};  // The latest first.
  Instant recently_pressed_until_ = Instant::min();
  double glimpse_ = 0;  // By single ranges, which is quick and rough.

  double long_glimpse_ = 0;
  double best_glimpse_ = 0;
  double best_long_range_ = 0;
  uint64_t long_ranges_ = 0;
  double gain_ = 1;
  double background_gain_ = 1;
  uint64_t pressed_samples_ = 0;
  std::array<Pings, 2> pings_;  // Of this period and the last.
  Instant pings_began_at_;
  std::array<Duration, 4> last_pings_{};  // The latest first.
};

}  // namespace kvtarn::order
