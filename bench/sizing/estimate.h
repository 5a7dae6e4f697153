// What a pool of some size would do with a trace. docs/operations.md says how near a real pool that is.
#pragma once

#include "base/parity.h"
#include "bench/replay/trace.h"

namespace kvtarn::bench {

struct PoolSize {
  uint32_t nodes = 0;
  uint64_t memory_bytes = 0;  // Of each node.
  uint64_t ssd_bytes = 0;
  double drive_writes_per_day = 0;  // Zero means no limit.
  uint32_t replicas = 0;            // Whole copies. Zero means pieces.
  bool packed = false;              // The trace's chunks are state that packs.
  Shape shape = {};
};

// Of the trace's time after the warm-up (bench/replay/plan.h). Rates are the whole pool's.
struct Estimate {
  double hit_rate = 0;  // By bytes.
  double reads_per_s = 0;
  double puts_per_s = 0;
  double network_bytes_per_s = 0;  // Each leaves one server and enters one.
  double ssd_bytes_per_s = 0;      // Written.
  uint32_t metadata_servers = 0;
};

// The trace must last some time.
Estimate EstimatePool(const Trace& trace, const PoolSize& pool);

}  // namespace kvtarn::bench
