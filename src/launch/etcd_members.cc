#include "launch/etcd_members.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "meta/control/gateway.h"
#include "meta/control/recovery.h"

namespace kvtarn::launch {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using Flags = std::vector<std::string>;

constexpr Duration kCallPatience = 1s;
// How long members that are running get to show that they are a quorum: many election timeouts.
constexpr Duration kQuorumPatience = 10s;
constexpr Duration kStepPatience = 60s;

std::string Url(const std::string& address) { return "http://" + address; }
std::string DataOf(const Process& member) { return member.dir + "/data"; }

absl::Status Start(Launcher& launcher, Process& member, const Flags& more = {}) {
  const absl::StatusOr<std::string> etcd = FindEtcd();
  KVTARN_TRY(etcd.status());
  Flags argv = {
      *etcd, "--name=" + member.name, "--data-dir=" + DataOf(member),
      "--listen-client-urls=" + Url(member.listen), "--advertise-client-urls=" + Url(member.listen),
      "--listen-peer-urls=" + Url(member.peer), "--initial-advertise-peer-urls=" + Url(member.peer),
      "--heartbeat-interval=30", "--election-timeout=300", "--pre-vote=true",
      "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
      // It would hold up each change of members for five seconds. RejoinEtcd checks the quorum itself.
      "--strict-reconfig-check=false"};
  argv.insert(argv.end(), more.begin(), more.end());
  return launcher.Start(member, argv);
}

std::string InitialCluster(const std::vector<Process*>& members) {
  const auto entry = [](std::string* out, const Process* m) {
    absl::StrAppend(out, m->name, "=", Url(m->peer));
  };
  return "--initial-cluster=" + absl::StrJoin(members, ",", entry);
}

void Wipe(const Process& member) { fs::remove_all(DataOf(member)); }

std::optional<Json> Call(const Process& member, const std::string& path,
                         const Json& request = Json::object()) {
  const absl::StatusOr<std::string> answer =
      meta::PostToEtcd(Url(member.listen), path, request.dump(), kCallPatience);
  const Json json = Json::parse(answer.value_or(""), nullptr, /*allow_exceptions=*/false);
  return json.is_object() ? std::optional(json) : std::nullopt;
}

// A read is linearizable, so it succeeds only on a voter that is part of a quorum, and brings it up to date.
bool IsInQuorum(const Process& member) {
  return IsRunning(member.id) && Call(member, "/v3/kv/range", {{"key", "AA=="}}).has_value();
}

// The cluster's members, by peer URL.
struct Listing {
  std::string id;
  bool is_learner = false;
};
using Roster = std::map<std::string, Listing>;

std::optional<Roster> ReadRoster(const Process& via) {
  const std::optional<Json> list = IsInQuorum(via) ? Call(via, "/v3/cluster/member/list") : std::nullopt;
  if (!list) return std::nullopt;
  Roster roster;
  for (const Json& member : list->value("members", Json::array())) {
    for (const Json& url : member.value("peerURLs", Json::array())) {
      roster[url] = {.id = member.value("ID", ""), .is_learner = member.value("isLearner", false)};
    }
  }
  return roster;
}

// One of the other members, if they are a quorum without this one.
const Process* Sponsor(Launcher& launcher, const Process& member) {
  std::vector<const Process*> healthy;
  for (const Process* other : launcher.All(Role::kEtcd)) {
    if (other != &member && IsInQuorum(*other)) healthy.push_back(other);
  }
  const std::optional<Roster> roster = healthy.empty() ? std::nullopt : ReadRoster(*healthy.front());
  if (!roster) return nullptr;
  const size_t voters =
      std::ranges::count_if(*roster, [](const auto& entry) { return !entry.second.is_learner; });
  return 2 * healthy.size() > voters ? healthy.front() : nullptr;
}

// Repeats `ask` until the sponsor's roster is as `wanted`, for a request that timed out may yet have worked.
absl::Status ChangeRoster(Launcher& launcher, const Process& sponsor, const std::string& what,
                          const std::function<bool(Roster&)>& wanted,
                          const std::function<void(Roster&)>& ask) {
  return launcher.Await("etcd to " + what, kStepPatience, [&] {
    std::optional<Roster> roster = ReadRoster(sponsor);
    if (roster && wanted(*roster)) return true;
    if (roster) ask(*roster);
    return false;
  });
}

// The member must be stopped.
absl::Status Readmit(Launcher& launcher, Process& member, const Process& sponsor) {
  const std::string peer = Url(member.peer);
  KVTARN_TRY(ChangeRoster(
      launcher, sponsor, "remove " + member.name, [&](Roster& roster) { return !roster.contains(peer); },
      [&](Roster& roster) {
        Call(sponsor, "/v3/cluster/member/remove", {{"ID", roster[peer].id}});
      }));
  Wipe(member);

  std::vector<Process*> listed = launcher.All(Role::kEtcd);
  const auto is_added = [&](Roster& roster) {
    if (roster.contains(peer))
      std::erase_if(listed, [&](Process* m) { return !roster.contains(Url(m->peer)); });
    return roster.contains(peer);
  };
  KVTARN_TRY(ChangeRoster(launcher, sponsor, "add " + member.name + " as a learner", is_added, [&](Roster&) {
    Call(sponsor, "/v3/cluster/member/add", {{"peerURLs", {peer}}, {"isLearner", true}});
  }));
  // It copies the roster from whichever member it asks first, so each must have heard.
  for (const Process* other : listed) {
    if (other != &member) IsInQuorum(*other);
  }
  KVTARN_TRY(Start(launcher, member, {InitialCluster(listed), "--initial-cluster-state=existing"}));

  KVTARN_TRY(ChangeRoster(
      launcher, sponsor, "promote " + member.name,
      [&](Roster& roster) { return roster.contains(peer) && !roster[peer].is_learner; },
      [&](Roster& roster) {
        Call(sponsor, "/v3/cluster/member/promote", {{"ID", roster[peer].id}});
      }));
  return launcher.Await(member.name + " to serve", kStepPatience, [&] { return IsInQuorum(member); });
}

// A running member that is part of a quorum, or null.
absl::StatusOr<const Process*> AwaitQuorum(Launcher& launcher, const std::function<const Process*()>& find) {
  const std::vector<Process*> members = launcher.All(Role::kEtcd);
  const auto running = std::ranges::count_if(members, [](Process* member) { return IsRunning(member->id); });
  const Process* found = nullptr;
  const absl::Status status = launcher.Await("a quorum", running >= 2 ? kQuorumPatience : 0s, [&] {
    found = find();
    return found != nullptr;
  });
  if (!status.ok() && !absl::IsDeadlineExceeded(status)) return status;
  return found;
}

// The term and index at which a log ends. Of two logs, Raft calls the greater of these the newer.
using LogEnd = std::pair<uint64_t, uint64_t>;

// Runs the member, too sleepy to call an election, until it has read its disk and said what it found. etcd
// has no other way to tell without a quorum. Fails with Aborted if it cannot read the disk.
absl::StatusOr<LogEnd> InspectDisk(Launcher& launcher, Process& member) {
  std::error_code no_log;
  const uint64_t size = fs::file_size(member.log(), no_log);
  KVTARN_TRY(Start(launcher, member, {"--election-timeout=50000", "--initial-election-tick-advance=false"}));
  LogEnd end;
  const absl::Status status = launcher.Await(member.name + " to read its disk", kStepPatience, [&] {
    std::ifstream log(member.log());
    log.seekg(no_log ? 0 : size);
    for (std::string line; std::getline(log, line) && !log.eof();) {
      const char* report = std::strstr(line.c_str(), "lastindex: ");
      if (report && std::sscanf(report, "lastindex: %lu, lastterm: %lu", &end.second, &end.first) == 2)
        return true;
    }
    return false;
  });
  KVTARN_TRY(launcher.Stop({&member}, 0s));
  KVTARN_TRY(status);
  return end;
}

// The members whose disks hold a log, the newest first.
absl::StatusOr<std::vector<Process*>> RankDisks(Launcher& launcher) {
  std::multimap<LogEnd, Process*, std::greater<>> by_end;
  absl::Status unreadable;
  for (Process* member : launcher.All(Role::kEtcd)) {
    if (!fs::exists(DataOf(*member) + "/member/wal")) continue;
    const absl::StatusOr<LogEnd> end = InspectDisk(launcher, *member);
    if (!end.ok() && !absl::IsAborted(end.status())) return end.status();
    if (end.ok()) by_end.emplace(*end, member);
    unreadable.Update(end.status());
  }
  if (by_end.empty() && !unreadable.ok()) {
    return absl::UnavailableError(
        absl::StrCat("no etcd disk can be read. To start afresh, with an empty pool, remove ",
                     launcher.pool().dir, "/etcd-*/data.\n", unreadable.message()));
  }
  std::vector<Process*> ranked;
  for (const auto& [end, member] : by_end) ranked.push_back(member);
  return ranked;
}

// Starts `newest` with one older partner, which cannot win against it, or else as a cluster of one. That
// comes last because it drops the end of the log, where a write may be acknowledged and not yet marked so.
absl::Status StartFrom(Launcher& launcher, Process& newest, std::span<Process* const> older) {
  const auto has_quorum = [&] { return IsInQuorum(newest); };
  for (Process* partner : older) {
    KVTARN_TRY(Start(launcher, newest));
    KVTARN_TRY(Start(launcher, *partner));
    const absl::Status status = launcher.Await("a quorum", kQuorumPatience, has_quorum);
    if (!absl::IsAborted(status) && !absl::IsDeadlineExceeded(status)) return status;
    KVTARN_TRY(launcher.Stop({&newest, partner}, 0s));
  }
  KVTARN_TRY(Start(launcher, newest, {"--force-new-cluster"}));
  const absl::Status status = launcher.Await(newest.name + " to serve alone", kStepPatience, has_quorum);
  if (!status.ok()) KVTARN_TRY(launcher.Stop({&newest}, 0s));
  return status;
}

absl::Status Bootstrap(Launcher& launcher) {
  const std::vector<Process*> members = launcher.All(Role::kEtcd);
  for (Process* member : members) {
    Wipe(*member);
    KVTARN_TRY(Start(launcher, *member, {InitialCluster(members), "--initial-cluster-state=new"}));
  }
  return launcher.Await("etcd to elect a leader", kStepPatience,
                        [&] { return IsInQuorum(*members.front()); });
}

// Leaves a quorum running.
absl::Status Recover(Launcher& launcher) {
  const bool has_served = launcher.pool().was_ever_ready;
  KVTARN_TRY(launcher.Stop(launcher.All(Role::kMeta), 0s));
  KVTARN_TRY(launcher.Stop(launcher.All(Role::kEtcd), 0s));
  const absl::StatusOr<std::vector<Process*>> ranked =
      has_served ? RankDisks(launcher) : std::vector<Process*>();
  KVTARN_TRY(ranked.status());
  if (ranked->empty()) {
    if (has_served) launcher.Say("Every etcd disk is empty, so this is a new pool, with nothing in it.");
    KVTARN_TRY(launcher.Stop(launcher.All(Role::kNode), 0s));
    return Bootstrap(launcher);
  }

  launcher.Say("Recovering etcd from its newest disk. The pool takes Puts once its old leases have run out.");
  absl::Status status;
  for (std::span<Process* const> rest = *ranked; !rest.empty(); rest = rest.subspan(1)) {
    status = StartFrom(launcher, *rest.front(), rest.subspan(1));
    if (status.ok()) return meta::RecoverPool({Url(rest.front()->listen)});
    if (!absl::IsAborted(status)) break;
  }
  return status;
}

}  // namespace

