#include "bench/meta/cut_off.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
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

std::set<unsigned> LocalPortsOf(pid_t pid) {
  std::set<std::string> sockets;
  std::error_code error;
  for (const auto& fd : std::filesystem::directory_iterator(absl::StrCat("/proc/", pid, "/fd"), error)) {
    sockets.insert(std::filesystem::read_symlink(fd, error));
  }
  std::set<unsigned> ports;
  std::ifstream table(absl::StrCat("/proc/", pid, "/net/tcp"));
  for (std::string line; std::getline(table, line);) {
    unsigned port = 0;
    unsigned long inode = 0;
    const int fields = std::sscanf(line.c_str(), "%*s %*x:%x %*s %*s %*s %*s %*s %*s %*s %lu", &port, &inode);
    if (fields == 2 && sockets.contains(absl::StrCat("socket:[", inode, "]"))) ports.insert(port);
  }
  return ports;
}

}  // namespace

absl::Status EnterPrivateNetwork() {
  if (unshare(CLONE_NEWNET) != 0) return absl::FailedPreconditionError("only root can run --fault cut");
  return Run("ip link set lo up");
}

absl::Status CutOff(pid_t pid) {
  const std::string ports = absl::StrJoin(LocalPortsOf(pid), ",");
  return Run(
      absl::StrCat("nft 'add table ip cut; add chain ip cut input { type filter hook input priority 0; };",
                   " add rule ip cut input tcp sport {", ports, "} drop;",
                   " add rule ip cut input tcp dport {", ports, "} drop'"));
}

absl::Status Reconnect() { return Run("nft delete table ip cut"); }

}  // namespace kvtarn::bench
