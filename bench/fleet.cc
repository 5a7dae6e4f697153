#include "bench/fleet.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/check.h"
#include "base/status.h"

namespace kvtarn::bench {
namespace {

constexpr int kBoth = CLONE_NEWNET | CLONE_NEWNS;

// A bucket must hold what the link carries while the kernel's timer is late, and two of TCP's largest
// packets.
constexpr double kBurstSeconds = 0.0005;
constexpr double kLeastBurstBytes = 140'000;

absl::Status Refused(const std::string& what) {
  return absl::FailedPreconditionError(
      absl::StrCat("cannot ", what,
                   ". Servers with links of their own need ip and tc (Debian's iproute2), and root or user "
                   "namespaces; --loopback needs neither"));
}

absl::Status RefusedCall(const std::string& what) {
  return Refused(absl::StrCat(what, ": ", std::strerror(errno)));
}

// Whoever may not make namespaces may still be allowed to become root of a user namespace, and make them
// there.
bool UnshareAsAnyUser() {
  if (unshare(kBoth) == 0) return true;
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWUSER | kBoth) != 0) return false;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << absl::StrCat("0 ", user, " 1");
  std::ofstream("/proc/self/gid_map") << absl::StrCat("0 ", group, " 1");
  return true;
}

std::string Port(int server) { return absl::StrCat("port", server); }

std::map<std::string, LinkBytes> AllDevices() {
  std::map<std::string, LinkBytes> devices;
  std::ifstream table("/proc/thread-self/net/dev");
  for (std::string word; table >> word;) {
    if (!word.ends_with(':')) continue;
    uint64_t columns[9] = {};
    for (uint64_t& column : columns) table >> column;
    word.pop_back();
    devices[word] = {.sent = columns[8], .received = columns[0]};
  }
  return devices;
}

}  // namespace

LinkBytes DeviceBytes(const std::string& device) { return AllDevices()[device]; }

Fleet::Namespaces Fleet::Namespaces::Of(const std::string& process) {
  return {net::Fd(open(absl::StrCat("/proc/", process, "/ns/net").c_str(), O_RDONLY | O_CLOEXEC)),
          net::Fd(open(absl::StrCat("/proc/", process, "/ns/mnt").c_str(), O_RDONLY | O_CLOEXEC))};
}

void Fleet::Namespaces::Join() const {
  std::error_code ignored;
  const std::filesystem::path here = std::filesystem::current_path(ignored);
  // No thread may join a mount namespace while it shares its root with another, such as ThreadSanitizer's.
  KVTARN_CHECK(unshare(CLONE_FS) == 0);
  KVTARN_CHECK(setns(network.get(), CLONE_NEWNET) == 0 && setns(mounts.get(), CLONE_NEWNS) == 0);
  std::filesystem::current_path(here, ignored);  // Joining a mount namespace leads to its root.
}

absl::StatusOr<std::unique_ptr<Fleet>> Fleet::Make(int servers, Link link) {
  KVTARN_CHECK(servers <= kMostServers);
  net::RaiseFileLimit();
  if (!UnshareAsAnyUser()) return RefusedCall("make a network namespace");
  // Or what is mounted below would show in the machine's own namespace too.
  if (mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0)
    return RefusedCall("keep mounts private");
  std::unique_ptr<Fleet> fleet(new Fleet(link));
  KVTARN_TRY(Shell(fleet->switch_, absl::StrCat("ip link set lo up; ip address add ", kSwitchHost,
                                                "/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward")));
  if (link.loss > 0) {
    KVTARN_TRY(Shell(fleet->switch_,
                     absl::StrFormat("nft 'table ip lossy { chain forwarded { type filter hook postrouting "
                                     "priority 0; oifname != lo numgen random mod 1000000 < %.0f drop; }; }'",
                                     link.loss * 1e6)));
  }
  while (fleet->size() < servers) KVTARN_TRY(fleet->AddServer());
  return fleet;
}

absl::StatusOr<std::unique_ptr<Fleet>> Fleet::Adopt(const std::vector<std::string>& pids, Link link) {
  net::RaiseFileLimit();
  std::unique_ptr<Fleet> fleet(new Fleet(link));
  for (const std::string& pid : pids) {
    if (fleet->servers_.emplace_back(Namespaces::Of(pid)).network.get() < 0)
      return absl::InvalidArgumentError(absl::StrCat("cannot open the namespaces of process '", pid, "'"));
  }
  return fleet;
}

