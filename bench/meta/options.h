// What `kvtarn bench meta` is asked to do.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace kvtarn::bench {

struct MetaBenchOptions {
  uint32_t objects = 1'000'000;  // Keys. An eighth of them are in memory.
  uint32_t replicas = 0;  // Whole copies of each. Zero means the pool's default, which is pieces with parity.
  uint32_t nodes = 100;
  uint32_t clients =
      0;  // They share the nodes' machines evenly. Zero is one for each, as far as descriptors allow.
  bool bare = false;  // No token, and no lookup before each restore.
  bool plain_keys = false;
  uint32_t prompt_chunks = 32;  // In the mean restore. The mean publish has a quarter as many.
  uint32_t heads = 1;           // So many consecutive keys are one chunk of a prompt, as from vLLM's ranks.
  uint64_t run_bytes = 0;       // The most in one run. Zero is what a real client allows.
  int meta = 3;
  double lookups_per_s = 120'000;  // Chunks restored, a prompt at a time. Renewals come on top.
  double puts_per_s = 15'000;      // Each causes an eviction, since the nodes are full.
  uint64_t object_bytes = 22'000'000;
  uint64_t node_memory_bytes = uint64_t{96} << 30;
  double chunk_ms = 500.0 / 32;     // How long one object's bytes take to move, between any two places.
  double drive_writes_per_day = 3;  // Of a 2 TB SSD in each node. Zero means no limit.
  double seconds = 10;
  uint32_t leases = 0;  // Objects that are kept under the longest lease, besides those of the lookups.
  std::vector<std::string> faults;
  double fault_seconds = 60;  // A repair, a drain or a burst of Removes is watched for at most this long.
  // Last, the rates are raised to twice, three times... up to this many times themselves, while the servers
  // keep up.
  int ramp = 1;
  uint32_t tenants = 1;  // They share the objects equally.
  double quota = 0;  // Each tenant's limit, as a multiple of the space that it takes at first. Zero is none.
  bool all_leaders_on_one = false;
  int drivers = 0;  // Processes that play the clients, and again the nodes. Zero goes by the rates.
  std::vector<std::string> meta_flags;
};

}  // namespace kvtarn::bench
