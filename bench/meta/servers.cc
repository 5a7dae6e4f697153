#include "bench/meta/servers.h"

#include <absl/strings/escaping.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/status.h"
#include "base/token.h"
#include "bench/meta/cut_off.h"
#include "launch/local_pool.h"

namespace kvtarn::bench {
namespace {

// In /proc/PID/stat, the state follows the name, which is in brackets.
bool IsRunning(pid_t pid) {
  std::string stat;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), stat);
  const size_t name_end = stat.rfind(") ");
  return name_end != std::string::npos && stat.find_first_of("TtZX", name_end) != name_end + 2;
}

}  // namespace

absl::Status MetaServers::Start() {
  if (std::ranges::count(options_.faults, "cut") > 0) {
    KVTARN_TRY(EnterPrivateNetwork());
  }
  launch::PoolSpec spec{.meta = options_.meta,
                        .nodes = 0,
                        .replicas = static_cast<int>(options_.replicas),
                        .token = options_.bare ? "" : absl::BytesToHexString(RandomSecret()),
                        .meta_flags = options_.meta_flags};
  if (options_.all_leaders_on_one) {
    spec.meta = 1;
    spec.meta_flags.push_back("--keep-leaders");
  }
  auto pool = Pool::Start(spec);
  if (!pool.ok()) return pool.status();
  pool_ = *std::move(pool);
  // A narrow token's connection has one namespace, and a stand-in's is used for every tenant.
  if (!options_.bare && options_.tenants == 1) pool_->NarrowClientToken();
  absl::StatusOr<launch::PoolFile> file = launch::LoadPoolFile(pool_->dir());
  for (int servers = spec.meta; servers < options_.meta && file.ok(); ++servers) {
    file = launch::AddServer(pool_->dir(), launch::Role::kMeta, {.bound = true});
  }
  if (!file.ok()) return file.status();
  file_ = *file;
  return absl::OkStatus();
}

net::Identity MetaServers::ClientIdentity() const {
  const ClientOptions client = pool_->client_options();
  return {.token = client.token, .name_space = client.name_space};
}

launch::Survey MetaServers::Survey() const {
  return launch::SurveyMeta(file_.address(), identity()).value_or(launch::Survey());
}

bool MetaServers::IsSettled(const launch::Survey& survey) const {
  return survey.ready() &&
         std::ranges::count(survey.meta, true, &launch::Survey::Meta::up) == options_.meta &&
         std::ranges::all_of(survey.meta, [&](const launch::Survey::Meta& server) {
           const int leads = server.status.leads_size();
           const auto share = static_cast<int>(survey.shards) / options_.meta;
           return server.status.in_sync() > 0 && (options_.all_leaders_on_one || leads >= share - 1);
         });
}

std::vector<double> MetaServers::CpuSecondsOfEach() const {
  std::vector<double> seconds;
  for (const launch::Process& process : file_.processes) {
    if (process.role == launch::Role::kMeta) seconds.push_back(CpuSeconds(process.id.pid).value_or(0));
  }
  return seconds;
}

uint64_t MetaServers::ResidentBytesOf(const std::string& server) {
  return ResidentBytes(file_.Find(server)->id.pid);
}

absl::Status MetaServers::Strike(const std::string& fault, const std::string& server) {
  const launch::ProcessId& process = file_.Find(server)->id;
  if (fault == "cut") return CutOff(process.pid);
  launch::Signal(process, fault == "pause" ? SIGSTOP : SIGKILL);
  return absl::OkStatus();
}

absl::Status MetaServers::Heal(const std::string& fault, const std::string& server) {
  if (fault == "cut") return Reconnect();
  if (fault == "pause") {
    launch::Signal(file_.Find(server)->id, SIGCONT);
    return absl::OkStatus();
  }
  const absl::StatusOr<launch::PoolFile> file = launch::Restart(pool_->dir(), server, {.bound = true});
  if (file.ok()) file_ = *file;
  return file.status();
}

void MetaServers::StallAllBut(const std::string& server) const {
  for (const launch::Process& process : file_.processes) {
    if (process.name == server) continue;
    launch::Signal(process.id, SIGSTOP);
    while (IsRunning(process.id.pid)) std::this_thread::sleep_for(1ms);
  }
}

void MetaServers::EndStall() const {
  for (const launch::Process& process : file_.processes) launch::Signal(process.id, SIGCONT);
}

}  // namespace kvtarn::bench
