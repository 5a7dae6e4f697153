// How fast one direction of a link is: the best that it has lately done while it had work.
//
// The best, not the mean, since a slow peer or a wait for a turn makes a link look slower than it is, and
// hardly anything makes it look faster. But a link can slow down, and the best of late then floods it for
// seconds. So there is a second figure, the best since the link last finished nothing in time. That may have
// been the peers' fault, so it is good for pacing, which corrects it at once, and not for refusing work.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace kvtarn {

class LinkRate {
 public:
  // A measurement counts until newer ones have been made for between half of this time and all of it.
  static constexpr Duration kMemory = 10s;

  // A rate that is given stands until the first measurement.
  explicit LinkRate(uint64_t bytes_per_s) : best_(bytes_per_s) {}

  // `queued` says that some transfer was waiting for a turn meanwhile.
  void WasBusy(Instant until, Duration duration, bool queued = false) {
    if (duration > kLongestSilence) {
      long_sample_ = short_sample_ = {};
      resumed_at_ = until;
      return;
    }
    long_sample_.busy += duration;
    short_sample_.busy += duration;
    if (queued) long_sample_.queued += duration;
  }

  void TurnEnded(Instant now, uint64_t bytes, Duration took, bool lapsed) {
    if (bytes == 0 || now - took < resumed_at_) return;
    long_sample_.Add(bytes, took, lapsed);
    short_sample_.Add(bytes, took, lapsed);
    // Half, because a shaped link lets a burst through at any speed.
    ceiling_ = std::max(ceiling_, RateOf(bytes, took) / 2);
    if (short_sample_.busy >= kShortSampleTime) {
      const Sample sample = std::exchange(short_sample_, {});
      ceiling_ = sample.all_lapsed ? sample.rate() : std::max(ceiling_, sample.rate());
    }
    if (long_sample_.turns >= kLeastTurns && long_sample_.busy >= kLeastTime) {
      measured_queued_share_ = long_sample_.queued_share();
      Measure(now, std::exchange(long_sample_, {}).rate());
    }
  }

  // Zero until known.
  uint64_t bytes_per_s() const { return std::max(best_, earlier_best_); }
  // The best since a quarter of a second in which every turn had lapsed. Without limit if there has been
  // none.
  uint64_t ceiling() const { return ceiling_; }
  // The ceiling as of the last whole measurement, which one slow peer is unlikely to have decided.
  uint64_t proven_ceiling() const { return proven_ceiling_; }
  // What the turns since the last measurement come to, however few. Zero if there have been none.
  uint64_t first_impression() const { return long_sample_.turns == 0 ? 0 : long_sample_.rate(); }
  // Whether much more is asked of the link than when it was last measured. A link with few transfers shows
  // only how fast their peers are, so it may yet do far better.
  bool outdated() const { return long_sample_.queued_share() > measured_queued_share_ + 0.25; }
  bool IsRecent(Instant now) const { return measured_at_ == Instant{} || measured_at_ > now - kMemory; }
  Instant measured_at() const { return measured_at_; }

 private:
  // Bytes count when their turn ends, and turns that share a link end in bunches. So a measurement has to
  // span more turns than can be open together, and more time than a socket's buffer holds.
  static constexpr uint64_t kLeastTurns = 16;
  static constexpr Duration kLeastTime = 40ms;
  // On a link that has slowed, so many turns take seconds. The ceiling does not wait for them.
  static constexpr Duration kShortSampleTime = 250ms;

  // If nothing at all happens for this long, it is this process or all its peers that stand still, and not
  // the link. Counted, that time would have work refused, which is then not there to correct the figure.
  static constexpr Duration kLongestSilence = 2s;

  struct Sample {
    void Add(uint64_t more_bytes, Duration took, bool lapsed) {
      bytes += more_bytes;
      ++turns;
      longest_turn = std::max(longest_turn, took);
      all_lapsed &= lapsed;
    }
    uint64_t rate() const { return RateOf(bytes, std::max(busy, longest_turn)); }
    double queued_share() const { return ToSeconds(queued) / ToSeconds(busy + 1ns); }

    uint64_t bytes = 0;
    uint64_t turns = 0;
    Duration busy{};
    Duration queued{};
    Duration longest_turn{};
    bool all_lapsed = true;
  };

  static uint64_t RateOf(uint64_t bytes, Duration time) {
    return static_cast<uint64_t>(static_cast<double>(bytes) / ToSeconds(std::max<Duration>(time, 1us))) + 1;
  }

  void Measure(Instant now, uint64_t rate) {
    proven_ceiling_ = ceiling_ = std::max(ceiling_, rate);
    if (now - period_began_ > kMemory / 2) {
      earlier_best_ = now - measured_at_ < kMemory / 2 ? best_ : 0;
      best_ = 0;
      period_began_ = now;
    }
    best_ = std::max(best_, rate);
    measured_at_ = now;
  }

  Sample long_sample_;
  Sample short_sample_;
  uint64_t best_;
  uint64_t earlier_best_ = 0;
  uint64_t ceiling_ = UINT64_MAX;
  uint64_t proven_ceiling_ = UINT64_MAX;
  double measured_queued_share_ = 0;
  Instant period_began_{};
  Instant measured_at_{};
  Instant resumed_at_ = Instant::min();
};

}  // namespace kvtarn
