// What `kvtarn bench meta` is asked to do.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace kvtarn::bench {

struct MetaBenchOptions {
  uint32_t objects = 1'000'000;  // Each has two replicas.
  uint32_t nodes = 100;          // And as many clients.
  int meta = 3;
  double lookups_per_s = 120'000;  // Keys, in batches the size of a prompt.
  double puts_per_s = 15'000;      // Each causes an eviction, since the nodes are full.
  double seconds = 10;
  uint32_t leases = 0;  // Objects that are kept under the longest lease, besides those of the lookups.
  std::vector<std::string> faults;
  // Last, the rates are raised to twice, three times... up to this many times themselves, while the servers
  // keep up.
  int ramp = 1;
  bool all_leaders_on_one = false;
  int drivers = 0;  // Processes that play the clients, and again the nodes. Zero goes by the rates.
  std::vector<std::string> meta_flags;
};

}  // namespace kvtarn::bench
