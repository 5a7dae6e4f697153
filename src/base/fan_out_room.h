// How much of a node's memory fan-out copies may take, and for how long. The node enforces it, and leaders do
// not ask for more.
#pragma once

#include <cstdint>

#include "base/timing.h"

namespace kvtarn {

// Copies may push replicas out to SSD, so together they get half the memory at most.
constexpr uint64_t FanOutRoom(uint64_t memory_bytes) { return memory_bytes / 2; }

// A lookup is enough to cause a copy, and a reader can name any node as its own. So the copies that one
// tenant's narrow tokens cause get much less: 3 GB of a node of 96 GB, which is still several whole prompts.
// `tenant` is that of wire::Lookup, and zero for the pool's own token.
constexpr uint64_t FanOutRoom(uint64_t memory_bytes, uint64_t tenant) {
  return tenant == 0 ? FanOutRoom(memory_bytes) : memory_bytes / 32;
}

// In a full pool, copies may evict replicas for as long as all of a node's copies fit in this.
constexpr uint64_t DisplacingRoom(uint64_t memory_bytes) { return memory_bytes / 3; }

// The longest that a copy stays with no reader. Its memory is wiped within another Timing::max_lease, and
// together they must be well within the bound of docs/erasure.md.
inline Duration LongestCopyLife(const Timing& timing) { return timing.max_lease * 3 / 2; }

}  // namespace kvtarn
