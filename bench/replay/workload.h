// Fresh traffic: skewed, bursty, and of the kinds that inference servers see.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "bench/replay/trace.h"

namespace kvtarn::bench {

inline constexpr double kLongestPromptBytes = 800e6;

enum class Workload {
  kChat,    // Conversations that grow by a turn, after a pause.
  kAgent,   // Long contexts that come back quickly, a little longer each time.
  kShared,  // Many short questions behind a few long system prompts, and now and then a rush on one.
  kScan,    // Long documents that are never seen again, amid chat that they push out of the cache.
  kMix,
};

const std::map<std::string, Workload>& WorkloadsByName();

// A trace that offers `offered_bytes`, the same for the same arguments. Pace gives it its load.
//
// Chunks are 4 to 40 MB. Prompts and the pauses between turns are in proportion to the cache, so that it is
// neither trivial nor hopeless at any size: against 16 GB the longest prompt is 800 MB, and stays so beyond.
Trace Generate(Workload workload, uint64_t seed, uint64_t cache_bytes, double offered_bytes,
               double longest_prompt_bytes = kLongestPromptBytes);

}  // namespace kvtarn::bench
