// How the driver processes are steered, and what they count. All of it lives in shared memory.
#pragma once

#include <array>
#include <atomic>
#include <cmath>
#include <cstdint>

#include "bench/meta/ledger.h"
#include "bench/stats.h"

namespace kvtarn::bench {

enum class Stage {
  kLoading,   // The nodes attach, and the servers adopt their objects.
  kRunning,   // Lookups, Puts and evictions.
  kAuditing,  // What is under way ends, and the clients look for what should be there.
  kStalled,   // One server runs, with no backup and no etcd to confirm that it leads.
  kOver,
};

// Waits, in buckets 2% wide from a microsecond up. The last is for calls that failed.
inline constexpr size_t kWaitBuckets = 1000;
inline constexpr double kWaitBucketRatio = 1.02;

enum Wait { kLookupWait, kPutWait, kEvictionWait, kRemoveWait, kWaitKinds };

enum Count {
  kLookups,        // Keys answered, but for renewals.
  kLookupsInTime,  // Those of restores that had all their answers within an engine's patience.
  kHits,
  kPlans,
  kRepeats,  // Batches of requests that were sent again.
  kRenewals,
  kPuts,
  kPutsRefused,
  kEvictions,  // Keys.
  kEvictionsDeclined,
  kDemotions,  // These three count the copies that nodes make, each by itself.
  kPromotions,
  kRepairs,
  kOrders,        // Of any copy, repeats too.
  kRemoves,       // Those that have ended, either way.
  kLeasesTested,  // Proposed for eviction under a long lease.
  kLeaseViolations,
  kWrongAnswers,
  kAudited,
  kRoundsTested,         // Lookups that were sent in a stall,
  kAnswersWithoutRound,  // and those that were answered in it.
  kLateEngineLookups,    // These five are the batches that failed, by their last cause.
  kLateLookups,
  kUnavailableLookups,
  kLatePuts,
  kDeniedPuts,  // Refused, or started over too often.
  kCountKinds,
};

// One process writes it, and the parent reads it at any time.
class Gauges {
 public:
  void Add(Count count, uint64_t amount = 1) { Bump(counts_[count], amount); }
  void Waited(Wait wait, Duration duration) {
    const double bucket = std::log(std::max(ToSeconds(duration) * 1e6, 1.0)) / std::log(kWaitBucketRatio);
    Bump(waits_[wait][std::min(static_cast<size_t>(std::ceil(bucket)), kWaitBuckets - 1)], 1);
  }
  void Failed(Wait wait) { Bump(waits_[wait].back(), 1); }
  void MoveLease(Millis from, Millis to, uint64_t keys) {
    Bump(leases_ending_[from / kLeaseTick % kLeaseTicks], -keys);
    Bump(leases_ending_[to / kLeaseTick % kLeaseTicks], keys);
  }

  // Only the sum over all processes means anything.
  uint64_t LeasesLiveAt(Millis now) const {
    uint64_t live = 0;
    for (Millis tick = now / kLeaseTick + 1; tick <= (now + 20'000) / kLeaseTick; ++tick) {
      live += leases_ending_[tick % kLeaseTicks];
    }
    return live;
  }

  std::atomic<bool> busy = true;  // It has requests under way, or auditing to do.
  // The longest that a leader meant to keep a tested object beyond the term that was last asked for.
  std::atomic<Millis> overstay = 0;

 private:
  friend class GaugeReading;
  using Counter = std::atomic<uint64_t>;
  static constexpr Millis kLeaseTick = 100;
  static constexpr Millis kLeaseTicks = 100'000;  // Longer than any run.

  static void Bump(Counter& counter, uint64_t amount) {
    counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }

  std::array<Counter, kCountKinds> counts_{};
  std::array<std::array<Counter, kWaitBuckets>, kWaitKinds> waits_{};
  std::array<Counter, kLeaseTicks> leases_ending_{};
};

// The sum of some gauges at one moment, or the difference of two such.
class GaugeReading {
 public:
  GaugeReading(std::span<const Gauges> all, Instant now) : at_(now) {
    for (const Gauges& gauges : all) {
      for (size_t count = 0; count < kCountKinds; ++count) counts_[count] += gauges.counts_[count];
      for (size_t wait = 0; wait < kWaitKinds; ++wait) {
        for (size_t i = 0; i < kWaitBuckets; ++i) waits_[wait][i] += gauges.waits_[wait][i];
      }
    }
  }

  GaugeReading Since(const GaugeReading& earlier) const {
    GaugeReading change = *this;
    change.seconds_ = ToSeconds(at_ - earlier.at_);
    for (size_t count = 0; count < kCountKinds; ++count) change.counts_[count] -= earlier.counts_[count];
    for (size_t wait = 0; wait < kWaitKinds; ++wait) {
      for (size_t i = 0; i < kWaitBuckets; ++i) change.waits_[wait][i] -= earlier.waits_[wait][i];
    }
    return change;
  }

  uint64_t operator[](Count count) const { return counts_[count]; }
  double Rate(Count count) const { return Ratio(static_cast<double>(counts_[count]), seconds_); }

  uint64_t Failures(Wait wait) const { return waits_[wait].back(); }

  // Rounded up to its bucket's edge. Zero if nothing waited.
  double PercentileMs(Wait wait, double fraction) const {
    uint64_t total = 0;
    for (const uint64_t calls : waits_[wait]) total += calls;
    uint64_t seen = 0;
    for (size_t i = 0; i + 1 < kWaitBuckets && total > 0; ++i) {
      seen += waits_[wait][i];
      if (static_cast<double>(seen) >= fraction * static_cast<double>(total)) {
        return std::pow(kWaitBucketRatio, static_cast<double>(i)) / 1e3;
      }
    }
    return total > 0 ? kInfinite : 0;
  }

 private:
  Instant at_;
  double seconds_ = 0;
  std::array<uint64_t, kCountKinds> counts_{};
  std::array<std::array<uint64_t, kWaitBuckets>, kWaitKinds> waits_{};
};

}  // namespace kvtarn::bench
