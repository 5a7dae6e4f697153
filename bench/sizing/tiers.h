// A pool's memory and SSDs as two lists in recency order, with the nodes' own write budget between them. It
// has no queues, failures or uneven nodes.
#pragma once

#include "bench/replay/ideal_lru.h"
#include "node/ssd/write_budget.h"

namespace kvtarn::bench {

class Tiers {
 public:
  // All sizes are of the whole pool, and include redundancy.
  Tiers(uint64_t memory_bytes, uint64_t ssd_bytes, double drive_writes_per_day);
  Tiers(const Tiers&) = delete;

  // Returns how many leading chunks it has.
  size_t Restore(Instant now, std::span<const uint64_t> ids);
  // Adds those that it lacks from `first` on, and returns how many they are.
  size_t Publish(Instant now, std::span<const uint64_t> ids, size_t first, uint32_t stored_bytes);

  uint64_t bytes_written_to_ssd() const { return written_bytes_; }

 private:
  struct Chunk {
    Instant used_at;
    uint32_t stored_bytes = 0;
    uint32_t depth = 0;
    bool was_read = false;
  };

  void Read(uint64_t id);
  void Demote(uint64_t id);

  const bool has_ssd_;
  IdealLru memory_;
  IdealLru ssd_;
  node::WriteBudget budget_;
  absl::flat_hash_map<uint64_t, Chunk> chunks_;  // In either tier, or both.
  Instant now_{};
  Duration memory_age_{};  // How long the last chunk to leave memory had been idle.
  uint64_t written_bytes_ = 0;
};

}  // namespace kvtarn::bench
