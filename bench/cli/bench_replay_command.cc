// kvtarn bench replay.
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>

#include "base/parity.h"
#include "base/status.h"
#include "bench/cli/bench_flags.h"
#include "bench/replay/coding_agents.h"
#include "bench/replay/replay.h"
#include "bench/replay/workload.h"
#include "bench/state_bytes.h"
#include "bench/stats.h"
#include "bench/stores/local.h"
#include "bench/stores/plugin.h"
#include "bench/stores/plugin_servers.h"
#include "bench/stores/reference.h"
#include "bench/wide.h"
#include "net/thread.h"
#include "pack/format.h"

namespace kvtarn::cli {
namespace {

constexpr double kMostOfferedBytes = 1e14;
constexpr char kCoding[] = "coding";  // The workload that has a shape and a pace of its own.

// The standard runs are for 32 cores. The defaults shrink with a smaller machine.
double MachineShare() { return std::min(1.0, net::UsableCores() / 32.0); }
int Scaled(int standard, int least) { return std::max(least, static_cast<int>(standard * MachineShare())); }

// A number that is still zero after parsing gets its default from Complete, as that depends on the run's
// shape.
struct ReplayFlags {
  std::string trace;
  std::string workload = "mix";
  uint64_t seed = 0;
  uint64_t chunk_bytes = 4 << 20;
  std::string load;
  double gbit_per_s = 0;  // Zero is a trace's own pace.
  double poolfuls = 0;
  double seconds = 0;
  double surge = 1;
  double stickiness = -1;  // The workload's own.
  double engine_cache = 0;
  bool dump = false;

  bool loopback = false;
  bool wide = false;
  double scale = 0;
  bench::Link link;
  bench::FleetNodes nodes;

  BenchPoolFlags pool{.spec = {.nodes = 0, .memory_bytes = 0, .replicas = 0}};
  std::string store = "kvtarn";
  std::vector<std::string> start;
  std::string local_node;
  std::vector<std::string> servers_here;  // Each is NODE=PID.
  std::vector<std::string> pids;
  std::string fault;
  double quota = 0;
  uint32_t tenants = 1;

  uint32_t clients = 0;
  int client_threads = 0;
  bool packing = true;
  bool like_state = false;
  bool near_copies = true;
  Duration timeout{};
  Duration wait{};
  bench::ReplayOptions replay;
  PartFlags parts;
  ResultFlags result;

