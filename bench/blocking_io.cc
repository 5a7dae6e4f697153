#include "bench/blocking_io.h"

#include <absl/strings/str_cat.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>
#include <memory>

namespace kvtarn::bench {
namespace {

void SendAtOnce(const net::Fd& socket) {
  const int on = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof(on));
}

}  // namespace

absl::StatusOr<net::Fd> Connect(std::string_view address) {
  const auto parsed = net::ParseAddress(address);
  if (!parsed.ok()) return parsed.status();
  const auto failure = [&](const char* why) {
    return absl::UnavailableError(absl::StrCat("cannot connect to ", std::string(address), ": ", why));
  };
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(parsed->host.c_str(), std::to_string(parsed->port).c_str(), &hints, &found);
  if (error != 0) return failure(gai_strerror(error));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, &freeaddrinfo);

  net::Fd connection(socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  net::PreferCubic(connection);
  SendAtOnce(connection);
  const timeval patience{.tv_sec = 60};
  setsockopt(connection.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof(patience));
  setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof(patience));
  if (connect(connection.get(), found->ai_addr, found->ai_addrlen) != 0) return failure(strerror(errno));
  return connection;
}

net::Fd Accept(const net::Fd& listener) {
  while (true) {
    pollfd waiting{.fd = listener.get(), .events = POLLIN};
    poll(&waiting, 1, -1);
    net::Fd connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (connection.get() < 0 && errno != EINVAL) continue;
    SendAtOnce(connection);
    return connection;
  }
}

std::string CongestionControl(const net::Fd& socket) {
  char name[32] = {};
  socklen_t length = sizeof(name) - 1;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name, &length);
  return name;
}

bool SendAll(int socket, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    bytes = bytes.subspan(count);
  }
  return true;
}

bool ReceiveAll(int socket, std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = recv(socket, bytes.data(), bytes.size(), 0);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    bytes = bytes.subspan(count);
  }
  return true;
}

}  // namespace kvtarn::bench
