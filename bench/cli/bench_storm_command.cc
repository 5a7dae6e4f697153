// kvtarn bench storm.
#include "base/status.h"
#include "bench/cli/bench_flags.h"
#include "bench/storm/storm.h"

namespace kvtarn::cli {
namespace {

struct StormFlags {
  uint32_t writers = 900;
  uint32_t chunks = 16;
  uint64_t chunk_bytes = 4 << 20;
  bench::StormOptions storm;
  BenchPoolFlags pool;
  PartFlags parts;
  ResultFlags result;
};

absl::Status Storm(StormFlags& flags) {
  KVTARN_TRY(Check(flags.parts, flags.pool));
  if (flags.parts.part > 0) flags.pool.asks = bench::Pool::Asks::kNobody;
  const auto pool = OpenPool(flags.pool);
  KVTARN_TRY(pool.status());

  bench::StormSetup& setup = flags.storm.setup;
  setup.set_run(RunId(flags.parts));
  setup.set_parts(flags.parts.parts);
  setup.set_writers(flags.writers * flags.parts.parts);
  setup.set_chunks(flags.chunks);
  setup.set_chunk_bytes(flags.chunk_bytes);
  setup.set_replicas(flags.pool.spec.replicas);
  setup.set_start_at(flags.parts.start_at);
  flags.storm.part = flags.parts.part;
  const auto record = bench::Storm(**pool, flags.storm);
  KVTARN_TRY(record.status());
  bench::Part part;
  *part.mutable_storm() = *record;
  return Finish(std::move(part), flags.parts, flags.result);
}

}  // namespace

void AddBenchStormCommand(Command& bench) {
  Command& storm = bench.Subcommand("storm", "Have a crowd of writers publish the same prompt at once");
  auto& flags = storm.Keep<StormFlags>();
  storm.Add("--writers", flags.writers, "Writer processes on this machine", 1, 5000);
  storm.Add("--chunks", flags.chunks, "The prompt's length", 1, 1024);
  storm.AddSize("--chunk-bytes", flags.chunk_bytes, "The size of each chunk", 64, kMaxObjectBytes);
  storm.Add("--timeout", flags.storm.timeout, "Of each call");
  storm.Add("--kill", flags.storm.kill_share, "The share of the writers to kill, at random", 0, 1);
  storm.Add("--kill-within", flags.storm.kill_within, "How long after the start the last may be killed");
  AddBenchPoolFlags(storm, flags.pool);
  AddPartFlags(storm, flags.parts);
  AddResultFlags(storm, flags.result);
  storm.Run([&flags] { return Storm(flags); });
}

}  // namespace kvtarn::cli
