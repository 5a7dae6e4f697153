#include "bench/replay/ideal_lru.h"

namespace kvtarn::bench {

void IdealLru::Use(std::span<const uint64_t> ids, uint32_t chunk_bytes) {
  for (auto id = ids.rbegin(); id != ids.rend(); ++id) {
    const auto [place, added] = places_.try_emplace(*id);
    if (added) {
      place->second = order_.insert(order_.begin(), {*id, chunk_bytes});
      used_bytes_ += chunk_bytes;
    } else {
      order_.splice(order_.begin(), order_, place->second);
    }
  }
  while (used_bytes_ > capacity_bytes_) {
    used_bytes_ -= order_.back().size_bytes;
    places_.erase(order_.back().id);
    order_.pop_back();
  }
}

std::vector<uint32_t> IdealPrefixes(const Trace& trace, uint64_t capacity_bytes) {
  IdealLru cache(capacity_bytes);
  std::vector<uint32_t> prefixes;
  size_t published = 0;
  for (const Request& request : trace) {
    for (; trace[published].arrival + kPublishDelay <= request.arrival; ++published) {
      cache.Use(std::span(trace[published].ids).subspan(prefixes[published]), trace[published].chunk_bytes);
    }
    uint32_t count = 0;
    while (count < request.ids.size() && cache.Holds(request.ids[count])) ++count;
    cache.Use(std::span(request.ids).first(count), request.chunk_bytes);
    prefixes.push_back(count);
  }
  return prefixes;
}

}  // namespace kvtarn::bench
