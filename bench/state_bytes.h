// Made-up attention state in bfloat16, which packs about as well as a real model's, and no better.
//
// Values are normal, with a scale for each plane, each channel and each token. tests/unit/bench holds them to
// the entropies of real state (journal/agents-benchmark.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "kvtarn/layout.h"

namespace kvtarn::bench {

// It is an array of blocks x planes x tokens x channels.
inline constexpr size_t kStatePlanes = 4;
inline constexpr size_t kStateBlockTokens = 16;
inline constexpr size_t kStateRow = 128;
inline constexpr size_t kStateBlockBytes = kStatePlanes * kStateBlockTokens * kStateRow * sizeof(uint16_t);
inline constexpr Layout kStateLayout{
    .planes = kStatePlanes, .block_tokens = kStateBlockTokens, .row = kStateRow};

// Each value follows from its position.
void FillWithState(std::span<uint16_t> values);

}  // namespace kvtarn::bench