  bool is_coding() const { return trace.empty() && workload == kCoding; }
  // A run has one of three shapes: a fleet of servers that it makes on this machine; real servers, each of
  // which plays a part and says how fast its --link is; or no links at all.
  bool makes_fleet() const { return !loopback && (!pool.named.names_a_pool() || !start.empty()); }
  uint32_t servers() const {
    return makes_fleet() ? pool.spec.nodes : link.gbit_per_s > 0 ? real_servers() : 0;
  }
  // Server N is on machine N % parts.
  uint32_t real_servers() const { return parts.parts * std::max<uint32_t>(servers_here.size(), 1); }
};

template <typename T>
void Default(T& value, auto standard) {
  if (value == T()) value = static_cast<T>(standard);
}

// Every size follows the links, so slowing them changes no wait. The nodes are small for their links, so that
// the pool fills within half a minute at 30% load.
void CompleteWide(ReplayFlags& flags) {
  launch::PoolSpec& spec = flags.pool.spec;
  Default(spec.nodes, bench::kWideServers);
  Default(flags.link.gbit_per_s, bench::kWideGbitPerS / 2);  // These servers have SSDs to keep in memory too.
  Default(flags.scale, bench::WideScale(flags.link.gbit_per_s));
  if (spec.memory_bytes == 0) Default(spec.ssd_bytes, 480e6 * flags.link.gbit_per_s);
  Default(spec.memory_bytes, 320e6 * flags.link.gbit_per_s);
  if (flags.seconds == 0) Default(flags.poolfuls, 6);
  Default(flags.timeout, 15s);
  Default(flags.client_threads, bench::kWideThreads);
  SetNodeThreads(spec, bench::kWideThreads);
}

// A fleet with real agents, in which sizes are a 256th and times a tenth. So a prompt is as large against
// memory, and takes as long against a pause, as it really does.
void CompleteCoding(ReplayFlags& flags) {
  launch::PoolSpec& spec = flags.pool.spec;
  Default(spec.nodes, flags.makes_fleet() ? 24 : flags.real_servers());
  Default(flags.scale, std::exp2(std::floor(std::log2(std::max(MachineShare(), 1.0 / 16)))) / 256);
  Default(flags.link.gbit_per_s, 256 * flags.scale);
  if (spec.memory_bytes == 0) Default(spec.ssd_bytes, 5 * bench::kCodingMemoryBytes * flags.scale);
  Default(spec.memory_bytes, bench::kCodingMemoryBytes * flags.scale);
  Default(flags.seconds, 240);
  Default(flags.timeout, 30s);
  Default(flags.client_threads, 2);
  SetNodeThreads(spec, 2);
  if (flags.stickiness < 0) flags.stickiness = 0.8;
}

void CompleteFleet(ReplayFlags& flags) {
  launch::PoolSpec& spec = flags.pool.spec;
  Default(flags.scale, flags.makes_fleet() ? std::max(MachineShare(), 0.05) : 1);
  Default(flags.link.gbit_per_s, 10 * flags.scale);
  Default(flags.link.queue_bytes, bench::UsualQueueBytes(flags.link.gbit_per_s));
  Default(spec.nodes, flags.makes_fleet() ? 8 : flags.real_servers());
  if (spec.memory_bytes == 0) Default(spec.ssd_bytes, 3400e6 * flags.scale);
  Default(spec.memory_bytes, 600e6 * flags.scale);
}

absl::Status CompleteLoad(ReplayFlags& flags) {
  const bool has_links = flags.servers() > 0;
  if (flags.load.empty() && has_links) flags.load = "50%";
  if (flags.load.empty()) {
    if (flags.trace.empty()) flags.gbit_per_s = 100 * MachineShare() * flags.parts.parts;
    return absl::OkStatus();
  }
  const bool share = flags.load.ends_with('%');
  double number = 0;
  if (!absl::SimpleAtod(flags.load.substr(0, flags.load.size() - share), &number) ||
      !(number > 0 && number <= 1e6)) {
    return absl::InvalidArgumentError("--load must be Gbit/s, like 40, or a share of the links, like 50%");
  }
  if (share && !has_links) {
    return absl::InvalidArgumentError("--load can be a share only where there are links; give Gbit/s");
  }
  flags.gbit_per_s = share ? number / 100 * flags.link.gbit_per_s * flags.servers() : number;
  return absl::OkStatus();
}

absl::Status Complete(ReplayFlags& flags) {
  launch::PoolSpec& spec = flags.pool.spec;
  if (flags.loopback && flags.link.gbit_per_s > 0) {
    return absl::InvalidArgumentError("--loopback has no --link");
  }
  if (flags.wide && !flags.makes_fleet())
    return absl::InvalidArgumentError("--wide is not for --loopback or a named pool");
  if (flags.wide) CompleteWide(flags);
  const bool has_links = flags.makes_fleet() || flags.servers() > 0;
  if (!has_links && (flags.is_coding() || flags.engine_cache > 0 || flags.stickiness >= 0))
    return absl::InvalidArgumentError(
        "--workload coding, --engine-cache and --stickiness need servers with links");
  if (flags.is_coding() && (flags.wide || flags.poolfuls > 0))
    return absl::InvalidArgumentError("--workload coding takes neither --wide nor --poolfuls");
  if (flags.is_coding()) CompleteCoding(flags);
  if (has_links) CompleteFleet(flags);
  if (has_links && !flags.makes_fleet()) {
    flags.pool.asks = flags.parts.part == 0 ? bench::Pool::Asks::kMeta : bench::Pool::Asks::kNobody;
  }
  if (!flags.replay.device.empty() &&
      !(std::ifstream(absl::StrCat("/sys/class/net/", flags.replay.device, "/mtu")) >> flags.link.mtu)) {
    return absl::InvalidArgumentError(absl::StrCat("--device: this machine has no ", flags.replay.device));
  }
  Default(flags.scale, 1);
  ScalePieces(spec, flags.scale);
  Default(flags.timeout, 5s);
  Default(spec.nodes, Scaled(8, 2));
  Default(spec.memory_bytes, MachineShare() >= 0.25 ? 2e9 : 5e8);
  Default(spec.replicas, has_links && flags.store == "kvtarn" ? launch::PoolSpec().replicas : 1);
  Default(flags.clients, has_links ? 1 : Scaled(24, 2));
  if (flags.seconds == 0 && (has_links || flags.trace.empty())) Default(flags.poolfuls, has_links ? 10 : 60);
  Default(flags.seed, 1 + RunId(flags.parts) % 999'999'999);
  return CompleteLoad(flags);
}

// The bytes that the pool holds for each byte stored, in chunks large enough to be cut into pieces.
double Redundancy(const ReplayFlags& flags) {
  const launch::PoolSpec& spec = flags.pool.spec;
  // Plain sockets are charged for it too in the wide shape, so that they have the same hits to carry.
  if (spec.replicas > 0 && !(flags.wide && flags.store == "sockets")) return spec.replicas;
  const size_t places = flags.nodes.racks > 0 ? flags.nodes.racks * spec.shape.parities : spec.nodes;
  return 1 + 1.0 * spec.shape.parities / DataPiecesFor(kMaxDataPieces, spec.nodes, places, spec.shape);
}

double BytesToOffer(const ReplayFlags& flags, uint64_t capacity_bytes) {
  const double for_poolfuls = flags.poolfuls * static_cast<double>(capacity_bytes);
  const double for_seconds =
      flags.seconds * bench::SurgeStretch(flags.surge) * flags.gbit_per_s * bench::kGB / 8;
  double bytes = kMostOfferedBytes;
  for (const double limit : {for_poolfuls, for_seconds}) {
    if (limit > 0) bytes = std::min(bytes, limit);
  }
  return bytes;
}

// Only whole blocks of state pack.
void RoundToBlocks(bench::Trace& trace) {
  constexpr Layout kLayout = bench::kStateLayout;
  constexpr uint32_t kBlockBytes = kLayout.planes * kLayout.block_tokens * kLayout.row * sizeof(uint16_t);
  for (bench::Request& request : trace)
    request.chunk_bytes = std::max(request.chunk_bytes / kBlockBytes, 1U) * kBlockBytes;
}

// The filling is enough for a pool that holds more than a byte of state in a byte.
absl::StatusOr<bench::Trace> CodingTrace(const ReplayFlags& flags, uint64_t capacity_bytes) {
  constexpr double kMostLoadOfFilling = 0.55;
  const double filling_bytes = 1.2 * static_cast<double>(capacity_bytes);
  const double least_s = filling_bytes * 8 / (flags.link.gbit_per_s * bench::kGB * flags.servers()) /
                         kMostLoadOfFilling / bench::kFillingShare;
  if (flags.seconds < least_s) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "these links need --seconds %.0f to fill the pool in the warm-up; or give it less --memory and --ssd",
        std::ceil(least_s)));
  }
  bench::Trace trace = bench::GenerateCodingAgents(
      {.seed = flags.seed,
       .servers = flags.servers(),
       .clients_each = flags.clients,
       .stickiness = flags.stickiness,
       .seconds = flags.seconds * bench::SurgeStretch(flags.surge),
       .speed_up = flags.link.gbit_per_s / flags.scale / bench::kCodingLinkGbitPerS,
       .offered_bytes_per_s = flags.gbit_per_s * bench::kGB / 8 / flags.scale,
       .filling_bytes = filling_bytes / flags.scale});
  bench::Scale(trace, flags.scale);
  bench::Surge(trace, flags.surge);
  return trace;
}

