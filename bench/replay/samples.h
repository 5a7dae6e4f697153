// What can be asked of one request of a replay, and of many.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "bench/replay/ideal_lru.h"
#include "bench/replay/record.pb.h"
#include "bench/stats.h"
#include "kvtarn/client.h"

namespace kvtarn::bench {

using Samples = std::vector<const Sample*>;

inline StopReason StoppedBy(const Sample& sample) { return static_cast<StopReason>(sample.stopped_by()); }
inline bool Failed(const Sample& sample) {
  return StoppedBy(sample) != StopReason::kNone && StoppedBy(sample) != StopReason::kMiss;
}
inline double AnswerMs(const Sample& sample) { return (sample.ended_s() - sample.arrival_s()) * 1e3; }
inline double WaitMs(const Sample& sample) { return Failed(sample) ? kInfinite : AnswerMs(sample); }
inline double LateMs(const Sample& sample) { return (sample.began_s() - sample.arrival_s()) * 1e3; }
inline double PublishMs(const Sample& sample) {
  return sample.puts().empty() ? 0
                               : (sample.published_s() - sample.ended_s()) * 1e3 - ToMillis(kPublishDelay);
}
inline double Bytes(const Sample& sample, double chunks) { return chunks * sample.chunk_bytes(); }
inline double PromptBytes(const Sample& sample) { return Bytes(sample, sample.ids_size()); }
inline double RestoredBytes(const Sample& sample) { return Bytes(sample, sample.restored()); }
inline double IdealBytes(const Sample& sample) { return Bytes(sample, sample.ideal()); }
inline double Puts(const Sample& sample, PutResult result) {
  return static_cast<double>(std::ranges::count(sample.puts(), static_cast<uint32_t>(result)));
}
inline double StoredBytes(const Sample& sample) { return Bytes(sample, Puts(sample, PutResult::kStored)); }

template <typename Measure>
std::vector<double> Each(const Samples& samples, Measure measure) {
  std::vector<double> values;
  for (const Sample* sample : samples) values.push_back(std::invoke(measure, *sample));
  return values;
}

template <typename Measure>
double Total(const Samples& samples, Measure measure) {
  double total = 0;
  for (const double value : Each(samples, measure)) total += value;
  return total;
}

template <typename Measure>
uint64_t Count(const Samples& samples, Measure measure) {
  return static_cast<uint64_t>(Total(samples, measure));
}

template <typename Predicate>
Samples Where(Samples samples, Predicate wanted) {
  std::erase_if(samples, [&](const Sample* sample) { return !wanted(*sample); });
  return samples;
}

inline Samples Arriving(const Samples& samples, double from_s, double before_s) {
  return Where(samples, [&](const Sample& s) { return s.arrival_s() >= from_s && s.arrival_s() < before_s; });
}

inline double P99Ms(const Samples& samples) { return Percentile(Each(samples, WaitMs), 0.99); }

// The bytes that were restored, or stored, between two times. A call's bytes are spread evenly over its time.
double RestoredBetween(const Samples& samples, double from_s, double until_s);
double StoredBetween(const Samples& samples, double from_s, double until_s);

// The restores that stopped at a chunk which eviction does not explain: it was saved or restored before they
// began, and so lately that an LRU of half the size, fed with what really happened, would still hold it.
std::set<const Sample*> MissesOfSavedData(const Samples& samples, uint64_t cache_bytes);

}  // namespace kvtarn::bench
