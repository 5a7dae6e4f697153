// kvtarn bench replay.
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>

#include "base/status.h"
#include "bench/replay/replay.h"
#include "bench/replay/workload.h"
#include "bench/stats.h"
#include "bench/stores/plugin.h"
#include "bench/stores/reference.h"
#include "cli/bench_flags.h"
#include "net/thread.h"

namespace kvtarn::cli {
namespace {

// The standard run is for 32 cores. The defaults shrink with a smaller machine.
constexpr double kStandardCores = 32;
constexpr double kStandardGbitPerS = 100;
constexpr double kStandardPoolfuls = 60;
constexpr double kMostOfferedBytes = 1e14;
double MachineShare() { return std::min(1.0, net::UsableCores() / kStandardCores); }
int Scaled(int standard, int least) { return std::max(least, static_cast<int>(standard * MachineShare())); }

struct ReplayFlags {
  std::string trace;
  std::string workload = "mix";
  uint64_t seed = 0;
  uint64_t chunk_bytes = 4 << 20;
  double gbit_per_s = 0;
  double poolfuls = 0;
  double seconds = 0;
  double surge = 1;
  bool dump = false;

  BenchPoolFlags pool{.spec = {.nodes = Scaled(8, 2),
                               .memory_bytes = MachineShare() >= 0.25 ? 2'000'000'000u : 500'000'000u,
                               .replicas = 1}};
  std::string store = "kvtarn";
  std::vector<std::string> pids;
  std::string fault;

