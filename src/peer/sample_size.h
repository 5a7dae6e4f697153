// The size of the sample that trials and probes move (node/trials/sample.h).
#pragma once

#include <algorithm>

#include "base/checksum.h"

namespace kvtarn {

// It is more than fits in the largest IP packet.
inline constexpr uint32_t kSampleBytes = 64 << 10;
// The same, for logic that the simulator runs, where blocks are tiny.
inline uint32_t SampleBytes() { return std::min<uint64_t>(kSampleBytes, 2 * BlockBytes()); }
static_assert(kSampleBytes <= 2 * kBlockBytes);

}  // namespace kvtarn
