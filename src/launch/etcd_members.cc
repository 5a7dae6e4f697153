#include "launch/etcd_members.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <unistd.h>

#include <filesystem>

#include "base/status.h"
#include "launch/programs.h"

namespace kvtarn::launch::etcd {
namespace {

namespace fs = std::filesystem;
using Flags = std::vector<std::string>;

constexpr Duration kCallPatience = 1s;

std::string Scheme(const Process& member) { return member.tls_dir.empty() ? "http://" : "https://"; }
std::string ClientUrl(const Process& member) { return Scheme(member) + member.listen; }
std::string PeerUrl(const Process& member) { return Scheme(member) + member.peer; }

// Clients and peers alike must show the pool's certificate. Only health and metrics are left open.
Flags TlsFlags(const Process& member) {
  if (member.tls_dir.empty()) return {};
  Flags flags = {"--listen-metrics-urls=http://" + member.http};
  for (const std::string prefix : {"--", "--peer-"}) {
    flags.push_back(prefix + "trusted-ca-file=" + member.tls_dir + net::kAuthorityFile);
    flags.push_back(prefix + "cert-file=" + member.tls_dir + net::kCertificateFile);
    flags.push_back(prefix + "key-file=" + member.tls_dir + net::kKeyFile);
    flags.push_back(prefix + "client-cert-auth");
  }
  return flags;
}

// The cluster's members, by peer URL.
struct Listing {
  std::string id;
  bool is_learner = false;
};
using Membership = std::map<std::string, Listing>;

std::optional<Membership> ReadMembership(const Process& via) {
  const std::optional<Json> list = IsInQuorum(via) ? Call(via, "/v3/cluster/member/list") : std::nullopt;
  if (!list) return std::nullopt;
  Membership membership;
  for (const Json& member : list->value("members", Json::array())) {
    for (const Json& url : member.value("peerURLs", Json::array())) {
      membership[url] = {.id = member.value("ID", ""), .is_learner = member.value("isLearner", false)};
    }
  }
  return membership;
}

// One of the other members, if they are a quorum without this one.
const Process* Sponsor(Launcher& launcher, const Process& member) {
  std::vector<const Process*> healthy;
  for (const Process* other : launcher.All(Role::kEtcd)) {
    if (other != &member && IsInQuorum(*other)) healthy.push_back(other);
  }
  const std::optional<Membership> membership =
      healthy.empty() ? std::nullopt : ReadMembership(*healthy.front());
  if (!membership) return nullptr;
  const size_t voters =
      std::ranges::count_if(*membership, [](const auto& entry) { return !entry.second.is_learner; });
  return 2 * healthy.size() > voters ? healthy.front() : nullptr;
}

// Repeats `ask` until the sponsor's membership is as `wanted`, for a request that timed out may yet have
// worked.
absl::Status ChangeMembership(Launcher& launcher, const Process& sponsor, const std::string& what,
                              const std::function<bool(Membership&)>& wanted,
                              const std::function<void(Membership&)>& ask) {
  return launcher.Await("etcd to " + what, kStepPatience, [&] {
    std::optional<Membership> membership = ReadMembership(sponsor);
    if (membership && wanted(*membership)) return true;
    if (membership) ask(*membership);
    return false;
  });
}

// The member must be stopped.
absl::Status Readmit(Launcher& launcher, Process& member, const Process& sponsor) {
  const std::string peer = PeerUrl(member);
  KVTARN_TRY(ChangeMembership(
      launcher, sponsor, "remove " + member.name,
      [&](Membership& membership) { return !membership.contains(peer); },
      [&](Membership& membership) {
        Call(sponsor, "/v3/cluster/member/remove", {{"ID", membership[peer].id}});
      }));
  Wipe(member);

  std::vector<Process*> listed = launcher.All(Role::kEtcd);
  const auto is_added = [&](Membership& membership) {
    if (membership.contains(peer))
      std::erase_if(listed, [&](Process* m) { return !membership.contains(PeerUrl(*m)); });
    return membership.contains(peer);
  };
  KVTARN_TRY(
      ChangeMembership(launcher, sponsor, "add " + member.name + " as a learner", is_added, [&](Membership&) {
        Call(sponsor, "/v3/cluster/member/add", {{"peerURLs", {peer}}, {"isLearner", true}});
      }));
  // It copies the membership from whichever member it asks first, so each must have heard.
  for (const Process* other : listed) {
    if (other != &member) IsInQuorum(*other);
  }
  KVTARN_TRY(Start(launcher, member, {InitialCluster(listed), "--initial-cluster-state=existing"}));

  KVTARN_TRY(ChangeMembership(
      launcher, sponsor, "promote " + member.name,
      [&](Membership& membership) { return membership.contains(peer) && !membership[peer].is_learner; },
      [&](Membership& membership) {
        Call(sponsor, "/v3/cluster/member/promote", {{"ID", membership[peer].id}});
      }));
  KVTARN_TRY(launcher.Await(member.name + " to serve", kStepPatience, [&] { return IsInQuorum(member); }));
  // A disk notes that an entry is committed only with a later one, so this one would restart as a learner.
  // Deleting no key makes such an entry. A member may answer before it has flushed that, but not before the
  // one ahead of it.
  int entries = 0;
  return launcher.Await(member.name + " to store its promotion", kStepPatience, [&] {
    return Call(member, "/v3/kv/deleterange", {{"key", "AA=="}}) && ++entries == 2;
  });
}

}  // namespace

meta::EtcdAccess Access(const PoolFile& pool) {
  meta::EtcdAccess access;
  for (const Process& process : pool.processes) {
    if (process.role != Role::kEtcd) continue;
    access.urls.push_back(ClientUrl(process));
    access.tls_dir = process.tls_dir;
  }
  return access;
}

std::string DataOf(const Process& member) { return member.dir + "/data"; }

absl::Status Start(Launcher& launcher, Process& member, const Flags& more) {
  const absl::StatusOr<std::string> program = EtcdProgram();
  KVTARN_TRY(program.status());
  Flags argv = {*program, "--name=" + member.name, "--data-dir=" + DataOf(member),
                "--listen-client-urls=" + ClientUrl(member), "--advertise-client-urls=" + ClientUrl(member),
                "--listen-peer-urls=" + PeerUrl(member), "--initial-advertise-peer-urls=" + PeerUrl(member),
                "--heartbeat-interval=30", "--election-timeout=300", "--pre-vote=true",
                "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
                // It would hold up each change of members for five seconds. Rejoin checks the quorum itself.
                "--strict-reconfig-check=false"};
  std::ranges::copy(TlsFlags(member), std::back_inserter(argv));
  argv.insert(argv.end(), more.begin(), more.end());
  return launcher.Start(member, argv);
}

std::string CopyOf(const Process& member) { return member.dir + "/data-copy"; }

absl::Status StartOnDatabase(Launcher& launcher, Process& member) {
  const std::string copy = CopyOf(member);
  std::error_code error;
  fs::remove_all(copy, error);
  fs::create_directories(copy + "/member/snap", error);
  fs::permissions(copy, fs::perms::owner_all, error);
  if (!fs::copy_file(DataOf(member) + "/member/snap/db", copy + "/member/snap/db", error))
    return absl::AbortedError(
        absl::StrCat("cannot copy the database of ", member.name, ": ", error.message()));
  return Start(launcher, member,
               {"--data-dir=" + copy, InitialCluster({&member}), "--initial-cluster-state=new"});
}

std::string InitialCluster(const std::vector<Process*>& members) {
  const auto entry = [](std::string* out, const Process* m) {
    absl::StrAppend(out, m->name, "=", PeerUrl(*m));
  };
  return "--initial-cluster=" + absl::StrJoin(members, ",", entry);
}

void Wipe(const Process& member) { fs::remove_all(DataOf(member)); }

std::optional<Json> Call(const Process& member, const std::string& path, const Json& request) {
  const absl::StatusOr<std::string> answer =
      meta::PostToEtcd(ClientUrl(member), member.tls_dir, path, request.dump(), kCallPatience);
  const Json json = Json::parse(answer.value_or(""), nullptr, /*allow_exceptions=*/false);
  return json.is_object() ? std::optional(json) : std::nullopt;
}

bool IsInQuorum(const Process& member) {
  return IsRunning(member.id) && Call(member, "/v3/kv/range", {{"key", "AA=="}}).has_value();
}

bool IsLearner(Launcher& launcher, const Process& member) {
  if (IsInQuorum(member)) return false;
  for (const Process* other : launcher.All(Role::kEtcd)) {
    std::optional<Membership> membership = other == &member ? std::nullopt : ReadMembership(*other);
    if (membership) return (*membership)[PeerUrl(member)].is_learner;
  }
  return false;
}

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

absl::Status Rejoin(Launcher& launcher, Process& member) {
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

}  // namespace kvtarn::launch::etcd