// Gives a trace its sizes, its length and its pace. An empty one is generated first.
void Shape(bench::Trace& trace, const ReplayFlags& flags, uint64_t capacity_bytes) {
  const double bytes = BytesToOffer(flags, capacity_bytes);
  if (trace.empty()) {
    // Where there are links, every redundancy meets the same traffic, so that its price shows.
    const double cache_bytes =
        static_cast<double>(capacity_bytes) / (flags.servers() > 0 ? 1 : Redundancy(flags));
    trace = bench::Generate(bench::WorkloadsByName().at(flags.workload), flags.seed,
                            static_cast<uint64_t>(cache_bytes / flags.scale), bytes / flags.scale,
                            flags.wide ? bench::kWideLongestPromptBytes : bench::kLongestPromptBytes);
  }
  bench::Scale(trace, flags.scale);
  const bool by_time = flags.seconds > 0 && flags.gbit_per_s == 0;
  bench::Shorten(trace, bytes, by_time ? bench::FromSeconds(flags.seconds) : Duration::max());
  if (flags.gbit_per_s > 0) bench::Pace(trace, flags.gbit_per_s);
  bench::Surge(trace, flags.surge);
}

bench::Setup MakeSetup(const ReplayFlags& flags, const bench::Trace& trace, uint64_t capacity_bytes) {
  bench::Setup setup;
  setup.set_store(std::filesystem::path(flags.store).stem());
  setup.set_traffic(flags.trace.empty() ? flags.workload
                                        : std::filesystem::path(flags.trace).stem().string());
  setup.set_seed(flags.trace.empty() ? flags.seed : 0);
  setup.set_parts(flags.parts.parts);
  setup.set_clients(flags.clients * std::max(flags.servers(), flags.parts.parts));
  setup.set_capacity_bytes(capacity_bytes);
  setup.set_replicas(flags.pool.spec.replicas);
  setup.set_seconds(ToSeconds(trace.back().arrival));
  setup.set_surge(flags.surge);
  setup.set_timeout_s(ToSeconds(flags.timeout));
  setup.set_wait_s(ToSeconds(flags.wait));
  setup.set_start_at(flags.parts.start_at);
  setup.set_redundancy(Redundancy(flags));
  setup.set_scale(flags.scale);
  setup.set_servers(flags.servers());
  setup.set_link_gbit_per_s(flags.link.gbit_per_s);
  setup.set_mtu(flags.link.mtu);
  setup.set_racks(flags.nodes.racks);
  setup.set_disk_bytes_per_s(flags.nodes.disk_bytes_per_s);
  setup.set_ssd_bytes(flags.pool.spec.ssd_bytes * flags.pool.spec.nodes);
  if (flags.stickiness >= 0) setup.set_stickiness(flags.stickiness);
  setup.set_engine_cache_bytes(
      static_cast<uint64_t>(flags.engine_cache * static_cast<double>(flags.pool.spec.memory_bytes)));
  setup.set_like_state(flags.is_coding() || flags.like_state);
  if (flags.store == "kvtarn" && flags.packing && setup.like_state()) {
    const uint32_t chunk_bytes = trace.front().chunk_bytes;  // They all pack alike.
    setup.set_packed_share(
        bench::Ratio(pack::PackedBytes(bench::kStateLayout, chunk_bytes).value_or(0), chunk_bytes));
  }
  setup.set_near_copies(flags.store == "kvtarn" && flags.near_copies && !flags.loopback);
  return setup;
}

