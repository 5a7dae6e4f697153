// The shape of one simulated pool. The defaults suit a scenario; a campaign draws everything from its seed.
#pragma once

#include "base/checksum.h"
#include "base/parity.h"
#include "base/timing.h"
#include "peer/schedule.h"
#include "sim/ports.h"

namespace kvtarn::sim {

struct Settings {
  static Settings Draw(uint64_t seed);
  std::string Describe() const;
  std::string RackOf(size_t process_index) const;

  uint32_t metas = 3;
  uint32_t nodes = 3;
  uint32_t racks = 2;  // Zero for no labels.
  uint32_t clients = 2;
  uint32_t shards = 1;
  uint32_t replicas = 2;             // Zero for pieces with parity,
  uint32_t least_piece_bytes = 100;  // of at least this length.
  uint32_t object_bytes = 1000;      // The largest.
  uint64_t block_bytes = kBlockBytes;
  uint64_t memory_bytes = 8000;  // Of each node.
  uint64_t ssd_bytes = 0;        // Of each of its drives.
  uint32_t drives = 1;
  Duration scrub_period = 7 * 24h;
  Duration disk_latency = 2ms;  // At most.
  double drive_writes_per_day = 0;
  size_t lone_puts = 4;
  uint64_t link_bytes_per_s = 0;  // What each node tells the leaders, who plan fan-out by it.
  uint64_t cap_bytes_per_s = 0;   // What each node keeps to.
  uint64_t least_range_bytes = LinkSettings().least_range_bytes;
  uint32_t bars_per_pack = 512;
  uint32_t lanes = 2;  // Of each metadata server.
  Timing timing;
  bool packs = false;       // Most clients have a layout.
  uint32_t group_keys = 0;  // The most in a group. Zero if no key is grouped.
  // Who keeps near copies. With two keepers, the clients are on two servers.
  enum class Near { kNone, kByNode, kByRank };
  Near near = Near::kNone;
  uint32_t keepers = 1;
  uint64_t near_bytes = 8000;  // Of each region.
  Port port;                   // Of every process, when no fault has changed it.
  Shape shape = {};
};

}  // namespace kvtarn::sim