absl::Status Fleet::AddServer() {
  const int server = size();
  if (unshare(kBoth) != 0) return RefusedCall("make a network namespace");
  const bool mounted = mount("tmpfs", "/dev/shm", "tmpfs", 0, "size=100%,huge=within_size") == 0 ||
                       mount("tmpfs", "/dev/shm", "tmpfs", 0, "size=100%") == 0;
  const absl::Status status = mounted ? absl::OkStatus() : RefusedCall("mount a server's /dev/shm");
  servers_.push_back(Namespaces::Of("self"));
  switch_.Join();
  KVTARN_TRY(status);

  const std::string gateway = absl::StrFormat("10.1.%d.1", server);
  KVTARN_TRY(Shell(
      servers_.back(),
      absl::StrFormat("ip link set lo up; ip link add eth0 mtu %d type veth peer name %s mtu %d netns %d;"
                      "ip address add %s/24 dev eth0; ip link set eth0 up;"
                      "ip route add default via %s",
                      link_.mtu, Port(server), link_.mtu, getpid(), Host(server), gateway)));
  KVTARN_TRY(Shell(switch_, absl::StrFormat("ip address add %s/24 dev %s; ip link set %s up", gateway,
                                            Port(server), Port(server))));
  return link_.gbit_per_s > 0 ? Shape(server, "add", 1) : absl::OkStatus();
}

std::string Fleet::Host(int server) { return absl::StrFormat("10.1.%d.2", server); }
std::string Fleet::NodeName(int server) { return absl::StrCat("server-", server); }

void Fleet::Enter(int server) const { servers_[server].Join(); }

absl::Status Fleet::Within(int server, const std::function<absl::Status()>& work) const {
  Enter(server);
  const absl::Status status = work();
  switch_.Join();
  return status;
}

absl::Status Fleet::Throttle(int server, double share) const { return Shape(server, "change", share); }

absl::Status Fleet::DropPackets(int server, int longer_than) const {
  const auto chain = [&](const char* hook, const char* side) {
    return absl::StrFormat("chain %s { type filter hook %s priority 0; %s %s meta length gt %d drop; }; ",
                           hook, hook, side, Port(server), longer_than);
  };
  return Shell(switch_, absl::StrCat("nft 'table ip ", Port(server), " { ", chain("prerouting", "iifname"),
                                     chain("postrouting", "oifname"), "}'"));
}

absl::Status Fleet::Mend(int server) const { return Shell(switch_, "nft delete table ip " + Port(server)); }

absl::Status Fleet::Shape(int server, const char* verb, double share) const {
  const double bytes_per_s = link_.gbit_per_s * share * 1e9 / 8;
  const auto command = [&](const std::string& device) {
    return absl::StrFormat("tc qdisc %s dev %s root handle 1: tbf rate %.0fbps burst %.0f limit %d", verb,
                           device, bytes_per_s, std::max(kLeastBurstBytes, bytes_per_s * kBurstSeconds),
                           link_.queue_bytes);
  };
  KVTARN_TRY(Shell(servers_[server], command("eth0")));
  return Shell(switch_, command(Port(server)));
}

std::vector<LinkBytes> Fleet::Carried() const {
  std::map<std::string, LinkBytes> ports = AllDevices();
  std::vector<LinkBytes> links;
  for (int server = 0; server < size(); ++server) {
    const LinkBytes& at_switch = ports[Port(server)];
    links.push_back({.sent = at_switch.received, .received = at_switch.sent});
  }
  return links;
}

absl::Status Fleet::Shell(const Namespaces& where, const std::string& script) {
  const std::string whole = "PATH=$PATH:/usr/sbin:/sbin; " + script;
  const pid_t child = fork();
  if (child == 0) {
    if (setns(where.network.get(), CLONE_NEWNET) == 0) execl("/bin/sh", "sh", "-ec", whole.c_str(), nullptr);
    _exit(127);
  }
  int result = -1;
  if (child > 0) waitpid(child, &result, 0);
  return result == 0 ? absl::OkStatus() : Refused(absl::StrCat("run `", script, "`"));
}

}  // namespace kvtarn::bench
