// The hot prompt: a crowd of readers asks for one prompt at once, with no hint that it is hot.
//
// First one reader restores a prompt of the same shape alone. Then, after a quiet spell, the crowd comes. All
// the while there is other traffic, to show what the storm does to it.
#pragma once

#include <optional>

#include "bench/fanout/fanout.pb.h"
#include "bench/fanout/other_load.h"
#include "bench/fault.h"
#include "bench/pool.h"

namespace kvtarn::bench {

struct FanoutOptions {
  uint32_t readers = 900;  // Of all the parts together, as is the bystanders' rate.
  uint32_t ranks = 1;      // So many readers come to one server at one instant.
  uint32_t chunks = 1;
  uint64_t chunk_bytes = 40'000'000;
  bool from_ssd = false;
  int replicas = 0;
  Duration window = 1s;  // The readers arrive evenly over this.
  Duration timeout = 60s;
  bool spread_others = false;  // The other reads are made by every server of a fleet, and from all its nodes.
  double other_reads_per_s = 100;
  // For this part's readers, who wait if it runs out. Zero: a third of what is free.
  uint64_t buffer_bytes = 0;
  std::vector<std::string> local_nodes;  // This part's readers take these in turn as their own.
  // Timed from the first reader's arrival. The victim may be a kind of the prompt's own: see victim.h.
  std::optional<Fault> fault;

  // With a fleet, each reader is a process with a buffer of its own, and they take the servers in turn.
  const Fleet* fleet = nullptr;
  OtherLoadOptions load;

  uint32_t parts = 1;
  uint32_t part = 0;
  double start_at = 0;
  uint64_t run_id = 0;
};

// Part 0 publishes the prompts and watches the pool. Makes crews, so this process must have no other thread.
absl::StatusOr<FanoutRecord> RunFanout(const Pool& pool, const FanoutOptions& options);

}  // namespace kvtarn::bench
