// kvtarn bench fanout.
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include "base/parity.h"
#include "base/status.h"
#include "bench/cli/bench_flags.h"
#include "bench/fanout/fanout.h"
#include "bench/fanout/victim.h"
#include "bench/stats.h"
#include "bench/wide.h"

namespace kvtarn::cli {
namespace {

// Sizes on a fleet go by its links, so that slowing the links changes no wait. At the wide shape's rate, a
// chunk is just large enough to be cut into the most pieces, and a node has 64 MB.
constexpr double kChunkBytesPerGbit = 11e6;
constexpr double kMemoryBytesPerGbit = 640e6;
constexpr uint32_t kFleetChunks = 16;
// Copies may take half of a node's memory, and by default a whole prompt's fit there with room to spare.
constexpr double kPromptsPerMemory = 2.5;

struct FanoutFlags {
  bench::FanoutOptions options;
  BenchPoolFlags pool{.spec = {.nodes = 16, .memory_bytes = 256 << 20}};
  bool wide = false;
  bench::Link link;
  Duration lone{};
  std::string load;
  PartFlags parts;
  std::string local_node;
  std::string fault;
  ResultFlags result;

  bool makes_fleet() const { return wide || link.gbit_per_s > 0; }
};

absl::Status CompleteLoad(FanoutFlags& flags) {
  if (flags.load.empty()) return absl::OkStatus();
  double percent = 0;
  if (!flags.load.ends_with('%') ||
      !absl::SimpleAtod(flags.load.substr(0, flags.load.size() - 1), &percent) ||
      !(percent >= 0 && percent <= 100)) {
    return absl::InvalidArgumentError("--load must be a share of the links, like 30%");
  }
  flags.options.load.share = percent / 100;
  return absl::OkStatus();
}

// Gives a fleet's defaults to whatever was not set.
absl::Status CompleteFleet(const Command& command, FanoutFlags& flags) {
  bench::FanoutOptions& options = flags.options;
  launch::PoolSpec& spec = flags.pool.spec;
  const auto set = [&]<typename T>(const char* flag, T& value, auto standard) {
    if (!command.Given(flag)) value = static_cast<T>(standard);
  };
  KVTARN_TRY(CompleteLoad(flags));
  if (flags.wide) set("--nodes", spec.nodes, bench::kWideServers);
  if (flags.link.gbit_per_s == 0) flags.link.gbit_per_s = bench::kWideGbitPerS;
  const double gbit_per_s = flags.link.gbit_per_s;
  flags.link.queue_bytes = bench::UsualQueueBytes(gbit_per_s);
  set("--timeout", options.timeout, 30s);
  set("--other-reads", options.other_reads_per_s, 0);
  set("--chunks", options.chunks, kFleetChunks);
  set("--chunk-bytes", options.chunk_bytes, std::min<double>(kChunkBytesPerGbit * gbit_per_s, 40e6));
  if (flags.lone > 0s) {
    const double bytes =
        ToSeconds(flags.lone) * gbit_per_s * bench::kGB / 8 * bench::PayloadShare(bench::kUsualMtu);
    set("--chunks", options.chunks,
        std::clamp<double>(bytes / static_cast<double>(options.chunk_bytes), 1, kMaxKeysPerCall));
    options.chunk_bytes =
        static_cast<uint64_t>(std::clamp<double>(bytes / options.chunks, 1, kMaxObjectBytes));
  }
  const double prompt_bytes = static_cast<double>(options.chunk_bytes) * options.chunks;
  set("--memory", spec.memory_bytes,
      std::max({kMemoryBytesPerGbit * gbit_per_s, kPromptsPerMemory * prompt_bytes, 4e6}));
  SetNodeThreads(spec, bench::kWideThreads);
  if (options.from_ssd) set("--ssd", spec.ssd_bytes, spec.memory_bytes);
  if (options.load.share > 0 || options.chunk_bytes < kDataPiecesPerParity * kLeastPieceBytes)
    ScalePieces(spec, bench::WideScale(gbit_per_s));
  return absl::OkStatus();
}

absl::Status CheckFlags(const Command& command, const FanoutFlags& flags) {
  for (const char* flag : {"--lone", "--load", "--ranks", "--spread-others"}) {
    if (command.Given(flag) && !flags.makes_fleet())
      return absl::InvalidArgumentError(absl::StrCat(flag, " needs --wide or --link"));
  }
  if (flags.options.from_ssd && !flags.pool.named.names_a_pool() && flags.pool.spec.ssd_bytes == 0)
    return absl::InvalidArgumentError("--from-ssd needs --ssd");
  if (flags.options.spread_others && flags.options.other_reads_per_s == 0)
    return absl::InvalidArgumentError("--spread-others needs --other-reads");
  if (!flags.makes_fleet()) return Check(flags.parts, flags.pool);
  if (flags.pool.named.names_a_pool() || command.Given("--buffers")) {
    return absl::InvalidArgumentError(
        "--wide and --link start a pool of their own, and give each reader a buffer");
  }
  if (flags.options.load.share > 0 && flags.options.other_reads_per_s > 0)
    return absl::InvalidArgumentError("give --load or --other-reads, not both");
  if (flags.pool.spec.nodes < 2 || flags.pool.spec.nodes > bench::Fleet::kMostServers) {
    return absl::InvalidArgumentError(absl::StrCat("--nodes must be from 2 to ", bench::Fleet::kMostServers));
  }
  return Check(flags.parts, flags.pool);
}

absl::Status FindVictim(FanoutFlags& flags, const bench::Pool& pool) {
  if (flags.fault.empty()) return absl::OkStatus();
  std::vector<bench::Server> servers = pool.servers();
  for (const std::string_view kind : bench::kPromptVictims) {
    // Each stands in for a server that is found later. Relays are told by their links.
    if (pool.servers().empty() || flags.parts.part > 0 || (kind == "relay" && !flags.makes_fleet())) continue;
    servers.push_back(
        {.name = std::string(kind), .place = kind == "leader" ? std::nullopt : std::optional(0)});
  }
  const auto fault = bench::Fault::Parse(flags.fault, servers, flags.options.fleet);
  KVTARN_TRY(fault.status());
  flags.options.fault = *fault;
  return absl::OkStatus();
}

absl::Status Fanout(const Command& command, FanoutFlags& flags) {
  if (flags.makes_fleet()) KVTARN_TRY(CompleteFleet(command, flags));
  KVTARN_TRY(CheckFlags(command, flags));
  absl::StatusOr<std::unique_ptr<bench::Fleet>> fleet = nullptr;
  if (flags.makes_fleet()) fleet = bench::Fleet::Make(flags.pool.spec.nodes, flags.link);
  KVTARN_TRY(fleet.status());
  if (flags.parts.part > 0 && flags.local_node != "each") flags.pool.asks = bench::Pool::Asks::kNobody;
  const auto pool = OpenPool(flags.pool, fleet->get());
  KVTARN_TRY(pool.status());

  bench::FanoutOptions& options = flags.options;
  options.fleet = fleet->get();
  options.replicas = flags.pool.spec.replicas;
  options.parts = flags.parts.parts;
  options.part = flags.parts.part;
  options.start_at = flags.parts.start_at;
  options.run_id = RunId(flags.parts);
  if (flags.local_node == "each" && flags.makes_fleet()) {
    for (int i = 0; i < (*fleet)->size(); ++i) options.local_nodes.push_back(bench::Fleet::NodeName(i));
  } else if (flags.local_node == "each") {
    for (const auto& node : (*pool)->Survey().nodes) options.local_nodes.push_back(node.name());
  } else if (!flags.local_node.empty()) {
    options.local_nodes.assign(flags.makes_fleet() ? (*fleet)->size() : 1, flags.local_node);
  }
  KVTARN_TRY(FindVictim(flags, **pool));

  const auto record = bench::RunFanout(**pool, options);
  KVTARN_TRY(record.status());
  bench::Part part;
  *part.mutable_fanout() = *record;
  return Finish(std::move(part), flags.parts, flags.result);
}

void AddFleetFlags(Command& fanout, FanoutFlags& flags) {
  bench::FanoutOptions& options = flags.options;
  fanout.Add("--wide", flags.wide, "Start 200 servers (--nodes), each behind a link of 0.1 Gbit/s (--link)");
  fanout.Add("--link", flags.link.gbit_per_s, "Put each node on a server with a link of so many Gbit/s", 0,
             1000);
  fanout.Add("--lone", flags.lone, "Size the prompt so that it takes this long to cross a link", 0s);
  fanout.Add("--ranks", options.ranks, "So many readers come to one server at one instant", 1, 1000);
  fanout.Add("--load", flags.load, "Play the main job meanwhile, at this share of the links").Shown("SHARE%");
  fanout.Add("--load-lead", options.load.lead, "How long it plays before the prompt is published");
  fanout.Add("--seed", options.load.seed, "Of its traffic", 0, uint64_t{1} << 53);
}

}  // namespace

void AddBenchFanoutCommand(Command& bench) {
  Command& fanout = bench.Subcommand("fanout", "Have a crowd of readers restore one prompt at once");
  auto& flags = fanout.Keep<FanoutFlags>();
  bench::FanoutOptions& options = flags.options;
  fanout.Add("--readers", options.readers, "How many, on all the machines together", 1, 100'000);
  fanout.Add("--chunks", options.chunks, "The prompt's length", 1, kMaxKeysPerCall);
  fanout.AddSize("--chunk-bytes", options.chunk_bytes, "The size of each chunk", 1, kMaxObjectBytes);
  fanout.Add("--from-ssd", options.from_ssd, "Push the prompt out of its holders' memory first");
  fanout.Add("--window", options.window, "The readers arrive evenly over this time", 0s);
  AddFleetFlags(fanout, flags);
  fanout
      .Add("--local-node", flags.local_node,
           "The node on this machine; 'each' has the readers take the pool's nodes in turn")
      .Shown("NAME");
  fanout.Add("--other-reads", options.other_reads_per_s, "Reads of other 1 MB chunks each second, in all", 0,
             1e6);
  fanout.Add(
      "--spread-others", options.spread_others,
      "Every server makes its share of those, from all the nodes; otherwise one client does, from eight");
  fanout.AddSize("--buffers", options.buffer_bytes,
                 "The most buffer memory here; 0 is a third of what is free");
  fanout.Add("--timeout", options.timeout, "A restore that takes longer has failed");
  fanout
      .Add("--fault", flags.fault,
           "Kill, pause or slow a server, or the prompt's holder, relay or leader, timed from the first "
           "reader: kill:relay@0.5")
      .Shown("KIND:SERVER@SECONDS");
  AddBenchPoolFlags(fanout, flags.pool);
  AddPartFlags(fanout, flags.parts);
  AddResultFlags(fanout, flags.result);
  fanout.Footer(
      "With --wide or --link the defaults are others: a timeout of 30 s, no other reads, and 16 chunks of\n"
      "1.1MB and nodes of 64MB for each 0.1 Gbit/s, or of 2.5 times the prompt if that is more.\n"
      "To compare, add --meta-flag=--no-fan-out. In a run in parts, part 0 needs time before --start-at to\n"
      "publish the prompt and time a lone reader.");
  fanout.Run([&fanout, &flags] { return Fanout(fanout, flags); });
}

}  // namespace kvtarn::cli
