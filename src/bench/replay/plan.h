// A replay, worked out before its clock starts.
#pragma once

#include <cstdint>
#include <vector>

#include "bench/replay/record.pb.h"
#include "bench/replay/trace.h"

namespace kvtarn::bench {

// The share of a run that fills the pool and is not measured.
inline constexpr double kWarmUpShare = 0.25;

// What one client process is to do, in order: samples with only their requests filled in.
using Script = std::vector<Sample>;

struct Plan {
  std::vector<Script> scripts;  // For every client of every part.
  uint64_t floor_bytes = 0;     // The p99 of an ideal LRU's restores, so the same whatever the store.
  uint32_t largest_chunk_bytes = 0;
  std::vector<uint32_t> one_chunk_sizes;  // Of an ideal LRU's one-chunk restores.
};

// Chunk ids are made afresh from `run`, so that no earlier run's chunks hit. A request that names no client
// goes to the next in turn.
Plan MakePlan(Trace trace, uint64_t run, uint32_t clients, uint64_t cache_bytes);

// Buffer space for the script's busiest moment, within these limits if its longest prompt allows.
uint64_t BufferBytes(const Script& script, uint64_t least_bytes, uint64_t most_bytes);

}  // namespace kvtarn::bench
