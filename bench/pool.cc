#include "bench/pool.h"

#include <absl/strings/str_cat.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include "base/files.h"
#include "base/parity.h"
#include "base/status.h"
#include "base/token.h"
#include "bench/disk_cap.h"
#include "bench/sweeper.h"
#include "bench/tenants.h"
#include "launch/local_pool.h"
#include "launch/problems.h"
#include "launch/programs.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

std::string RoleName(launch::Role role) {
  return role == launch::Role::kEtcd ? "etcd" : role == launch::Role::kMeta ? "meta" : "node";
}

}  // namespace

absl::StatusOr<std::unique_ptr<Pool>> Pool::Join(const std::string& address, const net::Identity& identity,
                                                 const std::string& dir, Asks asks) {
  std::unique_ptr<Pool> pool(new Pool);
  pool->asks_ = asks;
  pool->address_ = address;
  pool->identity_ = identity;
  pool->dir_ = dir;
  KVTARN_TRY(pool->Inspect());
  return pool;
}

absl::StatusOr<std::unique_ptr<Pool>> Pool::Start(const launch::PoolSpec& spec) {
  std::unique_ptr<Pool> pool(new Pool);
  pool->dir_ = std::filesystem::temp_directory_path() / "kvtarn-bench-XXXXXX";
  if (mkdtemp(pool->dir_.data()) == nullptr) {
    return absl::FailedPreconditionError(absl::StrCat("cannot make ", pool->dir_, "; set TMPDIR"));
  }
  pool->sweeper_ = SweepLater([&] {
    std::error_code error;
    std::filesystem::remove_all(pool->dir_, error);
    return !error;
  });
  const auto file = launch::Up(pool->dir_, spec, {.bound = true});
  KVTARN_TRY(file.status());
  pool->address_ = file->address();
  pool->identity_ = file->identity();
  if (spec.nodes == 0) return pool;
  KVTARN_TRY(pool->Inspect());
  return pool;
}

absl::StatusOr<std::unique_ptr<Pool>> Pool::Start(launch::PoolSpec spec, const Fleet& fleet,
                                                  const FleetNodes& nodes) {
  const int count = static_cast<int>(std::exchange(spec.nodes, 0));
  spec.meta_host = Fleet::kSwitchHost;
  spec.certified_ips = {spec.meta_host};
  for (int server = 0; server < count; ++server) spec.certified_ips.push_back(Fleet::Host(server));
  if (spec.token.empty()) {  // Nobody else can reach the fleet's addresses.
    spec.meta_flags.push_back("--insecure");
    spec.node_flags.push_back("--insecure");
  }
  auto pool = Start(spec);
  KVTARN_TRY(pool.status());
  for (int server = 0; server < count; ++server) {
    KVTARN_TRY(fleet.Within(server, [&] { return (*pool)->StartNode(spec, nodes, server); }));
  }
  KVTARN_TRY((*pool)->AwaitFleetNodes());
  KVTARN_TRY((*pool)->Inspect());
  return pool;
}

absl::Status Pool::StartNode(const launch::PoolSpec& spec, const FleetNodes& nodes, int server) {
  const std::string name = Fleet::NodeName(server);
  std::vector<std::string> argv = {launch::MainProgram(), "node"};
  const auto set = [&](const std::string& flag, const auto& value) {
    const auto is_given = [&](const std::string& given) { return given.starts_with(flag + "="); };
    if (std::ranges::none_of(spec.node_flags, is_given)) argv.push_back(absl::StrCat(flag, "=", value));
  };
  set("--name", name);
  set("--listen", Fleet::Host(server) + ":7101");
  set("--address", address_);
  set("--memory", spec.memory_bytes);
  if (spec.ssd_bytes > 0) {
    set("--ssd", spec.ssd_bytes);
    set("--dir", absl::StrCat(nodes.real_disk || nodes.disk_bytes_per_s > 0 ? dir_ : "/dev/shm", "/", name));
    set("--ssd-writes-per-day", 0);  // A day's budget means nothing in a run of a minute.
  }
  if (nodes.racks > 0) set("--rack", absl::StrCat("rack-", server % nodes.racks));
  if (!spec.token.empty()) set("--token-file", launch::PoolFile{.dir = dir_}.token_file());
  if (spec.tls) set("--tls-dir", identity_.tls_dir);
  argv.insert(argv.end(), spec.node_flags.begin(), spec.node_flags.end());

  const auto process = launch::Spawn(argv, absl::StrCat(dir_, "/", name, ".log"), /*bound=*/true);
  KVTARN_TRY(process.status());
  fleet_nodes_.push_back(*process);
  servers_.push_back({name, "node", process->pid, server});
  if (nodes.disk_bytes_per_s == 0) return absl::OkStatus();
  auto cap = CapDisk(process->pid, dir_, nodes.disk_bytes_per_s);
  KVTARN_TRY(cap.status());
  disk_caps_.push_back(*std::move(cap));
  return absl::OkStatus();
}

absl::Status Pool::AwaitFleetNodes() const {
  const auto joined = [](const wire::NodeStatus& node) { return node.up() && node.unattached_shards() == 0; };
  for (const Instant deadline = Now() + 3min; Now() < deadline; std::this_thread::sleep_for(50ms)) {
    const launch::Survey survey = Survey();
    if (survey.ready() && std::ranges::count_if(survey.nodes, joined) == std::ssize(fleet_nodes_)) {
      return absl::OkStatus();
    }
    for (size_t i = 0; i < fleet_nodes_.size(); ++i) {
      if (launch::IsRunning(fleet_nodes_[i])) continue;
      const std::string log = ReadFile(absl::StrCat(dir_, "/", servers_[i].name, ".log")).value_or("");
      return absl::AbortedError(absl::StrCat(servers_[i].name, " exited:\n", log));
    }
  }
  return absl::DeadlineExceededError("the servers' nodes never all joined the pool");
}

