// A replay, worked out before its clock starts.
#pragma once

#include <cstdint>
#include <vector>

#include "bench/replay/record.pb.h"
#include "bench/replay/trace.h"
#include "bench/stats.h"

namespace kvtarn::bench {

// The share of a run that fills the pool and is not measured.
inline constexpr double kWarmUpShare = 0.25;

inline Instant WarmedUp(const Setup& setup, Instant start) {
  return start + FromSeconds(setup.seconds() * kWarmUpShare);
}

// What one client process is to do, in order: samples with only their requests filled in.
using Script = std::vector<Sample>;

struct Plan {
  std::vector<Script> scripts;  // For every client of every part.
  // For each script, the buffer space that its longest prompt needs, and that its busiest moment should.
  std::vector<uint64_t> least_buffer_bytes;
  std::vector<uint64_t> ample_buffer_bytes;
  uint64_t floor_bytes = 0;  // The p99 of an ideal LRU's restores, so the same whatever the store.
  uint32_t largest_chunk_bytes = 0;
  std::vector<uint32_t> one_chunk_sizes;  // Of an ideal LRU's one-chunk restores.
};

// Chunk ids are made afresh from `run`, so that no earlier run's chunks hit. A request that names no client
// is routed, if there are servers with links, and otherwise goes to the next in turn.
Plan MakePlan(Trace trace, uint64_t run, const Setup& setup);

// What the store keeps and moves for each byte of a caller's, before redundancy.
double PackedShare(const Setup& setup);

// The callers' bytes that fit in the capacity that redundancy leaves.
uint64_t CacheBytes(const Setup& setup);

}  // namespace kvtarn::bench
