// kvtarn bench meta.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "base/status.h"
#include "bench/cli/bench_flags.h"
#include "bench/meta/meta_bench.h"

namespace kvtarn::cli {
namespace {

constexpr uint32_t kLeasesAtAFault = 200'000;

struct MetaBenchFlags {
  bench::MetaBenchOptions options;
  bool kill_leader = false;
  bool json = false;
};

absl::Status Measure(MetaBenchFlags& flags) {
  bench::MetaBenchOptions& options = flags.options;
  if (options.replicas > options.nodes) return absl::InvalidArgumentError("--replicas is more than --nodes");
  if (options.heads > 1 &&
      (options.prompt_chunks % (4 * options.heads) != 0 || options.objects % options.heads != 0)) {
    return absl::InvalidArgumentError(
        "--prompt-chunks must be a multiple of four times --heads, and --objects a multiple of --heads");
  }
  if (flags.kill_leader) options.faults.insert(options.faults.begin(), "kill");
  for (const std::string& fault : options.faults) {
    if (bench::StrikesServers(fault) || std::ranges::count(bench::kFleetFaults, fault) > 0) continue;
    return absl::InvalidArgumentError(absl::StrCat("--fault is one of ",
                                                   absl::StrJoin(bench::kMetaFaults, ", "), ", ",
                                                   absl::StrJoin(bench::kFleetFaults, ", ")));
  }
  if (std::ranges::any_of(options.faults, bench::StrikesServers) && options.leases == 0)
    options.leases = kLeasesAtAFault;
  if (options.quota > 0 && options.quota < 2 && std::ranges::any_of(options.faults, bench::StrikesServers)) {
    return absl::InvalidArgumentError(
        "with a --quota under 2 no server may be struck, since the audit needs its count of evictions");
  }
  const absl::StatusOr<bench::Report> report = bench::RunMetaBench(options);
  KVTARN_TRY(report.status());
  bench::PrintReport(*report, flags.json);
  for (const char* broken : {"lost_objects", "lease_violations", "wrong_answers", "answers_without_round"}) {
    if (report->at(broken) != 0) return absl::DataLossError(absl::StrCat(broken, " is not zero"));
  }
  return absl::OkStatus();
}

}  // namespace

void AddBenchMetaCommand(Command& bench) {
  Command& command = bench.Subcommand("meta", "Drive real metadata servers with stand-in clients and nodes");
  auto& flags = command.Keep<MetaBenchFlags>();
  bench::MetaBenchOptions& options = flags.options;
  command.Add("--objects", options.objects, "Keys in the pool", 1, 1'000'000'000);
  command.Add("--replicas", options.replicas, "Whole copies of each, in place of pieces with parity", 0, 5);
  command.Add("--nodes", options.nodes, "Stand-in nodes", 2, 15'000);
  command.Add("--clients", options.clients, "Stand-in clients; 0 for one beside each node", 0, 60'000);
  command.Add("--bare", options.bare, "Use no token, and no lookup before each restore");
  command.Add("--plain-keys", options.plain_keys, "Do not group the keys");
  command.Add("--prompt-chunks", options.prompt_chunks,
              "The mean length of a restore; a publish is a quarter of it", 4, 2048);
  command.Add("--heads", options.heads,
              "The keys of one chunk, as vLLM makes one for each KV head; other flags count each as a chunk",
              1, 64);
  command.Add("--run-bytes", options.run_bytes,
              "The most in one run; 0 for the client's own limit, and 1 for no runs", 0, 256 << 20);
  command.Add("--meta", options.meta, "Metadata servers", 1, 32);
  command.Add("--lookups", options.lookups_per_s, "Chunks restored a second; renewals come on top", 0, 1e8);
  command.Add("--puts", options.puts_per_s, "Puts a second, and hence evictions", 0, 1e7);
  command.Add("--object-bytes", options.object_bytes, "The size of each object", 1, 256 << 20);
  command.Add("--node-memory-bytes", options.node_memory_bytes, "What each node says that it has", 1 << 20,
              1e15);
  command.Add("--chunk-ms", options.chunk_ms, "How long an object's bytes take to move", 0.001, 1000);
  command.Add("--drive-writes-per-day", options.drive_writes_per_day,
              "The write budget of each node's 2 TB SSD; 0 for none", 0, 1e6);
  command.Add("--seconds", options.seconds, "How long to measure, before any fault", 0.1, 3600);
  command.Add("--leases", options.leases, "Objects kept under long leases; if a server is struck, 200000", 0,
              100'000'000);
  command.Add("--kill-leader", flags.kill_leader, "The same as --fault kill");
  command
      .Add("--fault", options.faults,
           "Then: node, rack, drain or removes; or kill, pause or cut the busiest leader; or lose-all")
      .Shown("FAULT");
  command.Add("--fault-seconds", options.fault_seconds, "The longest that a repair or a drain is watched", 1,
              3600);
  command.Add("--tenants", options.tenants, "Share the objects among this many tenants", 1, 3000);
  command.Add("--quota", options.quota,
              "Limit each to this many times what it holds at first; under 1, the quotas do the evicting", 0,
              1e3);
  command.Add("--all-leaders-on-one", options.all_leaders_on_one,
              "Begin with one server leading every shard");
  command.Add("--ramp", options.ramp, "Last, measure at 2, 3... up to this many times the rates", 1, 100);
  command.Add("--drivers", options.drivers, "Processes for the clients, and again for the nodes", 0, 16);
  command.Add("--meta-flag", options.meta_flags, "A flag for the metadata servers");
  command.Add("--json", flags.json, "Print the result as JSON");
  command.Run([&flags] { return Measure(flags); });
}

}  // namespace kvtarn::cli
