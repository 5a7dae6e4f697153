#include "net/socket.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstring>
#include <memory>

namespace kvtarn::net {
namespace {

// `ask` is getsockname or getpeername.
HostPort EndOf(const Fd& socket, int (*ask)(int, sockaddr*, socklen_t*)) {
  sockaddr_in6 storage{};  // The port is at the same offset in both families.
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t length = sizeof storage;
  char host[NI_MAXHOST] = {};
  if (ask(socket.get(), address, &length) == 0)
    getnameinfo(address, length, host, sizeof host, nullptr, 0, NI_NUMERICHOST);
  return {host, ntohs(storage.sin6_port)};
}

// Without what only this machine would add: the mapping of IPv4 into IPv6, and an interface's name.
std::string ToText(const HostPort& end) {
  constexpr std::string_view kMapped = "::ffff:";
  const std::string host = end.host.substr(end.host.starts_with(kMapped) ? kMapped.size() : 0);
  return host.empty() ? "" : absl::StrCat(host.substr(0, host.find('%')), ":", end.port);
}

}  // namespace

absl::StatusOr<HostPort> ParseAddress(std::string_view address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos || colon == 0 ||
      !absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        absl::StrCat("'", std::string(address), "' is not an address; write HOST:PORT, like 127.0.0.1:7001"));
  }
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostPort{std::string(host), static_cast<uint16_t>(port)};
}

absl::StatusOr<std::vector<std::string>> ParseAddressList(std::string_view addresses) {
  std::vector<std::string> list = absl::StrSplit(std::string(addresses), ',');
  for (std::string& address : list) {
    absl::StripAsciiWhitespace(&address);
    if (const auto parsed = ParseAddress(address); !parsed.ok()) return parsed.status();
    if (address.find_first_of("/@") != std::string::npos) {
      return absl::InvalidArgumentError(absl::StrCat(
          "'", address, "' is not an address; write HOST:PORT, like 127.0.0.1:7001, and not a URL"));
    }
  }
  return list;
}

Fd::~Fd() {
  if (fd_ >= 0) ::close(fd_);
}

absl::StatusOr<Fd> Listen(std::string_view address) {
  const auto parsed = ParseAddress(address);
  if (!parsed.ok()) return parsed.status();
  const auto failure = [&](const char* reason, const char* advice) {
    return absl::UnavailableError(
        absl::StrCat("cannot listen on ", std::string(address), ": ", reason, advice));
  };

  const addrinfo hints{.ai_flags = AI_PASSIVE, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error =
          getaddrinfo(parsed->host.c_str(), std::to_string(parsed->port).c_str(), &hints, &found)) {
    return failure(gai_strerror(error), "; give an address of this machine");
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);

  Fd listener(::socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  if (listener.get() < 0 || setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      ::bind(listener.get(), found->ai_addr, found->ai_addrlen) != 0 ||
      ::listen(listener.get(), 16384) != 0) {
    const int error = errno;
    return failure(std::strerror(error),
                   error == EADDRINUSE ? "; stop the program that has this port, or choose another" : "");
  }
  PreferCubic(listener);
  return listener;
}

absl::StatusOr<Fd> HoldPortOnIpv6(const Fd& listener) {
  const HostPort own = EndOf(listener, getsockname);
  if (own.host != "0.0.0.0") return Fd();
  Fd holder(::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  setsockopt(holder.get(), IPPROTO_IPV6, IPV6_V6ONLY, &on, sizeof on);
  const sockaddr_in6 any{.sin6_family = AF_INET6, .sin6_port = htons(own.port)};
  if (::bind(holder.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any) == 0) return holder;
  if (errno != EADDRINUSE) return Fd();  // This machine has no IPv6.
  return absl::UnavailableError(
      absl::StrCat("port ", own.port, " is already in use on IPv6, where callers may look for this server; ",
                   "stop the program that has it, or choose another"));
}

uint16_t LocalPort(const Fd& socket) { return EndOf(socket, getsockname).port; }
std::string PeerHost(const Fd& socket) { return EndOf(socket, getpeername).host; }
std::string OwnEnd(const Fd& socket) { return ToText(EndOf(socket, getsockname)); }
std::string PeerEnd(const Fd& socket) { return ToText(EndOf(socket, getpeername)); }

std::optional<bool> IsOwnAddress(const std::string& host) {
  const std::string wanted = ToText({host, 0});
  ifaddrs* all = nullptr;
  if (wanted.starts_with("127.")) return true;
  if (wanted.empty() || getifaddrs(&all) != 0) return std::nullopt;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(all, freeifaddrs);
  for (const ifaddrs* each = all; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr) continue;
    const socklen_t length =
        each->ifa_addr->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    char own[NI_MAXHOST] = {};
    getnameinfo(each->ifa_addr, length, own, sizeof own, nullptr, 0, NI_NUMERICHOST);
    if (ToText({own, 0}) == wanted) return true;
  }
  return false;
}

uint64_t DigestOfPeerHost(const Fd& socket) {
  const std::string host = PeerHost(socket);
  const bool loopback = host.starts_with("127.") || host.starts_with("::ffff:127.") || host == "::1";
  return host.empty() || loopback ? 0 : std::hash<std::string>()(host) | 1;
}

void PreferCubic(const Fd& socket) {
  char current[16] = {};
  socklen_t length = sizeof current - 1;
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, current, &length) == 0 &&
      std::string_view(current).starts_with("bbr")) {
    setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, "cubic", 5);
  }
}

void RetransmitPromptly(const Fd& socket) {
  constexpr int kRtoMinOption = 45;  // TCP_RTO_MIN_US, which older headers lack.
  const int on = 1;
  const int floor_us = 50'000;  // Above the 40 ms for which a receiver may delay its acknowledgement.
  setsockopt(socket.get(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &on, sizeof on);
  setsockopt(socket.get(), IPPROTO_TCP, kRtoMinOption, &floor_us, sizeof floor_us);
}

void GiveUpPromptly(const Fd& socket) {
  const int timeout_ms = 1500;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
}

void RaiseFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  GrowFileTable();
}

void GrowFileTable() {
  constexpr rlim_t kDescriptors = 4096;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const Fd any(eventfd(0, EFD_CLOEXEC));
  const Fd last(
      fcntl(any.get(), F_DUPFD_CLOEXEC, static_cast<int>(std::min(kDescriptors, limit.rlim_cur)) - 1));
}

}  // namespace kvtarn::net
