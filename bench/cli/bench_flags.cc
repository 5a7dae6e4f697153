#include "bench/cli/bench_flags.h"

#include <absl/strings/str_cat.h>

#include <bit>

#include "base/files.h"
#include "base/parity.h"
#include "base/random.h"
#include "base/status.h"
#include "bench/tape.h"
#include "cli/shape_flags.h"

namespace kvtarn::cli {
namespace {

void AddUnlessGiven(std::vector<std::string>& flags, const std::string& name, int64_t value) {
  if (std::ranges::none_of(flags, [&](const std::string& flag) { return flag.starts_with(name); }))
    flags.push_back(absl::StrCat(name, "=", value));
}

}  // namespace

void AddBenchPoolFlags(Command& command, BenchPoolFlags& flags) {
  AddPoolFlags(command, flags.named);
  launch::PoolSpec& spec = flags.spec;
  command.Add("--replicas", spec.replicas, "Whole copies of each chunk; 0 for the pool's default", 0,
              kMaxReplicas);
  AddShapeFlags(command, spec.shape);
  command.Add("--nodes", spec.nodes, "If no pool is named, one is started: its storage nodes", 1, 1000);
  command.Add("--meta", spec.meta, "Its metadata servers", 1, 64);
  command.AddSize("--memory", spec.memory_bytes, "The memory of each of its nodes", 1 << 20);
  command.AddSize("--ssd", spec.ssd_bytes, "The SSD space of each of its nodes");
  command.Add("--tls", spec.tls, "Have it use TLS");
  command.Add("--narrow-token", flags.narrow_token, "Give the clients a token derived from the pool's");
  command.Add("--node-flag", spec.node_flags, "A flag for its nodes: --node-flag=--threads=4");
  command.Add("--meta-flag", spec.meta_flags, "A flag for its metadata servers");
}

absl::StatusOr<std::unique_ptr<bench::Pool>> OpenPool(BenchPoolFlags& flags, const bench::Fleet* fleet,
                                                      const bench::FleetNodes& nodes) {
  PoolFlags& named = flags.named;
  if (named.names_a_pool()) KVTARN_TRY(Resolve(named));
  if (flags.narrow_token && named.token.empty())
    return absl::InvalidArgumentError("--narrow-token needs --token");
  flags.spec.token = named.token;
  auto pool = named.names_a_pool() ? bench::Pool::Join(named.address, named.identity(), named.dir, flags.asks)
              : fleet != nullptr   ? bench::Pool::Start(flags.spec, *fleet, nodes)
                                   : bench::Pool::Start(flags.spec);
  if (pool.ok() && flags.narrow_token) (*pool)->NarrowClientToken();
  return pool;
}

void ScalePieces(launch::PoolSpec& spec, double scale) {
  const auto bytes = static_cast<uint32_t>(kLeastPieceBytes * scale);
  if (scale < 1) AddUnlessGiven(spec.meta_flags, "--least-piece", std::max(bytes, kLeastScaledPieceBytes));
}

void SetNodeThreads(launch::PoolSpec& spec, int threads) {
  AddUnlessGiven(spec.node_flags, "--threads", threads);
}

void AddPartFlags(Command& command, PartFlags& flags) {
  command.Add("--parts", flags.parts, "How many machines share the run, all with the same flags", 1, 10'000);
  command.Add("--part", flags.part, "Which of them this is, from 0", 0, 9'999);
  command.Add("--start-at", flags.start_at, "When they all start, in seconds since 1970", 0, 9e9);
}

absl::Status Check(const PartFlags& flags, const BenchPoolFlags& pool) {
  if (!pool.named.names_a_pool() && (pool.spec.replicas == 0 ? 2 : pool.spec.replicas) > pool.spec.nodes) {
    return absl::InvalidArgumentError("--replicas cannot be more than --nodes, and its default needs two");
  }
  KVTARN_TRY(CheckShape(pool.spec.shape, pool.spec.replicas, pool.spec.nodes));
  if (flags.part >= flags.parts) return absl::InvalidArgumentError("--part must be less than --parts");
  if (flags.parts > 1 && (flags.start_at == 0 || !pool.named.names_a_pool())) {
    return absl::InvalidArgumentError(
        "a run in parts needs --address and --start-at, the same in every part");
  }
  return absl::OkStatus();
}

uint64_t RunId(const PartFlags& flags) {
  return flags.parts > 1 ? bench::Mix(std::bit_cast<uint64_t>(flags.start_at)) : FreshSeed();
}

void AddReplayOutputFlags(Command& command, bench::Output& output) {
  command.Add("--brief", output.brief, "Print only a replay's main figures; with --json, on standard error");
  command.Add("--requests", output.requests, "Write a line of CSV for each request of a replay")
      .Shown("FILE");
}

void AddResultFlags(Command& command, ResultFlags& flags) {
  command.Add("--record", flags.record, "Keep every sample here, for kvtarn bench merge").Shown("FILE");
  command.Add("--json", flags.output.json, "Print the result as JSON");
}

absl::Status Finish(bench::Part part, const PartFlags& parts, const ResultFlags& result) {
  part.set_index(parts.part);
  part.set_count(parts.parts);
  part.set_run(RunId(parts));
  absl::Status status = bench::Conclude(part, result.output);
  if (!result.record.empty()) status.Update(ReplaceFile(result.record, part.SerializeAsString()));
  return status;
}

}  // namespace kvtarn::cli
