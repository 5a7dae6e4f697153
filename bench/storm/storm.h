// A publish storm: a crowd of client processes put the same prompt at the same instant.
//
// Each writer's bytes are its own, so a reader can tell whose were published, and that no two were mixed.
#pragma once

#include <absl/status/statusor.h>

#include "base/time.h"
#include "bench/pool.h"
#include "bench/report.h"
#include "bench/storm/storm.pb.h"

namespace kvtarn::bench {

struct StormOptions {
  StormSetup setup;
  uint32_t part = 0;  // This machine runs the writers whose number leaves this remainder.
  Duration timeout = 30s;
  // This share of the writers is killed, each at a random moment within this long of the start.
  double kill_share = 0;
  Duration kill_within = 200ms;
};

// Makes a crew, so this process must have no other thread.
absl::StatusOr<StormRecord> Storm(const Pool& pool, const StormOptions& options);

// Has "promises_kept": no chunk was stored twice, and every reader got the bytes of the one who stored it.
Report Summarize(const StormRecord& record);

}  // namespace kvtarn::bench
