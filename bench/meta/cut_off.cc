#include "bench/meta/cut_off.h"

#include <absl/strings/str_cat.h>
#include <sched.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <set>

namespace kvtarn::bench {
namespace {

absl::Status Run(const std::string& command) {
  if (std::system(absl::StrCat("PATH=$PATH:/usr/sbin; ", command).c_str()) == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("a cut needs iproute2 and nftables; this failed: ", command));
}

// Of each TCP socket of the process, the local and the remote port. A listener's remote port is zero.
std::set<std::pair<unsigned, unsigned>> PortsOf(pid_t pid) {
  std::set<std::string> sockets;
  std::error_code error;
  for (const auto& fd : std::filesystem::directory_iterator(absl::StrCat("/proc/", pid, "/fd"), error)) {
    sockets.insert(std::filesystem::read_symlink(fd, error));
  }
  std::set<std::pair<unsigned, unsigned>> ports;
  std::ifstream table(absl::StrCat("/proc/", pid, "/net/tcp"));
  for (std::string line; std::getline(table, line);) {
    unsigned local = 0;
    unsigned remote = 0;
    unsigned long inode = 0;
    const int fields =
        std::sscanf(line.c_str(), "%*s %*x:%x %*x:%x %*s %*s %*s %*s %*s %*s %lu", &local, &remote, &inode);
    if (fields == 3 && sockets.contains(absl::StrCat("socket:[", inode, "]"))) ports.emplace(local, remote);
  }
  return ports;
}

}  // namespace

absl::Status EnterPrivateNetwork() {
  if (unshare(CLONE_NEWNET) != 0) return absl::FailedPreconditionError("only root can run --fault cut");
  return Run("ip link set lo up");
}

// A connection that the process dialled is matched by both its ports, because the kernel gives the same local
// port to others, which lead elsewhere.
absl::Status CutOff(pid_t pid) {
  const auto ports = PortsOf(pid);
  std::string rules = "add table ip cut; add chain ip cut input { type filter hook input priority 0; }";
  for (const auto& [local, remote] : ports) {
    if (remote != 0 && ports.contains({local, 0})) continue;  // Its listener's rules cover it.
    for (const auto& [ours, theirs] : {std::pair("sport", "dport"), std::pair("dport", "sport")}) {
      absl::StrAppend(&rules, "; add rule ip cut input tcp ", ours, " ", local,
                      remote == 0 ? "" : absl::StrCat(" tcp ", theirs, " ", remote), " drop");
    }
  }
  return Run(absl::StrCat("nft '", rules, "'"));
}

absl::Status Reconnect() { return Run("nft delete table ip cut"); }

}  // namespace kvtarn::bench
