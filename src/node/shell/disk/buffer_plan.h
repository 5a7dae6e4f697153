// How many buffers (staging.h) a drive gets. They lie beside --memory, so a node's drives share one
// allowance.
#pragma once

#include <algorithm>

#include "node/shell/disk/staging.h"

namespace kvtarn::node {

// Readers of one replica are to share a disk read if they are within so many buffers of each other.
inline constexpr size_t kSharedBuffers = (48 << 20) / Staging::kBufferBytes;

// The defaults are all that a drive can use: 56 MiB.
struct BufferPlan {
  size_t total() const { return serving + 2 * threads * in_flight; }

  size_t threads = 4;    // That write and read whole payloads.
  size_t in_flight = 4;  // Each thread has so many for writes, and as many for reads.
  size_t serving = 80;   // For clients. They hold a 40 MB chunk, for its next reader.
};

// A node may take 3% and 128 MiB beyond its memory. Its tables get 2.5% and 44 MiB of that (LimitsFor), and
// the program, its heap and its sockets need some 40 MiB.
inline BufferPlan BuffersFor(uint64_t memory_bytes, size_t drives) {
  const uint64_t allowance = memory_bytes / 250 + (24 << 20);
  const size_t share = std::clamp<size_t>(allowance / Staging::kBufferBytes / std::max<size_t>(drives, 1), 4,
                                          BufferPlan().total());
  const size_t threads = std::clamp<size_t>(share / 6, 1, BufferPlan().threads);
  const size_t in_flight = std::clamp<size_t>(share / 24, 1, BufferPlan().in_flight);
  return {threads, in_flight, share - 2 * threads * in_flight};
}

}  // namespace kvtarn::node
