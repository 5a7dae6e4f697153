// What the benchmarks' commands share. Each has a file here, and a line in bench_command.cc.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "bench/part.h"
#include "bench/pool.h"
#include "cli/command.h"
#include "cli/pool_flags.h"

namespace kvtarn::cli {

void AddBenchReplayCommand(Command& bench);
void AddBenchRateCommand(Command& bench);
void AddBenchStormCommand(Command& bench);
void AddBenchFanoutCommand(Command& bench);
void AddBenchMetaCommand(Command& bench);

// A pool that exists, or else the one to start.
struct BenchPoolFlags {
  PoolFlags named;
  bool narrow_token = false;
  bench::Pool::Asks asks = bench::Pool::Asks::kEveryServer;
  launch::PoolSpec spec;  // Set the benchmark's defaults before AddBenchPoolFlags.
};

void AddBenchPoolFlags(Command& command, BenchPoolFlags& flags);
absl::StatusOr<std::unique_ptr<bench::Pool>> OpenPool(BenchPoolFlags& flags,
                                                      const bench::Fleet* fleet = nullptr,
                                                      const bench::FleetNodes& nodes = {});

// Has a pool that is yet to start cut chunks of this scale as it would cut them at full size.
void ScalePieces(launch::PoolSpec& spec, double scale);
// Gives its nodes so many threads, unless --node-flag says otherwise.
void SetNodeThreads(launch::PoolSpec& spec, int threads);

// For a run from several machines, each of which plays one part.
struct PartFlags {
  uint32_t parts = 1;
  uint32_t part = 0;
  double start_at = 0;  // For bench::SharedStart.
};

void AddPartFlags(Command& command, PartFlags& flags);
absl::Status Check(const PartFlags& flags, const BenchPoolFlags& pool);
// Goes into every key, so that no earlier run's keys are met. It is the same in every part.
uint64_t RunId(const PartFlags& flags);

struct ResultFlags {
  std::string record;
  bench::Output output;
};

// --brief and --requests.
void AddReplayOutputFlags(Command& command, bench::Output& output);
void AddResultFlags(Command& command, ResultFlags& flags);
// Reports on this machine's part, of which the record has been filled in, and keeps it if asked to.
absl::Status Finish(bench::Part part, const PartFlags& parts, const ResultFlags& result);

}  // namespace kvtarn::cli
