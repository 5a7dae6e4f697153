#include "launch/ports.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <unistd.h>

#include <random>

#include "base/files.h"
#include "net/socket.h"

namespace kvtarn::launch {
namespace {

constexpr uint32_t kFirstPort = 10000;
constexpr uint32_t kUsualEphemeralPort = 32768;

uint32_t PortCount() {
  const uint32_t ephemeral =
      std::atoi(ReadFile("/proc/sys/net/ipv4/ip_local_port_range").value_or("").c_str());
  return (ephemeral >= kFirstPort + 2000 ? ephemeral : kUsualEphemeralPort) - kFirstPort;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> FreeAddresses(size_t count) {
  // Without the file the rotation starts at random, which is nearly as good.
  const std::string path = absl::StrCat("/tmp/kvtarn-next-port.", getuid());
  const net::Fd rotation(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  flock(rotation.get(), LOCK_EX);
  uint32_t next = 0;
  if (pread(rotation.get(), &next, sizeof(next), 0) != sizeof(next)) next = std::random_device()();

  std::vector<std::string> addresses;
  const uint32_t ports = PortCount();
  for (uint32_t tried = 0; tried < ports && addresses.size() < count; ++tried) {
    next = (next + 1) % ports;
    const std::string address = absl::StrCat("127.0.0.1:", kFirstPort + next);
    if (net::Listen(address).ok()) addresses.push_back(address);
  }
  std::ignore = pwrite(rotation.get(), &next, sizeof(next), 0);
  if (addresses.size() < count) return absl::UnavailableError("too few loopback ports are free");
  return addresses;
}

bool IsListening(const std::string& address) {
  const absl::StatusOr<net::HostPort> parsed = net::ParseAddress(address);
  if (!parsed.ok()) return false;
  const net::Fd probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval patience = {.tv_sec = 1};
  setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof(patience));
  const sockaddr_in target = {AF_INET, htons(parsed->port), {htonl(INADDR_LOOPBACK)}};
  return connect(probe.get(), reinterpret_cast<const sockaddr*>(&target), sizeof(target)) == 0;
}

}  // namespace kvtarn::launch
