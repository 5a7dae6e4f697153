#include "bench/stores/plugin_servers.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>
#include <sys/mman.h>

#include <thread>

#include "base/files.h"
#include "base/status.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

std::string PathOf(const net::Fd& file) { return absl::StrCat("/proc/self/fd/", file.get()); }

}  // namespace

absl::StatusOr<std::unique_ptr<PluginServers>> PluginServers::Start(const std::vector<std::string>& commands,
                                                                    int nodes, uint64_t node_bytes,
                                                                    const Fleet* fleet) {
  std::unique_ptr<PluginServers> started(new PluginServers);
  for (const std::string& text : commands) {
    const std::pair<std::string, std::string> role_command = absl::StrSplit(text, absl::MaxSplits('=', 1));
    const auto& [role, command] = role_command;
    if (command.empty())
      return absl::InvalidArgumentError("--start must be like node='exec my-server $HOST'");
    for (int i = 0; i < (role == "node" ? nodes : 1); ++i) {
      const bool placed = fleet != nullptr && role == "node";
      const std::string host = placed ? Fleet::Host(i) : fleet != nullptr ? Fleet::kSwitchHost : "127.0.0.1";
      const std::string script =
          absl::StrFormat("export HOST=%s INDEX=%d CAPACITY=%d; %s", host, i, node_bytes, command);
      Server server{.name = role == "node" ? Fleet::NodeName(i) : role, .role = role};
      if (placed) server.place = i;
      const auto spawn = [&] { return started->Spawn(server, script); };
      KVTARN_TRY(placed ? fleet->Within(i, spawn) : spawn());
    }
    KVTARN_TRY(started->AwaitReady());
  }
  return started;
}

PluginServers::~PluginServers() { launch::Stop(processes_, 0s); }

absl::Status PluginServers::Spawn(Server server, const std::string& script) {
  logs_.emplace_back(memfd_create("log", MFD_CLOEXEC));
  const auto process = launch::Spawn({"/bin/sh", "-ec", script}, PathOf(logs_.back()), /*bound=*/true);
  KVTARN_TRY(process.status());
  server.pid = process->pid;
  servers_.push_back(std::move(server));
  processes_.push_back(*process);
  return absl::OkStatus();
}

absl::Status PluginServers::AwaitReady() const {
  const Instant deadline = Now() + 3min;
  for (size_t i = 0; i < servers_.size();) {
    const std::string log = "\n" + ReadFile(PathOf(logs_[i])).value_or("");
    if (!launch::IsRunning(processes_[i]) || Now() >= deadline) {
      return absl::AbortedError(absl::StrCat(servers_[i].name, " exited, or never said \"ready\":", log));
    }
    absl::StrContains(log, "\nready\n") ? void(++i) : std::this_thread::sleep_for(50ms);
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::bench
