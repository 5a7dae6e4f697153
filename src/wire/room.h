// How much a node can take without evicting. A leader reckons it from a heartbeat, and the node itself from
// the same figures as they are now.
#pragma once

#include <algorithm>

#include "wire/node.pb.h"

namespace kvtarn::wire {

// Its memory and its drives, less the space that a full file system denies them.
inline uint64_t CapacityOf(const NodeStats& stats) {
  return stats.memory_bytes() + stats.ssd_bytes() - std::min(stats.ssd_bytes(), stats.ssd_denied_bytes());
}

// This leaves out twice what a node keeps free (node/eviction/headroom.cc and node/ssd/ssd_tier.cc), and more
// on a small drive.
inline uint64_t RoomOf(const NodeStats& stats) {
  const uint64_t memory = stats.memory_bytes(), ssd = CapacityOf(stats) - memory;
  const uint64_t kept_free = stats.ssd_bytes() == 0
                                 ? memory / 32
                                 : std::min(memory / 4, uint64_t{4} << 30) +
                                       std::max(ssd / 128, std::min(ssd / 32, uint64_t{256} << 20));
  const uint64_t usable = memory + ssd - kept_free;
  return usable - std::min(usable, stats.memory_used_bytes() + stats.ssd_used_bytes());
}

// An empty node has nothing to evict, so it can take even a replica that fills it.
inline bool HasRoomFor(const NodeStats& stats, uint64_t bytes) {
  return RoomOf(stats) >= bytes || stats.replicas() == 0;
}

// Whether a new replica would have to wait for drives that take no writes.
inline bool IsBlockedFor(const NodeStats& stats, uint64_t bytes) {
  return stats.ssd_ailing() && stats.memory_used_bytes() + bytes > stats.memory_bytes() / 8 * 7;
}

}  // namespace kvtarn::wire
