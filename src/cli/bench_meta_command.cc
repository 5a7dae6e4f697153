// kvtarn bench meta.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "base/status.h"
#include "bench/meta/meta_bench.h"
#include "cli/bench_flags.h"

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
  if (flags.kill_leader) options.faults.insert(options.faults.begin(), "kill");
  for (const std::string& fault : options.faults) {
    if (std::ranges::count(bench::kMetaFaults, fault) > 0) continue;
    return absl::InvalidArgumentError(
        absl::StrCat("--fault is one of ", absl::StrJoin(bench::kMetaFaults, ", ")));
  }
  if (!options.faults.empty() && options.leases == 0) options.leases = kLeasesAtAFault;
  const absl::StatusOr<bench::Report> report = bench::RunMetaBench(options);
  KVTARN_TRY(report.status());
  bench::PrintReport(*report, flags.json);
  for (const char* broken : {"lost_objects", "lease_violations", "wrong_answers"}) {
    if (report->at(broken) != 0) return absl::DataLossError(absl::StrCat(broken, " is not zero"));
  }
  return absl::OkStatus();
}

}  // namespace

void AddBenchMetaCommand(Command& bench) {
  Command& command = bench.Subcommand("meta", "Drive real metadata servers with stand-in clients and nodes");
  auto& flags = command.Keep<MetaBenchFlags>();
  bench::MetaBenchOptions& options = flags.options;
  command.Add("--objects", options.objects, "Objects in the pool, each with two replicas", 1, 1'000'000'000);
  command.Add("--nodes", options.nodes, "Stand-in nodes, and as many clients", 2, 9'000);
  command.Add("--meta", options.meta, "Metadata servers", 1, 32);
  command.Add("--lookups", options.lookups_per_s, "Keys looked up a second", 0, 1e8);
  command.Add("--puts", options.puts_per_s, "Puts a second, and hence evictions", 0, 1e7);
  command.Add("--seconds", options.seconds, "How long to measure, before any fault", 0.1, 3600);
  command.Add("--leases", options.leases, "Objects kept under long leases; with a fault, 200000", 0,
              100'000'000);
  command.Add("--kill-leader", flags.kill_leader, "The same as --fault kill");
  command.Add("--fault", options.faults, "Then strike the busiest leader: kill, pause, cut; or lose-all")
      .Shown("FAULT");
  command.Add("--all-leaders-on-one", options.all_leaders_on_one,
              "Begin with one server leading every shard");
  command.Add("--ramp", options.ramp, "Last, measure at 2, 3... up to this many times the rates", 1, 100);
  command.Add("--drivers", options.drivers, "Processes for the clients, and again for the nodes", 0, 16);
  command.Add("--meta-flag", options.meta_flags, "A flag for the metadata servers");
  command.Add("--json", flags.json, "Print the result as JSON");
  command.Run([&flags] { return Measure(flags); });
}

}  // namespace kvtarn::cli