bench::Subject PoolSubject(const bench::Pool& pool, const ReplayFlags& flags) {
  ClientOptions options = pool.client_options();
  options.replicas = flags.pool.spec.replicas;
  options.threads = flags.client_threads;
  if (flags.replay.setup.packed_share() > 0) options.layout = bench::kStateLayout;
  options.near_copies = flags.replay.setup.near_copies();
  const auto look = [&pool] {
    const launch::Survey survey = pool.SurveyMeta();
    bench::Subject::Look seen{.marked_slow = bench::MarkedSlow(survey), .unwell = bench::Unwell(survey)};
    if (const uint64_t memory_bytes = bench::Total(survey, &wire::NodeStats::memory_bytes);
        memory_bytes > 0) {
      seen.fill = bench::Ratio(bench::Total(survey, &wire::NodeStats::memory_used_bytes) +
                                   bench::Total(survey, &wire::NodeStats::ssd_used_bytes),
                               memory_bytes + bench::Total(survey, &wire::NodeStats::ssd_bytes));
    }
    return seen;
  };
  const auto counters = [&pool] {
    const launch::Survey survey = pool.Survey();
    using Stats = wire::NodeStats;
    return std::map<std::string, uint64_t>{
        {"payload_bytes_received", bench::Total(survey, &Stats::payload_bytes_received)},
        {"payload_bytes_sent", bench::Total(survey, &Stats::payload_bytes_sent)},
        {"memory_reads", bench::Total(survey, &Stats::memory_reads)},
        {"ssd_reads", bench::Total(survey, &Stats::ssd_reads)},
        {"ssd_reads_shed", bench::Total(survey, &Stats::ssd_reads_shed)},
        {"ssd_demotions_skipped", bench::Total(survey, &Stats::ssd_demotions_skipped)},
        {"ssd_bytes_written", bench::Total(survey, &Stats::ssd_bytes_written)}};
  };
  if (!flags.makes_fleet()) options.local_node = flags.local_node;
  const bool told = flags.makes_fleet() && (!flags.wide || flags.local_node == "each");
  std::vector<std::string> local_nodes;
  for (uint32_t i = 0; told && i < flags.servers(); ++i) {
    local_nodes.push_back(bench::Fleet::NodeName(i));
  }
  for (const std::string& server : flags.servers_here)
    local_nodes.insert(local_nodes.end(), flags.parts.parts, server.substr(0, server.find('=')));
  return {bench::PoolOpener(options, local_nodes), pool.servers(), look, counters};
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
    if (flags.servers() > 0 && !flags.makes_fleet()) server.place = flags.parts.part;
    subject.servers.push_back(server);
  }
  if (flags.fault.empty()) return absl::OkStatus();
  const auto fault = bench::Fault::Parse(flags.fault, subject.servers, flags.replay.fleet);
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
  if (flags.parts.parts == 1)
    return bench::Reference::Start(tape, spec.nodes, spec.memory_bytes, flags.replay.fleet);
  auto addresses = net::ParseAddressList(flags.pool.named.address);
  if (!addresses.ok() || addresses->size() != flags.real_servers()) {
    return absl::InvalidArgumentError(
        "for plain sockets, --address must list a HOST:PORT for each part to serve on");
  }
  return bench::Reference::StartOneOf(tape, *std::move(addresses), flags.parts.part, spec.memory_bytes,
                                      flags.replay.fleet);
}

