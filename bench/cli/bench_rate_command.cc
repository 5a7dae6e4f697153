// kvtarn bench rate.
#include "base/status.h"
#include "bench/cli/bench_flags.h"
#include "bench/rate/rate.h"
#include "bench/stores/plugin.h"
#include "bench/stores/plugin_servers.h"

namespace kvtarn::cli {
namespace {

struct RateFlags {
  bench::RateOptions options;
  bench::Link link{.mtu = 9000};
  BenchPoolFlags pool{.spec = {.nodes = 8, .memory_bytes = 1'200'000'000}};
  bench::FleetNodes nodes;
  std::string plugin;
  std::vector<std::string> start;
  bool json = false;
};

absl::Status CheckFlags(const RateFlags& flags) {
  if (flags.options.chunks % flags.options.clients != 0)
    return absl::InvalidArgumentError("--chunks must be a multiple of --clients");
  if (flags.options.fleet_size() > bench::Fleet::kMostServers)
    return absl::InvalidArgumentError("--nodes is too many for one machine's fleet");
  if (flags.options.flow_gbit_per_s > 0 && (flags.options.publishes || flags.link.gbit_per_s > 0))
    return absl::InvalidArgumentError("--flow-rate goes with neither --publish nor --link");
  if (!flags.options.caller.empty() && (flags.options.clients > 1 || !flags.plugin.empty()))
    return absl::InvalidArgumentError("--caller goes with neither --clients nor --store");
  if (flags.plugin.empty() != flags.start.empty() ||
      flags.plugin.empty() == flags.pool.named.names_a_pool()) {
    return absl::InvalidArgumentError(
        "this starts its own servers; --store, --start and --address go together, for a plug-in");
  }
  return Check(PartFlags(), flags.pool);
}

absl::StatusOr<bench::Report> Measure(RateFlags& flags, const bench::Fleet& fleet) {
  const launch::PoolSpec& spec = flags.pool.spec;
  if (!flags.plugin.empty()) {
    const auto started =
        bench::PluginServers::Start(flags.start, spec.nodes, spec.memory_bytes + spec.ssd_bytes, &fleet);
    KVTARN_TRY(started.status());
    return bench::MeasureRate(flags.options, fleet,
                              bench::PluginOpener(flags.plugin, flags.pool.named.address),
                              (*started)->servers());
  }
  const auto pool = OpenPool(flags.pool, &fleet, flags.nodes);
  KVTARN_TRY(pool.status());
  ClientOptions client = (*pool)->client_options();
  client.near_copies = false;  // It is the link's rate that is wanted.
  flags.options.callers_client = client;
  const bench::RateOptions& options = flags.options;
  auto report = bench::MeasureRate(options, fleet, bench::PoolOpener(client, {}), (*pool)->servers());
  if (report.ok() && !options.publishes && spec.ssd_bytes == 0) {
    const uint64_t held = bench::Total((*pool)->Survey(), &wire::NodeStats::memory_used_bytes);
    const uint64_t stored = bench::kRestoredPrompts * options.chunks * options.chunk_bytes;
    (*report)["bytes_a_byte"] = bench::Figure(static_cast<double>(held) / static_cast<double>(stored));
  }
  return report;
}

absl::Status Rate(RateFlags& flags) {
  flags.options.nodes = flags.pool.spec.nodes;
  if (flags.link.queue_bytes == 0) flags.link.queue_bytes = bench::UsualQueueBytes(flags.link.gbit_per_s);
  KVTARN_TRY(CheckFlags(flags));
  const auto fleet = bench::Fleet::Make(flags.options.fleet_size(), flags.link);
  KVTARN_TRY(fleet.status());
  const absl::StatusOr<bench::Report> report = Measure(flags, **fleet);
  KVTARN_TRY(report.status());
  bench::PrintReport(*report, flags.json);
  return report->value("wrong_chunks", 0) > 0 ? absl::DataLossError("wrong bytes were restored")
                                              : absl::OkStatus();
}

}  // namespace

void AddBenchRateCommand(Command& bench) {
  Command& rate =
      bench.Subcommand("rate", "Measure how fast one server restores or publishes, beside plain streams");
  auto& flags = rate.Keep<RateFlags>();
  bench::RateOptions& options = flags.options;
  rate.Add("--publish", options.publishes, "Time publishes, and not restores");
  rate.Add("--in-turns", options.in_turns, "Publish one to four chunks in each call, as an agent does");
  rate.Add("--clients", options.clients, "Client processes on the server", 1, 64);
  rate.Add("--chunks", options.chunks, "Chunks in one round of calls, which the clients share", 1, 4096);
  rate.AddSize("--chunk-bytes", options.chunk_bytes, "The size of each chunk", 1, kMaxObjectBytes);
  rate.Add("--seconds", options.length, "How long the timed calls take in all", 10ms);
  rate.Add("--round-trip", options.round_trip, "Add this between the server and the nodes", 0s);
  rate.Add("--link", flags.link.gbit_per_s, "Gbit/s of each server's link; 0 is no cap", 0, 1000);
  rate.AddSize("--link-queue", flags.link.queue_bytes, "The queue at each end of a link", 0, 1 << 30);
  rate.Add("--flow-rate", options.flow_gbit_per_s, "Gbit/s of each connection; 0 is no cap", 0, 1000);
  rate.Add("--caller", options.caller, "A command that is the client, such as 'python bench/rate/caller.py'");
  rate.Add("--mtu", flags.link.mtu, "Of the links", 1280, 65'000);
  rate.Add("--foreign-streams", options.foreign_streams, "Other TCP streams that share the server's link", 0,
           64);
  rate.Add("--real-disk", flags.nodes.real_disk, "Keep the nodes' SSDs under $TMPDIR, and not in memory");
  AddBenchPoolFlags(rate, flags.pool);
  rate.Add("--store", flags.plugin, "The path of a plug-in, in place of kvtarn");
  rate.Add("--start", flags.start, "Start a plug-in's server, as in tools/peers/compare.py")
      .Shown("ROLE=COMMAND");
  rate.Add("--json", flags.json, "Print the result as JSON");
  rate.Run([&flags] { return Rate(flags); });
}

}  // namespace kvtarn::cli
