// The wide shape: many servers on one machine, behind links slow enough that its cores can fill them all.
#pragma once

#include <algorithm>

#include "bench/replay/workload.h"

namespace kvtarn::bench {

// Twelve servers show none of what goes wrong at this many (journal/wide-fan-out.md).
inline constexpr int kWideServers = 200;
inline constexpr double kWideGbitPerS = 0.1;

// Nodes and clients take a thread for each core that they see. These servers have less than a core each,
// though they see them all, and more threads would only spend the machine on waking one another.
inline constexpr int kWideThreads = 1;

// What the cores spend goes by the number of transfers, and hardly by their size. So chunks shrink eight
// times less than links do. Prompts have half as many of them, so that waits are four times those of the
// standard run.
inline double WideScale(double link_gbit_per_s) { return std::min(1.0, 8 * link_gbit_per_s / 10); }
inline constexpr double kWideLongestPromptBytes = kLongestPromptBytes / 2;

}  // namespace kvtarn::bench
