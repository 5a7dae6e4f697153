// How many buffers (staging.h) a drive gets, and of what size. They lie beside --memory, so a node's drives
// divide one allowance. None borrows from another, so one that hangs can hold only its own.
#pragma once

#include <algorithm>
#include <bit>

#include "node/shell/disk/staging.h"

namespace kvtarn::node {

// Readers of one replica are to share a disk read if they are within so many bytes of each other.
inline constexpr uint64_t kSharedBytes = 48 << 20;

// A drive needs so many. If its share has no room for them, they are made smaller.
inline constexpr size_t kFewestBuffers = 4;

// The defaults are all that a drive keeps: 56 MiB.
struct BufferPlan {
  size_t total() const { return serving + 2 * threads * in_flight; }

  size_t threads = 4;    // That write and read whole payloads.
  size_t in_flight = 4;  // Each thread has so many for writes, and as many for reads.
  size_t serving = 80;   // For clients. They hold a 40 MB chunk, for its next reader.
  size_t reserve = 32;   // So many more, while readers are slow to take what they have been handed.
  uint64_t buffer_bytes = Staging::kBufferBytes;
};

// A node may take 3% and 128 MiB beyond its memory. Its tables get 2.5% and 44 MiB of that (LimitsFor), and
// the program, its heap and its sockets need some 40 MiB. Each drive's threads and catalogue take 384 KiB,
// of which the kept buffers pay a third, and the reserve the rest.
inline BufferPlan BuffersFor(uint64_t memory_bytes, size_t drives) {
  drives = std::clamp<size_t>(drives, 1, kMaxDrives);
  const uint64_t kept_bytes = (memory_bytes / 250 + (24 << 20) - (drives - 1) * (128 << 10)) / drives;
  const uint64_t reserve_bytes = (kMaxDrives - drives + 1) * (256 << 10) / drives;
  const uint64_t buffer_bytes = std::min(Staging::kBufferBytes, std::bit_floor(kept_bytes / kFewestBuffers));
  const size_t share = std::min<size_t>(kept_bytes / buffer_bytes, BufferPlan().total());
  const size_t threads = std::clamp<size_t>(share / 6, 1, BufferPlan().threads);
  const size_t in_flight = std::clamp<size_t>(share / 24, 1, BufferPlan().in_flight);
  // With none, reads that sit on every place would leave no buffer for one that takes a place from them.
  const size_t reserve = std::max<size_t>((kept_bytes + reserve_bytes) / buffer_bytes - share, 1);
  return {threads, in_flight, share - 2 * threads * in_flight, reserve, buffer_bytes};
}

}  // namespace kvtarn::node
