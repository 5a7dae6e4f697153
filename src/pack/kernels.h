// The codec's inner loops, which are written once and compiled for each instruction set.
//
// Bytes need no alignment. `bases` has a pointer for each unit, to its values' bases as bfloat16.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "pack/format.h"

namespace kvtarn::pack {

// How many words past its last patch `pack` may write.
inline constexpr size_t kPatchSlack = 4;

struct Kernels {
  std::string_view name;
  // Packs the whole units of one tile, and returns how many patches they needed. It prefetches a tile at
  // `later`.
  size_t (*pack)(const std::byte* raw, const uint16_t* const* bases, size_t units, std::byte* words,
                 uint16_t* patches, const std::byte* later);
  // The reverse, but for the patches.
  void (*unpack)(const std::byte* words, const uint16_t* const* bases, size_t units, uint16_t* values);
  // Chooses the base exponents of one line of channels, from so many lines of their values, end to end.
  void (*choose)(const uint16_t* lines, size_t count, uint8_t* bases);
  // Copies from memory, and prefetches what follows.
  void (*fetch)(const std::byte* from, size_t bytes, void* to);
  // Writes past the cache. Other threads see the bytes after StreamFence.
  void (*stream)(const std::byte* from, size_t bytes, std::byte* to);
};

void StreamFence();

// Those that this processor runs: the fastest first, and the scalar ones last.
std::span<const Kernels> SupportedKernels();

// Tests try the others.
#ifdef KVTARN_PROBES
inline thread_local size_t simulated_kernels = 0;
inline const Kernels& ChosenKernels() { return SupportedKernels()[simulated_kernels]; }
#else
inline const Kernels& ChosenKernels() { return SupportedKernels().front(); }
#endif

}  // namespace kvtarn::pack
