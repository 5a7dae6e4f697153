// plan: what pools of several sizes would do with a trace.
#include <absl/strings/str_format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/status.h"
#include "bench/sizing/estimate.h"
#include "bench/stats.h"
#include "cli/commands.h"
#include "cli/table.h"
#include "kvtarn/limits.h"
#include "node/ssd/write_budget.h"
#include "pack/format.h"

namespace kvtarn::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint32_t kMostNodes = 10'000;
constexpr uint64_t kLargestTier = uint64_t{1} << 48;
constexpr double kLeastGain = 0.01;

struct PlanFlags {
  std::string trace;
  uint64_t chunk_bytes = 4 << 20;
  bench::PoolSize pool = {.drive_writes_per_day = node::kDefaultDriveWritesPerDay};
  double link_gbit_per_s = 100;
  double prefill_tokens_per_s = 0;
  uint32_t chunk_tokens = 256;
  bool json = false;
};

uint32_t FewestNodes(const PlanFlags& flags) { return flags.pool.replicas > 0 ? flags.pool.replicas : 2; }

Json PlanFor(const PlanFlags& flags, const bench::Trace& trace, uint32_t nodes) {
  bench::PoolSize pool = flags.pool;
  pool.nodes = nodes;
  const bench::Estimate estimate = bench::EstimatePool(trace, pool);
  const double gbit_per_s = estimate.network_bytes_per_s / nodes * 8 / bench::kGB;
  const double written_in_a_day = estimate.ssd_bytes_per_s / nodes * ToSeconds(24h);
  return {{"nodes", nodes},
          {"hit_rate", estimate.hit_rate},
          {"drive_writes_per_day", bench::Ratio(written_in_a_day, static_cast<double>(pool.ssd_bytes))},
          {"link_gbit_per_s", gbit_per_s},
          {"link_load", gbit_per_s / flags.link_gbit_per_s},
          {"reads_per_s", estimate.reads_per_s},
          {"puts_per_s", estimate.puts_per_s},
          {"metadata_servers", estimate.metadata_servers}};
}

// A restore gets what the pool's other traffic leaves of the link.
double RestoredTokensPerSecond(const PlanFlags& flags, const bench::Trace& trace, double link_load) {
  double tokens = 0;
  for (const bench::Request& request : trace)
    tokens += static_cast<double>(request.ids.size()) * flags.chunk_tokens;
  const double spare_bytes_per_s = std::max(0.0, 1 - link_load) * flags.link_gbit_per_s * bench::kGB / 8;
  const double share = flags.pool.packed ? pack::kPackedShare : 1;
  return spare_bytes_per_s * tokens / (share * static_cast<double>(bench::OfferedBytes(trace)));
}

// Tries more of each by itself. The limit is the one that gains most, unless none gains a point of hits.
Json LimitsOf(const bench::PoolSize& pool, const bench::Trace& trace, double hit_rate) {
  Json limits = {{"limit", "none"}};
  double best = hit_rate + kLeastGain;
  const auto try_with = [&](const char* name, auto bench::PoolSize::*field, auto value) {
    bench::PoolSize larger = pool;
    larger.*field = value;
    const double hits = bench::EstimatePool(trace, larger).hit_rate;
    limits["hit_rate_with_more"][name] = hits;
    if (hits > best) best = hits, limits["limit"] = name;
  };
  if (pool.ssd_bytes > 0 && pool.drive_writes_per_day > 0)
    try_with("write_budget", &bench::PoolSize::drive_writes_per_day, 0.0);
  if (pool.ssd_bytes > 0) try_with("ssd", &bench::PoolSize::ssd_bytes, 2 * pool.ssd_bytes);
  try_with("memory", &bench::PoolSize::memory_bytes, 2 * pool.memory_bytes);
  bench::PoolSize endless = pool;
  endless.memory_bytes = kLargestTier;
  limits["best_hit_rate"] = bench::EstimatePool(trace, endless).hit_rate;
  return limits;
}

Json MakeReport(const PlanFlags& flags, const bench::Trace& trace) {
  const uint32_t asked = flags.pool.nodes;
  const Json own = PlanFor(flags, trace, asked);
  Json report = own;
  report.update(LimitsOf(flags.pool, trace, own["hit_rate"]));
  const double restored = RestoredTokensPerSecond(flags, trace, own["link_load"]);
  report["restored_tokens_per_s"] = restored;
  if (flags.prefill_tokens_per_s > 0) report["restoring_is_faster"] = restored > flags.prefill_tokens_per_s;
  for (const uint32_t nodes : std::set{asked / 4, asked / 2, asked, asked * 2, asked * 4}) {
    if (nodes >= FewestNodes(flags))
      report["sizes"].push_back(nodes == asked ? own : PlanFor(flags, trace, nodes));
  }
  return report;
}

