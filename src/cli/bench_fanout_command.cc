#include "base/status.h"
#include "bench/fanout/fanout.h"
#include "cli/bench_flags.h"

namespace kvtarn::cli {
namespace {

struct FanoutFlags {
  bench::FanoutOptions options;
  BenchPoolFlags pool{.spec = {.nodes = 16, .memory_bytes = 256 << 20}};
  PartFlags parts;
  std::string local_node;
  std::string fault;
  bool json = false;
};

absl::Status Fanout(FanoutFlags& flags) {
  KVTARN_TRY(Check(flags.parts, flags.pool));
  if (flags.parts.part > 0 && flags.local_node != "each") flags.pool.asks = bench::Pool::Asks::kNobody;
  const auto pool = OpenPool(flags.pool);
  KVTARN_TRY(pool.status());

  bench::FanoutOptions& options = flags.options;
  options.replicas = flags.pool.spec.replicas;
  options.parts = flags.parts.parts;
  options.part = flags.parts.part;
  options.start_at = flags.parts.start_at;
  options.run_id = RunId(flags.parts);
  if (flags.local_node == "each") {
    for (const auto& node : (*pool)->Survey().nodes) options.local_nodes.push_back(node.name());
  } else if (!flags.local_node.empty()) {
    options.local_nodes = {flags.local_node};
  }
  if (!flags.fault.empty()) {
    const auto fault = bench::Fault::Parse(flags.fault, (*pool)->servers());
    KVTARN_TRY(fault.status());
    options.fault = *fault;
  }

  const auto report = bench::RunFanout(**pool, options);
  KVTARN_TRY(report.status());
  bench::PrintReport(*report, flags.json);
  return report->at("wrong_chunks") == 0 ? absl::OkStatus()
                                         : absl::DataLossError("wrong bytes were restored");
}

}  // namespace

void AddBenchFanoutCommand(Command& bench) {
  Command& fanout = bench.Subcommand("fanout", "Have a crowd of readers restore one prompt at once");
  auto& flags = fanout.Keep<FanoutFlags>();
  bench::FanoutOptions& options = flags.options;
  fanout.Add("--readers", options.readers, "How many, on all the machines together", 1, 100'000);
  fanout.Add("--chunks", options.chunks, "The prompt's length", 1, kMaxKeysPerCall);
  fanout.AddSize("--chunk-bytes", options.chunk_bytes, "The size of each chunk", 1, kMaxObjectBytes);
  fanout.Add("--window", options.window, "The readers arrive evenly over this time", 0s);
  fanout
      .Add("--local-node", flags.local_node,
           "The node on this machine; 'each' has the readers take the pool's nodes in turn")
      .Shown("NAME");
  fanout.Add("--other-reads", options.other_reads_per_s, "Reads of other 1 MB chunks each second, in all", 0,
             1e6);
  fanout.AddSize("--buffers", options.buffer_bytes,
                 "The most buffer memory here; 0 is a third of what is free");
  fanout.Add("--timeout", options.timeout, "A restore that takes longer has failed");
  fanout
      .Add("--fault", flags.fault,
           "Kill, pause or slow a server, timed from the first reader: kill:store-c@0.5")
      .Shown("KIND:SERVER@SECONDS");
  AddBenchPoolFlags(fanout, flags.pool);
  AddPartFlags(fanout, flags.parts);
  fanout.Add("--json", flags.json, "Print the result as JSON");
  fanout.Footer(
      "To compare, add --meta-flag=--no-fan-out. In a run in parts, part 0 reports on them all, and "
      "needs\ntime before --start-at to publish the prompt and time a lone reader.");
  fanout.Run([&flags] { return Fanout(flags); });
}

}  // namespace kvtarn::cli