Pool::~Pool() {
  launch::Stop(fleet_nodes_, 0s);
  if (sweeper_.get() >= 0) launch::Down(dir_).IgnoreError();
}

absl::Status Pool::Inspect() {
  if (asks_ == Asks::kNobody) return absl::OkStatus();
  const auto survey = TakeSurvey(5s);
  KVTARN_TRY(survey.status());
  capacity_bytes_ =
      Total(*survey, &wire::NodeStats::memory_bytes) + Total(*survey, &wire::NodeStats::ssd_bytes);
  if (capacity_bytes_ == 0) {
    return absl::UnavailableError(absl::StrCat("no storage node of ", address_, " is up; see kvtarn status"));
  }
  if (dir_.empty()) return absl::OkStatus();
  const auto file = launch::LoadPoolFile(dir_);
  KVTARN_TRY(file.status());
  for (const launch::Process& process : file->processes) {
    if (launch::IsRunning(process.id))
      servers_.push_back({process.name, RoleName(process.role), process.id.pid});
  }
  return absl::OkStatus();
}

void Pool::NarrowClientToken() {
  const Scope scope{Scope::Level::kWrite, {"*"}};
  narrow_token_ = Credential::Derive(identity_.Tokens().front(), scope.ToText()).ToToken();
}

absl::Status Pool::SetQuotas(uint64_t limit_bytes, uint32_t tenants) const {
  for (uint32_t tenant = 0; tenant < tenants; ++tenant) {
    KVTARN_TRY(AddTenant(address_, identity_, tenant, limit_bytes));
    if (tenant == 0) continue;
    ClientOptions options = client_options();
    options.name_space = NamespaceOfTenant(tenant);
    options.threads = 1;
    const std::array<std::byte, 1024> data{};
    if (Client(options).Put("key", data) == PutResult::kRefused)
      return absl::UnavailableError("the pool refused a tenant's object");
  }
  return absl::OkStatus();
}

ClientOptions Pool::client_options() const {
  ClientOptions options{.address = address_,
                        .name_space = NamespaceOfTenant(0),
                        .token = narrow_token_.empty() ? identity_.token : narrow_token_,
                        .tls_dir = identity_.tls_dir};
  options.near_copies = false;  // Only `replay` wants them. The others' readers stand for many servers.
  return options;
}

absl::StatusOr<launch::Survey> Pool::TakeSurvey(Duration patience) const {
  if (asks_ == Asks::kNobody) return launch::Survey();
  if (asks_ == Asks::kMeta) return launch::SurveyMeta(address_, identity_, patience);
  return launch::TakeSurvey(address_, identity_, patience);
}

launch::Survey Pool::Survey() const {
  return TakeSurvey(asks_ == Asks::kMeta ? 2s : 500ms).value_or(launch::Survey());
}

launch::Survey Pool::SurveyMeta() const {
  if (asks_ == Asks::kNobody) return {};
  return launch::SurveyMeta(address_, identity_, asks_ == Asks::kMeta ? 2s : 500ms)
      .value_or(launch::Survey());
}

uint64_t Total(const launch::Survey& survey, uint64_t (wire::NodeStats::*counter)() const) {
  uint64_t total = 0;
  for (const wire::NodeStatus& node : survey.nodes) total += node.up() ? (node.stats().*counter)() : 0;
  return total;
}

double RedundancyOf(const launch::Survey& survey, uint32_t replicas, uint32_t size_bytes) {
  Shape shape;
  for (const launch::Survey::Meta& server : survey.meta) {
    if (replicas == 0) replicas = server.status.default_replicas();
    if (server.up) shape = {server.status.default_parities(), server.status.most_data_pieces()};
  }
  if (replicas > 0) return replicas;
  std::set<std::string> racks;
  for (const wire::NodeStatus& node : survey.nodes)
    racks.insert(node.rack().empty() ? node.name() : node.rack());
  return 1 + 1.0 * shape.parities /
                 DataPiecesFor(size_bytes / kLeastPieceBytes, survey.nodes.size(),
                               racks.size() * shape.parities, shape);
}

std::set<std::string> MarkedSlow(const launch::Survey& survey) {
  std::set<std::string> names;
  for (const launch::Survey::Meta& server : survey.meta) {
    for (const wire::NodeStatus& node : server.status.nodes()) {
      if (node.slow()) names.insert(node.name());
    }
  }
  return names;
}

std::map<std::string, std::string> Unwell(const launch::Survey& survey) {
  std::map<std::string, std::string> states;
  for (const wire::NodeStatus& node : survey.nodes) {
    if (std::string state = launch::StateOf(node); state != "up") states[node.name()] = std::move(state);
  }
  for (const launch::Survey::Meta& server : survey.meta) {
    if (!server.up) states[server.name] = "down";
  }
  return states;
}

uint64_t CounterOf(const launch::Survey::Meta& server, const std::string& name) {
  const auto& counters = server.status.counters();
  return counters.contains(name) ? counters.at(name) : 0;
}

}  // namespace kvtarn::bench