void PrintLimit(const Json& report) {
  struct Words {
    const char* name;
    const char* more;
  };
  const std::map<std::string, Words> words = {{"write_budget", {"the write budget", "no write budget"}},
                                              {"ssd", {"SSD", "twice the SSD"}},
                                              {"memory", {"memory", "twice the memory"}}};
  if (report["limit"] == "none") {
    absl::PrintF("None of these would gain a point of hits by itself:\n");
  } else {
    absl::PrintF("The limit is %s:\n", words.at(report["limit"]).name);
  }
  for (const auto& [name, hits] : report["hit_rate_with_more"].items())
    absl::PrintF("  %5.1f%% with %s\n", 100 * hits.get<double>(), words.at(name).more);
  absl::PrintF("  %5.1f%% if nothing were ever evicted\n", 100 * report["best_hit_rate"].get<double>());
}

void PrintReport(const PlanFlags& flags, const Json& report) {
  std::vector<std::vector<std::string>> rows = {
      {"NODES", "HITS", "DRIVE WRITES A DAY", "LINK LOAD", "READS/S", "PUTS/S", "METADATA SERVERS"}};
  for (const Json& size : report["sizes"]) {
    const auto number = [&](const char* name, int decimals, double factor = 1) {
      return absl::StrFormat("%.*f", decimals, size[name].get<double>() * factor);
    };
    rows.push_back({number("nodes", 0), number("hit_rate", 1, 100) + "%", number("drive_writes_per_day", 1),
                    number("link_load", 1, 100) + "%", number("reads_per_s", 0), number("puts_per_s", 0),
                    number("metadata_servers", 0)});
  }
  absl::PrintF("%s\nWith %d nodes, a server restores %.0f tokens a second. ", FormatTable(rows),
               flags.pool.nodes, report["restored_tokens_per_s"].get<double>());
  if (report.contains("restoring_is_faster")) {
    absl::PrintF("That is %s than computing them.\n", report["restoring_is_faster"] ? "faster" : "no faster");
  } else {
    absl::PrintF("Give --prefill to compare that with computing them.\n");
  }
  PrintLimit(report);
}

absl::Status Plan(const PlanFlags& flags) {
  if (flags.pool.nodes < FewestNodes(flags)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("such a pool would refuse every Put: give at least --nodes %d, or --replicas %d",
                        FewestNodes(flags), flags.pool.nodes));
  }
  const absl::StatusOr<bench::Trace> trace =
      bench::LoadTrace(flags.trace, static_cast<uint32_t>(flags.chunk_bytes));
  KVTARN_TRY(trace.status());
  if (trace->back().arrival == 0s)
    return absl::InvalidArgumentError(flags.trace +
                                      ": all its requests have one timestamp, so it has no rates");
  const Json report = MakeReport(flags, *trace);
  if (flags.json) {
    absl::PrintF("%s\n", report.dump(2));
  } else {
    PrintReport(flags, report);
  }
  return absl::OkStatus();
}

}  // namespace

void AddPlanCommand(Command& kvtarn) {
  Command& plan = kvtarn.Subcommand("plan", kPlanSummary);
  plan.Footer("It needs no pool. The first quarter of the trace's time fills the cache, and is not counted.");
  auto& flags = plan.Keep<PlanFlags>();
  plan.Add("TRACE", flags.trace, "A file of requests, one JSON object a line").Required();
  plan.Add("--nodes", flags.pool.nodes, "Also tries a quarter, half, twice and four times as many", 1,
           kMostNodes)
      .Required();
  plan.AddSize("--memory", flags.pool.memory_bytes, "Of each node", 1 << 20, kLargestTier).Required();
  plan.AddSize("--ssd", flags.pool.ssd_bytes, "Of each node", 0, kLargestTier);
  plan.Add("--ssd-writes-per-day", flags.pool.drive_writes_per_day, "The write budget; 0 is no limit");
  plan.Add("--replicas", flags.pool.replicas, "Whole copies of each chunk; 0 is pieces with parity", 0,
           kMaxReplicas);
  plan.Add("--packed", flags.pool.packed,
           "The chunks are bfloat16, which clients pack; give their raw sizes");
  plan.AddSize("--chunk-bytes", flags.chunk_bytes, "For trace lines that give no size", 1, kMaxObjectBytes);
  plan.Add("--chunk-tokens", flags.chunk_tokens, "The tokens in a chunk", 1);
  plan.Add("--link", flags.link_gbit_per_s, "Gbit/s of each server's link", 0.001, 1e6);
  plan.Add("--prefill", flags.prefill_tokens_per_s, "Prompt tokens that one server computes in a second");
  plan.Add("--json", flags.json, "For scripts");
  plan.Run([&flags] { return Plan(flags); });
}

}  // namespace kvtarn::cli