// `pool` is null for any other store.
absl::Status Play(ReplayFlags& flags, bench::Trace trace, uint64_t capacity_bytes, const bench::Pool* pool) {
  const launch::PoolSpec& spec = flags.pool.spec;
  const bench::Setup& setup = flags.replay.setup = MakeSetup(flags, trace, capacity_bytes);
  flags.replay.part = flags.parts.part;
  const bench::Plan plan = bench::MakePlan(std::move(trace), RunId(flags.parts), setup);
  const bench::Tape tape = bench::MakeTape(plan, setup);

  bench::Subject subject;
  absl::StatusOr<bench::Reference> reference;
  absl::StatusOr<std::unique_ptr<bench::PluginServers>> started;
  if (pool != nullptr) {
    subject = PoolSubject(*pool, flags);
  } else if (flags.store == "sockets") {
    reference = StartReference(flags, tape);
    KVTARN_TRY(reference.status());
    subject = {reference->Opener(spec.replicas, flags.link.gbit_per_s), reference->servers()};
  } else if (flags.store == "local") {
    subject = {bench::LocalOpener((spec.memory_bytes + spec.ssd_bytes) / flags.clients), {}};
  } else {
    started = bench::PluginServers::Start(flags.start, spec.nodes, spec.memory_bytes + spec.ssd_bytes,
                                          flags.replay.fleet);
    KVTARN_TRY(started.status());
    subject = {bench::PluginOpener(flags.store, flags.pool.named.address), (*started)->servers()};
  }
  KVTARN_TRY(NameServers(flags, subject));

  const auto record = bench::Replay(plan, tape, subject, flags.replay);
  KVTARN_TRY(record.status());
  bench::Part part;
  *part.mutable_replay() = *record;
  const absl::Status finished = Finish(std::move(part), flags.parts, flags.result);
  // The first part still needs every server, to time its idle restores, and any part for its last calls.
  if (reference.ok() && flags.parts.parts > 1) std::this_thread::sleep_for(15s);
  return finished;
}

