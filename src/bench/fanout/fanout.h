// The hot prompt: a crowd of readers asks for one prompt at once, with no hint that it is hot.
//
// First one reader restores a prompt of the same shape alone. Then, after a quiet spell, the crowd comes. All
// the while a bystander reads other chunks, to show what the storm does to other traffic.
#pragma once

#include <optional>

#include "bench/fault.h"
#include "bench/pool.h"
#include "bench/report.h"

namespace kvtarn::bench {

struct FanoutOptions {
  uint32_t readers = 900;  // Of all the parts together, as is the bystanders' rate.
  uint32_t chunks = 1;
  uint64_t chunk_bytes = 40'000'000;
  int replicas = 0;
  Duration window = 1s;  // The readers arrive evenly over this.
  Duration timeout = 60s;
  double other_reads_per_s = 100;
  // For this part's readers, who wait if it runs out. Zero: a third of what is free.
  uint64_t buffer_bytes = 0;
  std::vector<std::string> local_nodes;  // This part's readers take these in turn as their own.
  std::optional<Fault> fault;            // Timed from the first reader's arrival.

  uint32_t parts = 1;
  uint32_t part = 0;
  double start_at = 0;
  uint64_t run_id = 0;
};

// Part 0 publishes the prompts and reports on the whole run. The others hand it their samples through the
// pool, and report on their own readers only.
absl::StatusOr<Report> RunFanout(const Pool& pool, const FanoutOptions& options);

}  // namespace kvtarn::bench