  uint32_t clients = Scaled(24, 2);
  int client_threads = 0;
  Duration timeout = 5s;
  bench::ReplayOptions replay;
  PartFlags parts;
  ResultFlags result;
};

absl::StatusOr<bench::Trace> LoadTrace(const ReplayFlags& flags) {
  std::ifstream file(flags.trace);
  if (!file) return absl::InvalidArgumentError(absl::StrCat("cannot open the trace ", flags.trace));
  auto trace = bench::ReadTrace(file, flags.chunk_bytes);
  if (!trace.ok())
    return absl::InvalidArgumentError(absl::StrCat(flags.trace, ": ", trace.status().message()));
  return trace;
}

// How many bytes the run is to offer at this load, which is zero for a trace's own pace.
double BytesToOffer(const ReplayFlags& flags, double gbit_per_s, uint64_t capacity_bytes) {
  const bool standard = flags.trace.empty() && flags.poolfuls == 0 && flags.seconds == 0;
  const double poolfuls = standard ? kStandardPoolfuls : flags.poolfuls;
  const double for_poolfuls = poolfuls * static_cast<double>(capacity_bytes);
  const double for_seconds = flags.seconds * bench::SurgeStretch(flags.surge) * gbit_per_s * bench::kGB / 8;
  double bytes = kMostOfferedBytes;
  for (const double limit : {for_poolfuls, for_seconds}) {
    if (limit > 0) bytes = std::min(bytes, limit);
  }
  return bytes;
}

// Gives a trace its length and its pace. An empty one is generated first.
void Shape(bench::Trace& trace, const ReplayFlags& flags, uint64_t capacity_bytes) {
  double gbit_per_s = flags.gbit_per_s;
  if (gbit_per_s == 0 && trace.empty()) gbit_per_s = kStandardGbitPerS * MachineShare() * flags.parts.parts;
  const double bytes = BytesToOffer(flags, gbit_per_s, capacity_bytes);
  if (trace.empty()) {
    trace = bench::Generate(bench::WorkloadsByName().at(flags.workload), flags.seed,
                            capacity_bytes / flags.pool.spec.replicas, bytes);
  }
  const bool by_time = flags.seconds > 0 && gbit_per_s == 0;
  bench::Shorten(trace, bytes, by_time ? bench::FromSeconds(flags.seconds) : Duration::max());
  if (gbit_per_s > 0) bench::Pace(trace, gbit_per_s);
  bench::Surge(trace, flags.surge);
}

bench::Setup MakeSetup(const ReplayFlags& flags, const bench::Trace& trace, uint64_t capacity_bytes) {
  bench::Setup setup;
  setup.set_store(std::filesystem::path(flags.store).stem());
  setup.set_traffic(flags.trace.empty() ? flags.workload
                                        : std::filesystem::path(flags.trace).stem().string());
  setup.set_seed(flags.trace.empty() ? flags.seed : 0);
  setup.set_parts(flags.parts.parts);
  setup.set_clients(flags.clients * flags.parts.parts);
  setup.set_capacity_bytes(capacity_bytes);
  setup.set_replicas(flags.pool.spec.replicas);
  setup.set_seconds(ToSeconds(trace.back().arrival));
  setup.set_surge(flags.surge);
  setup.set_timeout_s(ToSeconds(flags.timeout));
  setup.set_start_at(flags.parts.start_at);
  return setup;
}

bench::Subject PoolSubject(const bench::Pool& pool, const ReplayFlags& flags) {
  ClientOptions options = pool.client_options();
  options.replicas = flags.pool.spec.replicas;
  options.threads = flags.client_threads;
  const auto fill = [&pool]() -> std::optional<double> {
    const launch::Survey survey = pool.Survey();
    const uint64_t memory_bytes = bench::Total(survey, &wire::NodeStats::memory_bytes);
    if (memory_bytes == 0) return std::nullopt;
    return bench::Ratio(bench::Total(survey, &wire::NodeStats::memory_used_bytes), memory_bytes);
  };
  return {bench::PoolOpener(options), pool.servers(), fill};
}

// Adds the servers of --pid, and finds the victim of --fault.
absl::Status NameServers(ReplayFlags& flags, bench::Subject& subject) {
  for (const std::string& text : flags.pids) {
    const std::pair<std::string, std::string> role_pid = absl::StrSplit(text, '=');
    bench::Server server{.name = role_pid.second, .role = role_pid.first};
    if (!absl::SimpleAtoi(role_pid.second, &server.pid) || server.pid <= 0 ||
        !bench::CpuSeconds(server.pid)) {
      return absl::InvalidArgumentError(
          absl::StrCat("--pid ", text, ": expected a running process, like node=4242"));
    }
    subject.servers.push_back(server);
  }
  if (flags.fault.empty()) return absl::OkStatus();
  const auto fault = bench::Fault::Parse(flags.fault, subject.servers);
  KVTARN_TRY(fault.status());
  if (const double seconds = flags.replay.setup.seconds(); ToSeconds(fault->at) > seconds) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--fault %s would never strike: the run lasts %.1f s", flags.fault, seconds));
  }
  flags.replay.fault = *fault;
  return absl::OkStatus();
}

absl::StatusOr<bench::Reference> StartReference(const ReplayFlags& flags, const bench::Tape& tape) {
  const launch::PoolSpec& spec = flags.pool.spec;
  if (flags.parts.parts == 1) return bench::Reference::Start(tape, spec.nodes, spec.memory_bytes);
  auto addresses = net::ParseAddressList(flags.pool.named.address);
  if (!addresses.ok() || addresses->size() != flags.parts.parts) {
    return absl::InvalidArgumentError(
        "for plain sockets, --address must list a HOST:PORT for each part to serve on");
  }
  return bench::Reference::StartOneOf(tape, *std::move(addresses), flags.parts.part, spec.memory_bytes);
}

// `pool` is null for any other store.
absl::Status Play(ReplayFlags& flags, bench::Trace trace, uint64_t capacity_bytes, const bench::Pool* pool) {
  const launch::PoolSpec& spec = flags.pool.spec;
  const bench::Setup& setup = flags.replay.setup = MakeSetup(flags, trace, capacity_bytes);
  flags.replay.part = flags.parts.part;
  const bench::Plan plan =
      bench::MakePlan(std::move(trace), RunId(flags.parts), setup.clients(), capacity_bytes / spec.replicas);
  const bench::Tape tape = bench::MakeTape(plan, setup);

  bench::Subject subject;
  absl::StatusOr<bench::Reference> reference;
  if (pool != nullptr) {
    subject = PoolSubject(*pool, flags);
  } else if (flags.store == "sockets") {
    reference = StartReference(flags, tape);
    KVTARN_TRY(reference.status());
    subject = {reference->Opener(spec.replicas), reference->servers()};
  } else {
    subject = {bench::PluginOpener(flags.store, flags.pool.named.address)};
  }
  KVTARN_TRY(NameServers(flags, subject));

  const auto record = bench::Replay(plan, tape, subject, flags.replay);
  KVTARN_TRY(record.status());
  bench::Part part;
  *part.mutable_replay() = *record;
  const absl::Status finished = Finish(std::move(part), flags.parts, flags.result);
  // The first part still needs every server, to time its idle restores.
  if (reference.ok() && flags.parts.part != 0) std::this_thread::sleep_for(15s);
  return finished;
}

absl::Status CheckFlags(const ReplayFlags& flags) {
  if (flags.store != "kvtarn" && flags.store != "sockets" && !flags.store.ends_with(".so")) {
    return absl::InvalidArgumentError("--store must be kvtarn, sockets, or the path of a plug-in (.so)");
  }
  return Check(flags.parts, flags.pool);
}

absl::Status Replay(ReplayFlags& flags) {
  KVTARN_TRY(CheckFlags(flags));
  auto trace = flags.trace.empty() ? bench::Trace() : LoadTrace(flags);
  KVTARN_TRY(trace.status());
  if (flags.seed == 0) flags.seed = 1 + RunId(flags.parts) % 999'999'999;

  absl::StatusOr<std::unique_ptr<bench::Pool>> pool = nullptr;
  if (flags.store == "kvtarn" && (!flags.dump || flags.pool.named.names_a_pool()))
    pool = OpenPool(flags.pool);
  KVTARN_TRY(pool.status());
  const launch::PoolSpec& spec = flags.pool.spec;
  const uint64_t capacity_bytes = flags.pool.named.names_a_pool() && *pool != nullptr
                                      ? (*pool)->capacity_bytes()
                                      : spec.nodes * (spec.memory_bytes + spec.ssd_bytes);
  Shape(*trace, flags, capacity_bytes);
  if (!flags.dump) return Play(flags, *std::move(trace), capacity_bytes, pool->get());
  bench::WriteTrace(*trace, std::cout);
  return absl::OkStatus();
}

void AddTrafficFlags(Command& replay, ReplayFlags& flags) {
  std::vector<std::string> workloads;
  for (const auto& [name, workload] : bench::WorkloadsByName()) workloads.push_back(name);
  replay.Add("TRACE", flags.trace,
             "A file of requests, one JSON object a line; without it, traffic is generated");
  replay.AddChoice("--workload", flags.workload, "The kind of traffic to generate", workloads);
  replay.Add("--seed", flags.seed, "Generate the same traffic again; 0 draws a new seed", 0,
             uint64_t{1} << 53);
  replay.AddSize("--chunk-bytes", flags.chunk_bytes, "For trace lines that give no size", 1, kMaxObjectBytes);
  replay.Add("--load", flags.gbit_per_s,
             "Gbit/s offered, restored plus published; 0 is a trace's own pace, or 100 on 32 cores", 0, 1e6);
  replay.Add("--poolfuls", flags.poolfuls, "Stop after this many times the pool's capacity", 0, 1e6);
  replay.Add("--seconds", flags.seconds, "Stop after this long; with neither, the whole trace or 60 poolfuls",
             0, 1e6);
  replay.Add("--surge", flags.surge, "Multiply the load by this for the middle fifth of the run", 1, 1000);
  replay.Add("--dump", flags.dump, "Print the traffic as a trace, and do not play it");
}

}  // namespace