absl::Status CheckFlags(const ReplayFlags& flags) {
  if (flags.store != "kvtarn" && flags.store != "sockets" && flags.store != "local" &&
      !flags.store.ends_with(".so")) {
    return absl::InvalidArgumentError(
        "--store must be kvtarn, sockets, local, or the path of a plug-in (.so)");
  }
  if (flags.makes_fleet() && !flags.replay.device.empty()) {
    return absl::InvalidArgumentError("--device is for a real server, with --address and --link");
  }
  if (!flags.servers_here.empty() &&
      (flags.parts.parts == 1 || flags.makes_fleet() || flags.servers() == 0 || !flags.fault.empty())) {
    return absl::InvalidArgumentError("--server needs --parts and --link, and takes no --fault or --start");
  }
  if (!flags.start.empty() && !flags.store.ends_with(".so")) {
    return absl::InvalidArgumentError("--start is for the servers of a plug-in");
  }
  if (flags.quota > 0 ? flags.store != "kvtarn" || flags.pool.named.names_a_pool() : flags.tenants > 1) {
    return absl::InvalidArgumentError(
        "--tenants needs --quota, which needs a pool of kvtarn that this run starts");
  }
  const bench::FleetNodes& nodes = flags.nodes;
  if (!flags.makes_fleet() && (nodes.racks > 0 || nodes.real_disk || nodes.disk_bytes_per_s > 0)) {
    return absl::InvalidArgumentError(
        "--racks, --real-disk and --disk-rate are not for --loopback or a named pool");
  }
  if (flags.makes_fleet() && (flags.servers() < 2 || flags.servers() > bench::Fleet::kMostServers)) {
    return absl::InvalidArgumentError(
        absl::StrCat("--nodes must be from 2 to ", bench::Fleet::kMostServers, ", unless with --loopback"));
  }
  return Check(flags.parts, flags.pool);
}

// Null if the clients stay in this process's namespaces.
absl::StatusOr<std::unique_ptr<bench::Fleet>> OpenFleet(const ReplayFlags& flags) {
  if (flags.dump) return nullptr;
  if (flags.makes_fleet()) return bench::Fleet::Make(flags.pool.spec.nodes, flags.link);
  if (flags.servers_here.empty()) return nullptr;
  std::vector<std::string> pids;
  for (const std::string& server : flags.servers_here) pids.push_back(server.substr(server.find('=') + 1));
  return bench::Fleet::Adopt(pids, flags.link);
}

