// Apart from socket.cc, since the kernel's header for TCP clashes with the C library's.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "net/socket.h"

namespace kvtarn::net {
namespace {

tcp_info InfoOf(const Fd& socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

}  // namespace

Traffic TrafficOut(const Fd& socket) {
  const tcp_info info = InfoOf(socket);
  return {info.tcpi_bytes_acked, info.tcpi_notsent_bytes > 0 || info.tcpi_unacked > 0};
}

Traffic TrafficIn(const Fd& socket) {
  const uint64_t received = InfoOf(socket).tcpi_bytes_received;
  int unread = 0;
  ioctl(socket.get(), SIOCINQ, &unread);
  return {received - std::min<uint64_t>(received, unread), false};
}

}  // namespace kvtarn::net
