// The keys that last left some memory. One that is wanted again shows what a little more of it would gain.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/key_hasher.h"

namespace kvtarn::node {

class Ghosts {
 public:
  // It remembers a quarter of the node's memory's worth.
  Ghosts(uint64_t memory_bytes, uint64_t secret) : most_bytes_(memory_bytes / 4), hasher_(secret) {}

  void Add(const Key& key, uint64_t bytes) {
    const Ghost ghost{hasher_(key), std::max(bytes, kLeastBytes)};
    ++counts_[ghost.hash];
    order_.push_back(ghost);
    for (bytes_ += ghost.bytes; bytes_ > most_bytes_ && order_.size() > 1; order_.pop_front()) {
      bytes_ -= order_.front().bytes;
      const auto oldest = counts_.find(order_.front().hash);
      if (--oldest->second == 0) counts_.erase(oldest);
    }
  }
  bool Has(const Key& key) const { return counts_.contains(hasher_(key)); }

 private:
  // Each counts as at least this, so that they take under a thousandth of the memory.
  static constexpr uint64_t kLeastBytes = 32 << 10;

  struct Ghost {
    uint64_t hash;
    uint64_t bytes;
  };

  uint64_t most_bytes_;
  KeyHasher hasher_;
  std::deque<Ghost> order_;
  absl::flat_hash_map<uint64_t, uint32_t> counts_;
  uint64_t bytes_ = 0;
};

}  // namespace kvtarn::node