absl::Status Replay(ReplayFlags& flags) {
  KVTARN_TRY(Complete(flags));
  KVTARN_TRY(CheckFlags(flags));
  auto trace = flags.trace.empty() ? bench::Trace() : bench::LoadTrace(flags.trace, flags.chunk_bytes);
  KVTARN_TRY(trace.status());

  const auto fleet = OpenFleet(flags);
  KVTARN_TRY(fleet.status());
  flags.replay.fleet = fleet->get();

  absl::StatusOr<std::unique_ptr<bench::Pool>> pool = nullptr;
  if (flags.store == "kvtarn" && (!flags.dump || flags.pool.named.names_a_pool()))
    pool = OpenPool(flags.pool, fleet->get(), flags.nodes);
  KVTARN_TRY(pool.status());
  const launch::PoolSpec& spec = flags.pool.spec;
  // Real servers say what they have by their flags, so that all agree, even if one sees a node as down.
  const uint64_t capacity_bytes = flags.servers() == 0 && flags.pool.named.names_a_pool() && *pool != nullptr
                                      ? (*pool)->capacity_bytes()
                                      : spec.nodes * (spec.memory_bytes + spec.ssd_bytes);
  if (flags.quota > 0 && *pool != nullptr)
    KVTARN_TRY((*pool)->SetQuotas(static_cast<uint64_t>(flags.quota * capacity_bytes), flags.tenants));
  if (flags.is_coding()) {
    trace = CodingTrace(flags, capacity_bytes);
    KVTARN_TRY(trace.status());
  } else {
    Shape(*trace, flags, capacity_bytes);
    if (flags.like_state) RoundToBlocks(*trace);
  }
  if (!flags.dump) return Play(flags, *std::move(trace), capacity_bytes, pool->get());
  bench::WriteTrace(*trace, std::cout);
  return absl::OkStatus();
}

void AddTrafficFlags(Command& replay, ReplayFlags& flags) {
  std::vector<std::string> workloads = {kCoding};
  for (const auto& [name, workload] : bench::WorkloadsByName()) workloads.push_back(name);
  replay.Add("TRACE", flags.trace,
             "A file of requests, one JSON object a line; without it, traffic is generated");
  replay.AddChoice("--workload", flags.workload, "The kind of traffic to generate", workloads);
  replay.Add("--seed", flags.seed, "Generate the same traffic again; 0 draws a new seed", 0,
             uint64_t{1} << 53);
  replay.AddSize("--chunk-bytes", flags.chunk_bytes, "For trace lines that give no size", 1, kMaxObjectBytes);
  replay
      .Add("--load", flags.load,
           "What is offered, restored plus published: a share of the links (by default 50%), or Gbit/s")
      .Shown("SHARE%|GBIT");
  replay.Add("--poolfuls", flags.poolfuls, "Stop after this many times the pool's capacity", 0, 1e6);
  replay.Add("--seconds", flags.seconds,
             "Stop after this long; with neither, 10 poolfuls (without links 60, or the whole trace)", 0,
             1e6);
  replay.Add("--surge", flags.surge, "Multiply the load by this for the middle fifth of the run", 1, 1000);
  replay
      .Add("--stickiness", flags.stickiness,
           "The share of turns that stay on their server; by default 0.9, or for coding 0.8", 0, 1)
      .default_text.clear();
  replay.Add("--engine-cache", flags.engine_cache,
             "Give each server's engine a cache of its own, of this many times its --memory", 0, 1000);
  replay.Add("--dump", flags.dump, "Print the traffic as a trace, and do not play it");
}

void AddShapeFlags(Command& replay, ReplayFlags& flags) {
  replay.Add("--loopback", flags.loopback,
             "Give the servers no links, no SSD and one replica: the second run");
  replay.Add("--wide", flags.wide, "Start 200 servers (--nodes), each behind a link of 0.05 Gbit/s (--link)");
  replay.Add(
      "--scale", flags.scale,
      "Multiply chunks, pieces, and the defaults of --link, --memory and --ssd, by this; 0 is 1 on 32 cores",
      0, 1);
  replay.Add("--link", flags.link.gbit_per_s,
             "Gbit/s of each server's link; 0 is 10. With --address, what this machine's really has", 0,
             1000);
  replay.Add("--link-loss", flags.link.loss, "The share of packets that the switch drops; needs nftables", 0,
             0.5);
  replay.AddSize("--link-queue", flags.link.queue_bytes,
                 "The queue at each end of a link; 0 is 4MB at 10 Gbit/s", 0, 1 << 30);
  replay.Add("--mtu", flags.link.mtu, "Of the links", 1280, 65'000);
  replay.Add("--racks", flags.nodes.racks, "Label the nodes with this many racks", 0,
             bench::Fleet::kMostServers);
  replay.Add("--real-disk", flags.nodes.real_disk, "Keep the servers' SSDs under $TMPDIR, and not in memory");
  replay.AddSize("--disk-rate", flags.nodes.disk_bytes_per_s,
                 "Likewise, and let each read and write only this much a second; needs root");
}

}  // namespace

