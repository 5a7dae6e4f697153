// How much is remembered for the day when etcd is restored. docs/restores.md says what happens beyond each
// bound.
#pragma once

#include <cstddef>

namespace kvtarn::meta {

struct MemoryBounds {
  size_t eras = 2048;
  size_t eras_per_volume = 256;  // Part of the stored format (past_eras.h).
  size_t removed_quotas = 128;
  // About 100,000 Removes that were made one at a time, and more that came together.
  size_t written_bytes = 16 << 20;
};

// The simulator shrinks them, so that its short runs pass them.
#ifdef KVTARN_PROBES
inline thread_local MemoryBounds simulated_memory_bounds;
inline MemoryBounds Remembered() { return simulated_memory_bounds; }
#else
constexpr MemoryBounds Remembered() { return {}; }
#endif

}  // namespace kvtarn::meta
