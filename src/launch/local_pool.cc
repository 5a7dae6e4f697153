#include "launch/local_pool.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <set>

#include "base/files.h"
#include "base/status.h"
#include "launch/certificates.h"
#include "launch/etcd_members.h"
#include "launch/etcd_proofs.h"
#include "launch/etcd_recovery.h"
#include "launch/launcher.h"
#include "launch/memory_folder.h"
#include "launch/ports.h"
#include "launch/programs.h"
#include "launch/survey.h"
#include "net/ask.h"
#include "net/clock.h"
#include "net/tls.h"

namespace kvtarn::launch {
namespace {

namespace fs = std::filesystem;

constexpr int kEtcdMembers = 3;
constexpr Duration kListenPatience = 60s;
constexpr Duration kReadyPatience = 3min;
// A pool is first ready while its leaders are still spreading out. They have finished once none moves for so
// long.
constexpr Duration kCalm = 150ms;
// While they are uneven, a lull may only mean that an heir has yet to hear every node. With --keep-leaders it
// is the end.
constexpr Duration kCalmIfUneven = 2s;
// For a server to hand over its shards, or finish its transfers.
constexpr Duration kStopPatience = 10s;
// Any program may take a port between its being chosen and its server's start. A new pool then chooses again.
constexpr int kPortChoices = 4;
constexpr std::array kTlsFiles = {net::kAuthorityFile, net::kCertificateFile, net::kKeyFile};

// a, b, ... z, aa, ab, ...
std::string Letters(int index) {
  return (index >= 26 ? Letters(index / 26 - 1) : "") + static_cast<char>('a' + index % 26);
}

// Whoever can write to etcd decides who leads, so a token would protect little if etcd were open.
bool NeedsCertificates(const PoolSpec& spec) { return spec.tls || !spec.token.empty(); }

// A name is never given twice: the folder of a server that was removed keeps it.
absl::Status Enrol(PoolFile& pool, Role role, int count) {
  const char* prefix = role == Role::kEtcd ? "etcd-" : role == Role::kMeta ? "meta-" : "store-";
  for (int index = 0; count > 0; ++index) {
    Process process = {.name = prefix + Letters(index), .role = role};
    process.dir = pool.dir + "/" + process.name;
    if (pool.Find(process.name) != nullptr || (pool.was_ever_ready && fs::exists(process.dir))) continue;
    if (role == Role::kEtcd && NeedsCertificates(pool.spec)) process.tls_dir = pool.tls_dir();
    const absl::StatusOr<std::vector<std::string>> addresses = FreeAddresses(process.tls_dir.empty() ? 2 : 3);
    KVTARN_TRY(addresses.status());
    process.listen = addresses->front();
    if (role == Role::kMeta && !pool.spec.meta_host.empty()) {
      process.listen.replace(0, process.listen.rfind(':'), pool.spec.meta_host);
    }
    process.http = role == Role::kEtcd && process.tls_dir.empty() ? process.listen : (*addresses)[1];
    process.peer = role == Role::kEtcd ? addresses->back() : "";
    pool.processes.push_back(process);
    --count;
  }
  return absl::OkStatus();
}

// Fails if a new pool would have to replace or delete a secret that is in its folder.
absl::Status CheckNoOtherSecrets(const PoolFile& pool) {
  const std::string token = ReadFile(pool.token_file()).value_or("");
  if (fs::exists(pool.token_file()) &&
      absl::StripAsciiWhitespace(token) != absl::StripAsciiWhitespace(pool.spec.token)) {
    return absl::InvalidArgumentError(
        pool.token_file() +
        " is in the way of a new pool; give it as --token-file, move it, or choose another folder");
  }
  for (const char* file : kTlsFiles) {
    if (!NeedsCertificates(pool.spec) || !fs::exists(pool.tls_dir() + file)) continue;
    return absl::InvalidArgumentError(
        absl::StrCat(pool.tls_dir(), file,
                     " is in the way of a new pool's certificates; move it, or choose another folder"));
  }
  return absl::OkStatus();
}

// The paths to which `up` writes secrets for this pool.
std::vector<std::string> OwnSecrets(const PoolFile& pool) {
  std::vector<std::string> paths;
  if (pool.wrote_token) paths.push_back(pool.token_file());
  if (std::ranges::all_of(pool.processes, &std::string::empty, &Process::tls_dir)) return paths;
  for (const char* file : kTlsFiles) paths.push_back(pool.tls_dir() + file);
  return paths;
}

// It changes when the file is written or replaced, and gives nothing of a secret away.
std::string StampOf(const fs::path& file) {
  std::error_code missing;
  return absl::StrCat(file.filename().string(), "@",
                      fs::last_write_time(file, missing).time_since_epoch().count());
}

absl::StatusOr<PoolFile> NewPool(const std::string& dir, const PoolSpec& spec) {
  PoolFile pool = {.dir = fs::canonical(dir), .spec = spec, .has_token = !spec.token.empty()};
  KVTARN_TRY(Enrol(pool, Role::kEtcd, kEtcdMembers));
  KVTARN_TRY(Enrol(pool, Role::kMeta, spec.meta));
  KVTARN_TRY(Enrol(pool, Role::kNode, spec.nodes));
  KVTARN_TRY(CheckNoOtherSecrets(pool));
  pool.wrote_token = pool.has_token && !fs::exists(pool.token_file());
  KVTARN_TRY(SavePoolFile(pool));  // First, since it says whose the secrets are.
  if (pool.wrote_token) KVTARN_TRY(ReplaceFile(pool.token_file(), spec.token, 0600));
  // The operator's file may be read-only, or a link to one that others must read.
  if (std::error_code ignored; !fs::is_symlink(pool.token_file(), ignored)) {
    fs::permissions(pool.token_file(), fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove,
                    ignored);
  }
  if (NeedsCertificates(spec)) KVTARN_TRY(MakeCertificates(pool.tls_dir(), spec.certified_ips));
  for (const std::string& path : OwnSecrets(pool)) pool.secrets_stamps.push_back(StampOf(path));
  KVTARN_TRY(SavePoolFile(pool));
  return pool;
}

// Those that `up` made for a pool that was never ready, and that nobody has replaced since.
void RemoveSecrets(const PoolFile& pool) {
  for (const std::string& path : OwnSecrets(pool)) {
    if (pool.secrets_stamps.empty() || std::ranges::count(pool.secrets_stamps, StampOf(path)) > 0)
      fs::remove(path);
  }
}

// For a pool that was never ready. Its nodes' drives hold no object, but may be labelled as that pool's.
void WipeNodes(const PoolFile& pool) {
  for (const Process& process : pool.processes) {
    if (process.role != Role::kNode) continue;
    std::error_code ignored;  // The node will say what is left.
    for (const fs::directory_entry& file : fs::directory_iterator(process.dir, ignored)) {
      if (file.path().filename() != "log") fs::remove_all(file, ignored);
    }
  }
}

absl::StatusOr<PoolFile> OldOrNewPool(const std::string& dir, const PoolSpec& spec) {
  if (fs::exists(dir + "/pool.json")) {
    absl::StatusOr<PoolFile> old = LoadPoolFile(dir);
    if (!old.ok() || old->was_ever_ready) return old;
    for (const Process& leftover : old->processes) Stop({leftover.id}, 0s);
    WipeNodes(*old);
    RemoveSecrets(*old);
  } else if (fs::exists(dir + "/etcd-a")) {
    return absl::InvalidArgumentError(dir +
                                      " holds a pool's disks but no pool.json; empty it or choose another");
  }
  return NewPool(dir, spec);
}

std::vector<std::string> ServerArguments(const PoolFile& pool, const Process& server) {
  std::vector<std::string> argv = {MainProgram()};
  const auto add = [&](const std::vector<std::string>& more) {
    argv.insert(argv.end(), more.begin(), more.end());
  };
  add({server.role == Role::kMeta ? "meta" : "node", "--name", server.name});
  add({"--listen", server.listen, "--http", server.http});
  if (!pool.spec.token.empty()) add({"--token-file", pool.token_file()});
  if (pool.spec.tls) add({"--tls-dir", pool.tls_dir()});
  if (server.role == Role::kMeta) {
    const meta::EtcdAccess etcd = etcd::Access(pool);
    add({"--etcd", absl::StrJoin(etcd.urls, ","), "--replicas", absl::StrCat(pool.spec.replicas)});
    if (const Shape& shape = pool.spec.shape; shape != Shape{})
      add({"--parities", absl::StrCat(shape.parities), "--data-pieces",
           absl::StrCat(shape.most_data_pieces)});
    if (!etcd.tls_dir.empty()) add({"--etcd-tls-dir", etcd.tls_dir});
    add(pool.spec.meta_flags);
  } else {
    add({"--address", pool.address(), "--memory", absl::StrCat(pool.spec.memory_bytes)});
    if (pool.spec.ssd_bytes > 0) add({"--ssd", absl::StrCat(pool.spec.ssd_bytes), "--dir", server.dir});
    const auto sets_budget = [](const std::string& flag) { return flag.starts_with("--ssd-writes-per-day"); };
    if (pool.spec.ssd_bytes > 0 && std::ranges::none_of(pool.spec.node_flags, sets_budget)) {
      add({"--ssd-writes-per-day", "0"});
    }
    add(pool.spec.node_flags);
  }
  return argv;
}

absl::Status StartListening(Launcher& launcher, Process& server) {
  KVTARN_TRY(launcher.Start(server, ServerArguments(launcher.pool(), server)));
  return launcher.Await(server.name + " to listen", kListenPatience,
                        [&] { return IsListening(server.listen); });
}

struct Spread {
  uint64_t map_version = 0;
  bool even = false;
};

bool LeadersAreEven(const Survey& survey) {
  std::vector<int> leads;
  for (const Survey::Meta& server : survey.meta) leads.push_back(server.status.leads_size());
  return !leads.empty() && std::ranges::max(leads) - std::ranges::min(leads) <= 1;
}

bool HasJoined(const Process& process, const Survey& survey) {
  const auto is_meta = [&](const Survey::Meta& server) { return server.name == process.name && server.up; };
  const auto is_node = [&](const wire::NodeStatus& node) {
    return node.name() == process.name && node.up() && node.unattached_shards() == 0;
  };
  return std::ranges::any_of(survey.meta, is_meta) || std::ranges::any_of(survey.nodes, is_node);
}

// What the pool is still waiting for, if anything. Also says how far its leaders have spread.
std::string Lack(const PoolFile& pool, EtcdProofs& proofs, Spread& spread) {
  const absl::StatusOr<Survey> survey = TakeSurvey(pool.address(), pool.identity());
  if (!survey.ok()) return std::string(survey.status().message());
  spread = {.map_version = survey->map.version(), .even = LeadersAreEven(*survey)};
  for (const Process& process : pool.processes) {
    if (process.role != Role::kEtcd && !HasJoined(process, *survey)) return process.name + " has not joined";
  }
  if (const auto name = proofs.Awaited(*survey, pool.identity())) return *name + " has not read etcd";
  return survey->ready() ? "" : "not every shard takes Puts with all its copies in sync";
}

// A server listens before the pool has heard of it, and until then a status would be healthy without it.
absl::Status StartAndJoin(Launcher& launcher, Process& server) {
  KVTARN_TRY(StartListening(launcher, server));
  return launcher.Await(server.name + " to join the pool", kListenPatience, [&] {
    const absl::StatusOr<Survey> survey = TakeSurvey(launcher.pool().address(), launcher.pool().identity());
    return survey.ok() && HasJoined(server, *survey);
  });
}

absl::Status StartWhatIsMissing(Launcher& launcher) {
  for (const Process& process : launcher.pool().processes) Signal(process.id, SIGCONT);
  EtcdProofs proofs(launcher.pool());
  KVTARN_TRY(etcd::BringUp(launcher));
  // The servers may outlive this command, and take objects. Only undoing the launch takes this back.
  launcher.pool().was_ever_ready = true;
  KVTARN_TRY(SavePoolFile(launcher.pool()));
  // One that runs now may be about to exit, as after a `retire` or a `restart` that was interrupted. Each is
  // started once at most.
  std::set<std::string> started;
  const auto start_servers = [&]() -> absl::Status {
    for (Process& process : launcher.pool().processes) {
      if (process.role != Role::kEtcd && !IsRunning(process.id) && started.insert(process.name).second)
        KVTARN_TRY(launcher.Start(process, ServerArguments(launcher.pool(), process)));
    }
    return absl::OkStatus();
  };
  absl::Status starts;
  std::string lack;
  Spread spread;
  Instant calm_since = Now();
  const absl::Status status = launcher.Await("the pool to be ready", kReadyPatience, [&] {
    if (starts = start_servers(); !starts.ok()) return true;
    const uint64_t previous = spread.map_version;
    lack = Lack(launcher.pool(), proofs, spread);
    if (!lack.empty() || spread.map_version != previous) calm_since = Now();
    if (lack.empty()) lack = "its shards keep moving";
    return Now() - calm_since >= (spread.even ? kCalm : kCalmIfUneven);
  });
  KVTARN_TRY(starts);
  if (absl::IsDeadlineExceeded(status))
    return absl::DeadlineExceededError(absl::StrCat(status.message(), ": ", lack));
  return status;
}

absl::StatusOr<PoolFile> Conclude(Launcher& launcher, const absl::Status& status) {
  if (status.ok()) return launcher.pool();
  launcher.Undo();
  return status;
}

// On SIGINT a node keeps no memory. One that was stopped earlier may have.
absl::Status StopForGood(Launcher& launcher, const std::vector<Process*>& servers) {
  const absl::Status status = launcher.Stop(servers, kStopPatience, SIGINT);
  std::error_code ignored;
  for (const Process* server : servers)
    fs::remove_all(DefaultMemoryFolder(server->name, server->listen), ignored);
  return status;
}

// A copy of its folder has the same names and ports, and so keeps its memory in the same places.
absl::Status CheckNoOtherPoolRanLater(const PoolFile& pool,
                                      const std::function<uint64_t(const std::string& folder)>& writer_of) {
  if (std::ranges::any_of(pool.processes, IsRunning, &Process::id)) return absl::OkStatus();
  for (const Process& node : pool.processes) {
    if (writer_of(DefaultMemoryFolder(node.name, node.listen)) <= TicksAtBirth(node.id)) continue;
    return absl::InvalidArgumentError(absl::StrCat("the pool in ", pool.dir, " is stopped, and another ",
                                                   node.name, " has run since, perhaps in a copy of it"));
  }
  return absl::OkStatus();
}

// A server that this program started could not join that one, or those that it runs with.
absl::Status CheckSameProtocol(const PoolFile& pool, const Process& server) {
  const auto is_running_meta = [](const Process& p) { return p.role == Role::kMeta && IsRunning(p.id); };
  if (!IsRunning(server.id) || std::ranges::none_of(pool.processes, is_running_meta)) return absl::OkStatus();
  const absl::Status greeted = net::Greet(server.listen, pool.identity(), 250ms);
  return net::IsOtherProtocol(greeted) ? greeted : absl::OkStatus();
}

absl::Status NoSuchProcess(const PoolFile& pool, const std::string& name) {
  const auto by_name = [](std::string* out, const Process& process) { out->append(process.name); };
  return absl::InvalidArgumentError(absl::StrCat("the pool has no process '", name, "'; it has ",
                                                 absl::StrJoin(pool.processes, ", ", by_name)));
}

// The launcher, kvtarn's servers and etcd all say so in these words.
bool PortWasTaken(const absl::Status& status) {
  return absl::StrContains(status.message(), "already in use");
}

absl::StatusOr<PoolFile> TryUp(const std::string& dir, const PoolSpec& spec, const LaunchOptions& options) {
  absl::StatusOr<net::Fd> lock = LockFolder(dir, options);
  KVTARN_TRY(lock.status());
  absl::StatusOr<PoolFile> pool = OldOrNewPool(dir, spec);
  KVTARN_TRY(pool.status());
  KVTARN_TRY(CheckToken(*pool));
  if (!std::ranges::all_of(net::Identity{.token = spec.token}.Tokens(), [&](const std::string& token) {
        return std::ranges::count(pool->identity().Tokens(), token) > 0;
      })) {
    return absl::InvalidArgumentError(absl::StrCat("the pool in ", dir, " was not made with this token"));
  }
  if (spec.tls && !pool->spec.tls) {
    return absl::InvalidArgumentError(absl::StrCat("the pool in ", dir, " was not made with --tls"));
  }
  Launcher launcher(*std::move(lock), *std::move(pool), options);
  const bool is_new = !launcher.pool().was_ever_ready;
  pool = Conclude(launcher, StartWhatIsMissing(launcher));
  if (!pool.ok() && is_new) {
    launcher.pool().was_ever_ready = false;
    KVTARN_TRY(SavePoolFile(launcher.pool()));
  }
  return pool;
}

}  // namespace

absl::StatusOr<PoolFile> Up(const std::string& dir, const PoolSpec& spec, const LaunchOptions& options) {
  KVTARN_TRY(EtcdProgram().status());
  std::error_code error;
  if (fs::create_directories(dir, error))  // Whatever the umask, it must pass CheckOwner.
    fs::permissions(dir, fs::perms::group_write | fs::perms::others_write, fs::perm_options::remove, error);
  if (error) {
    return absl::InvalidArgumentError(absl::StrCat("cannot make the folder ", dir, ": ", error.message()));
  }
  KVTARN_TRY(CheckOwner(dir));
  for (int choices = 1;; ++choices) {
    absl::StatusOr<PoolFile> pool = TryUp(dir, spec, options);
    if (!PortWasTaken(pool.status()) || choices == kPortChoices) return pool;
    // Clients know the addresses of a pool that has served.
    if (const auto old = LoadPoolFile(dir); !old.ok() || old->was_ever_ready) return pool;
  }
}

absl::StatusOr<PoolFile> Restart(const std::string& dir, const std::string& name,
                                 const LaunchOptions& options) {
  absl::StatusOr<Launcher> launcher = Launcher::Open(dir, options);
  KVTARN_TRY(launcher.status());
  Process* process = launcher->pool().Find(name);
  if (process == nullptr) return NoSuchProcess(launcher->pool(), name);
  KVTARN_TRY(CheckToken(launcher->pool()));
  KVTARN_TRY(CheckNoOtherPoolInItsPlace(launcher->pool()));
  if (process->role == Role::kEtcd) return Conclude(*launcher, etcd::Rejoin(*launcher, *process));
  KVTARN_TRY(CheckSameProtocol(launcher->pool(), *process));
  KVTARN_TRY(launcher->Stop({process}, process->role == Role::kNode ? kRestartPatience : kStopPatience));
  return Conclude(*launcher, StartListening(*launcher, *process));
}

absl::StatusOr<PoolFile> AddServer(const std::string& dir, Role role, const LaunchOptions& options) {
  absl::StatusOr<Launcher> launcher = Launcher::Open(dir, options);
  KVTARN_TRY(launcher.status());
  KVTARN_TRY(CheckToken(launcher->pool()));
  KVTARN_TRY(CheckNoOtherPoolInItsPlace(launcher->pool()));
  for (const Process* server : launcher->All(Role::kMeta))
    KVTARN_TRY(CheckSameProtocol(launcher->pool(), *server));
  KVTARN_TRY(Enrol(launcher->pool(), role, 1));
  return Conclude(*launcher, StartAndJoin(*launcher, launcher->pool().processes.back()));
}

absl::Status RemoveServer(const std::string& dir, const std::string& name) {
  absl::StatusOr<Launcher> launcher = Launcher::Open(dir, {});
  KVTARN_TRY(launcher.status());
  Process* process = launcher->pool().Find(name);
  if (process == nullptr) return absl::OkStatus();  // Somebody else started it, and stops it.
  KVTARN_TRY(StopForGood(*launcher, {process}));
  std::erase_if(launcher->pool().processes, [&](const Process& other) { return other.name == name; });
  return SavePoolFile(launcher->pool());
}

absl::Status Down(const std::string& dir,
                  const std::function<uint64_t(const std::string& folder)>& writer_of) {
  absl::StatusOr<Launcher> launcher = Launcher::Open(dir, {});
  KVTARN_TRY(launcher.status());
  // Nothing is left to stop then, and memory that is kept under these ports may be the other pool's.
  absl::Status in_place = CheckNoOtherPoolInItsPlace(launcher->pool());
  if (in_place.ok() && writer_of) in_place = CheckNoOtherPoolRanLater(launcher->pool(), writer_of);
  if (!in_place.ok()) {
    for (const Process* node : launcher->All(Role::kNode)) {
      const std::string folder = DefaultMemoryFolder(node->name, node->listen);
      if (std::error_code missing; fs::is_empty(folder, missing) || missing) continue;
      return absl::InvalidArgumentError(
          absl::StrCat(in_place.message(), ". So its nodes' kept memory was left. If it is this pool's, run ",
                       "`kvtarn release-memory ", folder, "`, and then `down` again"));
    }
    return absl::OkStatus();
  }
  // Only the nodes have anything to finish. The others would look for successors, and there will be none.
  absl::Status status = StopForGood(*launcher, launcher->All(Role::kNode));
  std::vector<Process*> all;
  for (Process& process : launcher->pool().processes) all.push_back(&process);
  status.Update(launcher->Stop(all, 0s));
  return status;
}

}  // namespace kvtarn::launch
