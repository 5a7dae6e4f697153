// The bytes that a trial moves (trials.h). They are the same in every node, and never change.
#pragma once

#include "node/replicas/sources.h"

namespace kvtarn::node {

// It is more than fits in the largest IP packet.
inline constexpr uint32_t kSampleBytes = 64 << 10;
// The same, for logic that the simulator runs, where blocks are tiny.
inline uint32_t SampleBytes() { return std::min<uint64_t>(kSampleBytes, 2 * BlockBytes()); }
static_assert(kSampleBytes <= 2 * kBlockBytes);

Checksum SampleSum();

// Never null. Only a request for the whole sample is granted.
std::unique_ptr<Source> ReadSample(const wire::Read& request);

}  // namespace kvtarn::node
