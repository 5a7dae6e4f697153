// The cache that hit rates are held against: one list in recency order, full to the last byte, that takes no
// time to read or write.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <list>
#include <span>
#include <vector>

#include "bench/replay/trace.h"

namespace kvtarn::bench {

// How long a client takes to compute the chunks that it could not restore.
inline constexpr Duration kPublishDelay = 200ms;

class IdealLru {
 public:
  using Evicted = std::function<void(uint64_t id)>;

  explicit IdealLru(
      uint64_t capacity_bytes, Evicted evicted = [](uint64_t) {})
      : capacity_bytes_(capacity_bytes), evicted_(std::move(evicted)) {}

  bool Holds(uint64_t id) const { return places_.contains(id); }
  // Adds or refreshes chunks of one prompt, so that its tail will leave before its head.
  void Use(std::span<const uint64_t> ids, uint32_t chunk_bytes);
  void Remove(uint64_t id);

 private:
  struct Chunk {
    uint64_t id;
    uint32_t size_bytes;
  };

  const uint64_t capacity_bytes_;
  const Evicted evicted_;
  uint64_t used_bytes_ = 0;
  std::list<Chunk> order_;  // The latest first.
  absl::flat_hash_map<uint64_t, std::list<Chunk>::iterator> places_;
};

// Restores each request, and publishes the rest of it kPublishDelay later. Returns what `restore` did, which
// is how many leading chunks of each it had.
std::vector<uint32_t> PlayInOrder(const Trace& trace, const std::function<size_t(const Request&)>& restore,
                                  const std::function<void(const Request&, size_t first)>& publish);

// That, on an IdealLru.
std::vector<uint32_t> IdealPrefixes(const Trace& trace, uint64_t capacity_bytes);

}  // namespace kvtarn::bench
