#include "bench/replay/samples.h"

#include <map>

#include "bench/replay/ideal_lru.h"

namespace kvtarn::bench {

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
