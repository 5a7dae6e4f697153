// Traffic like that of real coding agents: long prompts that come back after seconds, a little longer.
//
// Its distributions are fitted to 370 runs with 23,461 requests, published as callanjfox/kv-cache-tester
// (commit 94f6046, Apache-2.0). Figures of different commits are comparable only while this stays as it is
// (journal/agents-benchmark.md).
#pragma once

#include <cstdint>

#include "bench/replay/trace.h"

namespace kvtarn::bench {

// At full size. A chunk stands for 1,024 tokens.
inline constexpr uint32_t kCodingChunkBytes = 64 << 20;
inline constexpr double kCodingLinkGbitPerS = 25;
inline constexpr double kCodingMemoryBytes = 96.0 * (1 << 30);

// The part of a run in which the pool is given what agents had left there before.
inline constexpr double kFillingShare = 0.2;

struct CodingTraffic {
  uint64_t seed = 1;
  uint32_t servers = 1;
  uint32_t clients_each = 1;
  double stickiness =
      0;                // The share of turns that stay. The others go to the less busy of two other servers.
  double seconds = 0;   // Of the whole run.
  double speed_up = 1;  // Of the agents, against real ones.
  // These two are at full size. More load means more agents, with the same pauses.
  double offered_bytes_per_s = 0;
  double filling_bytes = 0;
};

// Each request names its client, and has its own pace.
Trace GenerateCodingAgents(const CodingTraffic& traffic);

}  // namespace kvtarn::bench
