// One run: a pool drawn from a seed takes traffic under faults, and must then recover.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sim/scheduler.h"

namespace kvtarn::sim {

class World;
struct Item;

struct RunOptions {
  bool tracing = false;
  bool digest_messages = false;
  bool operated = false;  // By an Operator, in place of the workload and the nemesis.
  bool restored = false;  // Likewise, as restores.h says.
};

struct RunResult {
  std::string failure;  // Empty if it passed.
  uint64_t digest = 0;
  uint64_t events = 0;
  Duration simulated{};
};

RunResult Run(uint64_t seed, const RunOptions& options);

// Ends all faults, then fails the run unless the pool gets well within a bound: it becomes ready, each of
// `items` can be read or written, every object gets its replicas back, and no space stays reserved, pinned or
// leased.
void CheckRecovery(World& world, const std::vector<Item>& items);

}  // namespace kvtarn::sim