absl::StatusOr<std::string> FindEtcd() {
  const char* path = std::getenv("PATH");
  for (const auto& folder : absl::StrSplit(path != nullptr ? path : "/usr/bin", ':', absl::SkipEmpty())) {
    const std::string program = absl::StrCat(folder, "/etcd");
    if (access(program.c_str(), X_OK) == 0 && !fs::is_directory(program)) return program;
  }
  return absl::UnavailableError(
      "there is no etcd on PATH; install it (on Debian: apt-get install etcd-server)");
}

std::vector<std::string> EtcdUrls(const PoolFile& pool) {
  std::vector<std::string> urls;
  for (const Process& process : pool.processes) {
    if (process.role == Role::kEtcd) urls.push_back(Url(process.listen));
  }
  return urls;
}

absl::Status RejoinEtcd(Launcher& launcher, Process& member) {
  const absl::StatusOr<const Process*> sponsor =
      AwaitQuorum(launcher, [&] { return Sponsor(launcher, member); });
  KVTARN_TRY(sponsor.status());
  if (*sponsor == nullptr) {
    return absl::FailedPreconditionError(absl::StrCat(
        "the other etcd members are no quorum, so ", member.name,
        " cannot rejoin safely. To recover them all, run: kvtarn up --dir ", launcher.pool().dir));
  }
  KVTARN_TRY(launcher.Stop({&member}, 0s));
  return Readmit(launcher, member, **sponsor);
}

absl::Status BringUpEtcd(Launcher& launcher) {
  const std::vector<Process*> members = launcher.All(Role::kEtcd);
  const absl::StatusOr<const Process*> healthy = AwaitQuorum(launcher, [&]() -> const Process* {
    const auto found =
        std::ranges::find_if(members, [](const Process* member) { return IsInQuorum(*member); });
    return found == members.end() ? nullptr : *found;
  });
  KVTARN_TRY(healthy.status());
  if (*healthy == nullptr) KVTARN_TRY(Recover(launcher));
  for (Process* member : members) {
    if (!IsRunning(member->id)) KVTARN_TRY(RejoinEtcd(launcher, *member));
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::launch