void AddBenchReplayCommand(Command& bench) {
  Command& replay =
      bench.Subcommand("replay", "Measure how long restores wait under load, checking every byte");
  auto& flags = replay.Keep<ReplayFlags>();
  AddTrafficFlags(replay, flags);
  AddBenchPoolFlags(replay, flags.pool);
  replay.Add("--store", flags.store,
             "kvtarn; sockets, for the best that plain sockets do; or a plug-in's path");
  replay.Add("--clients", flags.clients, "Client processes on this machine", 1, 1000);
  replay.Add("--client-threads", flags.client_threads, "Threads of each; 0 is the client's default", 0, 256);
  replay.AddSize("--buffers", flags.replay.buffer_bytes,
                 "Buffer memory of each; 0 is enough for a pool that keeps up");
  replay.Add("--timeout", flags.timeout, "A restore that takes longer counts as infinite");
  replay
      .Add("--fault", flags.fault,
           "Kill, pause or slow a server on this machine, by name or role: kill:node@20")
      .Shown("KIND:SERVER@SECONDS");
  replay.Add("--pid", flags.pids, "Count this server's CPU, if the pool has no --dir: node=4242")
      .Shown("ROLE=PID");
  AddPartFlags(replay, flags.parts);
  replay.Add("--floor-from", flags.replay.floor_source, "Take the floor from a kvtarn bench floor --listen")
      .Shown("HOST:PORT");
  AddResultFlags(replay, flags.result);
  replay.Run([&flags] { return Replay(flags); });
}

}  // namespace kvtarn::cli