void AddBenchReplayCommand(Command& bench) {
  Command& replay =
      bench.Subcommand("replay", "Measure how long restores wait under load, checking every byte");
  auto& flags = replay.Keep<ReplayFlags>();
  replay.Footer(
      "Unless a pool is named, this starts 8 servers (--nodes) in network namespaces, each with a client, a "
      "node\n"
      "of 600MB of memory and 3.4GB of SSD, and a link. Given --memory, there is no SSD but that of --ssd.");
  AddTrafficFlags(replay, flags);
  AddShapeFlags(replay, flags);
  AddBenchPoolFlags(replay, flags.pool);
  replay.Add("--quota", flags.quota, "Give the traffic a quota of this share of the pool's capacity", 0, 1e3);
  replay.Add("--tenants", flags.tenants, "With --quota: add idle tenants, each with a quota, up to this many",
             1, 3000);
  replay.Add("--store", flags.store,
             "kvtarn; sockets, for the best that plain sockets do; local, for no pool; or a plug-in's path");
  replay.Add("--start", flags.start, "Start a plug-in's server, as in tools/peers/compare.py")
      .Shown("ROLE=COMMAND");
  replay.Add("--clients", flags.clients, "Client processes on each server; 0 is one, or without links 24", 0,
             1000);
  replay.Add("--client-threads", flags.client_threads, "Threads of each; 0 is the client's default", 0, 256);
  replay.Add("--like-state", flags.like_state, "Use the bytes of --workload coding, in whole blocks");
  replay.Add("--packing", flags.packing, "Pack the bytes of --workload coding; =false stores them raw");
  replay.Add("--near-copies", flags.near_copies, "Use near copies, unless with --loopback; =false does not");
  replay.AddSize("--buffers", flags.replay.buffer_bytes,
                 "Buffer memory of each; 0 is enough for a pool that keeps up");
  replay.Add("--wait", flags.wait, "A restore waits this long for chunks whose Puts are under way", 0s);
  replay.Add("--timeout", flags.timeout,
             "A restore that takes longer counts as infinite; 0 is 5s, with --wide 15s, or for coding 30s",
             0s);
  replay
      .Add("--fault", flags.fault,
           "kill, pause, slow, link, cut, jumbo or none, for a server's name or role: link:node@20")
      .Shown("KIND:SERVER@SECONDS");
  replay.Add("--pid", flags.pids, "Count this server's CPU, if the pool has no --dir: node=4242")
      .Shown("ROLE=PID");
  AddPartFlags(replay, flags.parts);
  replay.Add("--local-node", flags.local_node,
             "The name of the storage node on this machine; with --wide, 'each' tells every client its own");
  replay
      .Add("--server", flags.servers_here,
           "If each machine stands for several servers: one's node, and a process in its namespaces")
      .Shown("NODE=PID");
  replay.Add("--device", flags.replay.device,
             "The network device of this machine's --link, to count its bytes");
  replay.Add("--floor-from", flags.replay.floor_source, "Take the floor from a kvtarn bench floor --listen")
      .Shown("HOST:PORT");
  AddResultFlags(replay, flags.result);
  AddReplayOutputFlags(replay, flags.result.output);
  replay.Run([&flags] { return Replay(flags); });
}

}  // namespace kvtarn::cli
