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
    const uint64_t coldest = order_.back().id;
    Remove(coldest);
    evicted_(coldest);
  }
}

void IdealLru::Remove(uint64_t id) {
  const auto place = places_.extract(id);
  if (!place) return;
  used_bytes_ -= place.mapped()->size_bytes;
  order_.erase(place.mapped());
}

std::vector<uint32_t> PlayInOrder(const Trace& trace, const std::function<size_t(const Request&)>& restore,
                                  const std::function<void(const Request&, size_t first)>& publish) {
  std::vector<uint32_t> prefixes;
  size_t published = 0;
  for (const Request& request : trace) {
    for (; trace[published].arrival + kPublishDelay <= request.arrival; ++published)
      publish(trace[published], prefixes[published]);
    prefixes.push_back(static_cast<uint32_t>(restore(request)));
  }
  return prefixes;
}

std::vector<uint32_t> IdealPrefixes(const Trace& trace, uint64_t capacity_bytes) {
  IdealLru cache(capacity_bytes);
  const auto restore = [&](const Request& request) {
    size_t count = 0;
    while (count < request.ids.size() && cache.Holds(request.ids[count])) ++count;
    cache.Use(std::span(request.ids).first(count), request.chunk_bytes);
    return count;
  };
  return PlayInOrder(trace, restore, [&](const Request& request, size_t first) {
    cache.Use(std::span(request.ids).subspan(first), request.chunk_bytes);
  });
}

}  // namespace kvtarn::bench
