// What a metadata server's logic is told when it starts.
#pragma once

#include <optional>
#include <string>

#include "base/parity.h"
#include "base/timing.h"
#include "wire/actor.h"

namespace kvtarn::meta {

struct MetaConfig {
  std::string name;
  Address address;  // Where the others reach it.
  // These count only for the server that creates the pool.
  uint32_t shards = 64;
  uint32_t replicas = 0;  // Whole copies of each object; zero for pieces with parity.
  Timing timing;
  std::optional<uint32_t> least_piece_bytes = {};  // For the simulator, whose objects are tiny.
  std::optional<uint32_t> bars_per_pack = {};      // Likewise, since its Removes are few.
  uint32_t lanes = 1;                              // See lane.h.
  uint64_t machine = 0;                            // See net/machine.h.
  bool no_fan_out = false;
  bool keep_leaders = false;  // Never hand a shard over merely to even the load.
  Shape shape = {};           // Counts only for the server that creates the pool.
};

}  // namespace kvtarn::meta
