#include "bench/replay/samples.h"

#include <map>

#include "bench/replay/ideal_lru.h"

namespace kvtarn::bench {
namespace {

double ShareBetween(double began_s, double ended_s, double from_s, double until_s) {
  return Ratio(std::max(0.0, std::min(ended_s, until_s) - std::max(began_s, from_s)), ended_s - began_s);
}

}  // namespace

double RestoredBetween(const Samples& samples, double from_s, double until_s) {
  return Total(samples, [&](const Sample& s) {
    return RestoredBytes(s) * ShareBetween(s.began_s(), s.ended_s(), from_s, until_s);
  });
}

double StoredBetween(const Samples& samples, double from_s, double until_s) {
  return Total(samples, [&](const Sample& s) {
    return StoredBytes(s) *
           ShareBetween(s.ended_s() + ToSeconds(kPublishDelay), s.published_s(), from_s, until_s);
  });
}

std::set<const Sample*> MissesOfSavedData(const Samples& samples, uint64_t cache_bytes) {
  enum Step { kBegan, kRestored, kPublished };
  std::multimap<double, std::pair<Step, const Sample*>> history;
  for (const Sample* sample : samples) {
    history.insert({sample->began_s(), {kBegan, sample}});
    history.insert({sample->ended_s(), {kRestored, sample}});
    if (!sample->puts().empty()) history.insert({sample->published_s(), {kPublished, sample}});
  }
  IdealLru cache(cache_bytes / 2);
  std::set<const Sample*> misses;
  for (const auto& [time, event] : history) {
    const auto [step, sample] = event;
    const std::span<const uint64_t> ids(sample->ids().data(), sample->ids_size());
    const auto rest = ids.subspan(sample->restored());
    if (step == kBegan && !rest.empty() && cache.Holds(rest.front())) misses.insert(sample);
    if (step == kRestored) cache.Use(ids.first(sample->restored()), sample->chunk_bytes());
    if (step != kPublished) continue;
    for (int i = sample->puts_size() - 1; i >= 0; --i) {
      if (static_cast<PutResult>(sample->puts(i)) == PutResult::kStored) {
        cache.Use(rest.subspan(i, 1), sample->chunk_bytes());
      }
    }
  }
  return misses;
}

}  // namespace kvtarn::bench
