// What the kernel knows of the path that a connection takes.
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "net/socket.h"

namespace kvtarn::net {

// The kernel gives a connection to one of its own addresses that same address as its source, except within
// 127.0.0.0/8.
bool PeerIsThisHost(const Fd& socket) {
  sockaddr_in6 own{};
  sockaddr_in6 peer{};
  socklen_t own_length = sizeof own;
  socklen_t peer_length = sizeof peer;
  if (getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &own_length) != 0 ||
      getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &peer_length) != 0) {
    return false;
  }
  if (peer.sin6_family == AF_INET6) return IN6_ARE_ADDR_EQUAL(&own.sin6_addr, &peer.sin6_addr);
  sockaddr_in own4;
  sockaddr_in peer4;
  std::memcpy(&own4, &own, sizeof own4);
  std::memcpy(&peer4, &peer, sizeof peer4);
  return own4.sin_addr.s_addr == peer4.sin_addr.s_addr ||
         ntohl(peer4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
}

uint64_t BytesYetToLeave(const Fd& socket) {
  int unsent = 0;
  ioctl(socket.get(), SIOCOUTQNSD, &unsent);
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t length = sizeof memory;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &length);
  return uint64_t{memory[SK_MEMINFO_WMEM_ALLOC]} + unsent;
}

PathState StateOfPath(const Fd& socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return {.round_trip = FromMicros(info.tcpi_rtt),
          .quickest_round_trip = FromMicros(std::min(info.tcpi_rtt, info.tcpi_min_rtt)),
          .acknowledged_bytes = info.tcpi_bytes_acked,
          .repeated_packets = info.tcpi_total_retrans};
}

void LimitRate(const Fd& socket, uint64_t bytes_per_s) {
  setsockopt(socket.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_per_s, sizeof bytes_per_s);
}

}  // namespace kvtarn::net
