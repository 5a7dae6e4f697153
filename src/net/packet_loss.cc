#include "net/packet_loss.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

namespace kvtarn::net {

PacketCounts CountPackets(const Fd& socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return {.sent = info.tcpi_data_segs_out,
          .repeated = info.tcpi_total_retrans,
          .queue = FromMicros(info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_min_rtt))};
}

void TuneForLoss(const Fd& socket) {
  const Fd untuned(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  char hosts_choice[16] = {};
  socklen_t length = sizeof hosts_choice - 1;
  if (getsockopt(untuned.get(), IPPROTO_TCP, TCP_CONGESTION, hosts_choice, &length) == 0)
    setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, hosts_choice, length);
  RetransmitPromptly(socket);
}

void TuneForSpeed(const Fd& socket) {
  constexpr int kRtoMinOption = 45;  // As in RetransmitPromptly.
  const int off = 0;
  const int usual_floor_us = 200'000;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &off, sizeof off);
  setsockopt(socket.get(), IPPROTO_TCP, kRtoMinOption, &usual_floor_us, sizeof usual_floor_us);
  PreferCubic(socket);
}

}  // namespace kvtarn::net
