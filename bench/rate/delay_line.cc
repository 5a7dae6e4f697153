#include "bench/rate/delay_line.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/substitute.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstring>
#include <deque>

#include "base/status.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

constexpr size_t kMostPackets = 1 << 14;

absl::StatusOr<net::Fd> AddTunnel(const Fleet& fleet, int server, const std::string& name) {
  net::Fd tunnel;
  KVTARN_TRY(fleet.Within(server, [&] {
    tunnel = net::Fd(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
    ifreq device{};
    device.ifr_flags = IFF_TUN | IFF_NO_PI;
    name.copy(device.ifr_name, IFNAMSIZ - 1);
    if (tunnel.get() >= 0 && ioctl(tunnel.get(), TUNSETIFF, &device) == 0) return absl::OkStatus();
    return absl::FailedPreconditionError(absl::StrCat("a delay needs /dev/net/tun: ", std::strerror(errno)));
  }));
  KVTARN_TRY(
      fleet.Run(server, absl::Substitute("ip link set $0 mtu $1 txqueuelen $2 up; cd /proc/sys/net/ipv4/conf;"
                                         "echo 0 >all/rp_filter; echo 0 >$0/rp_filter",
                                         name, fleet.link().mtu, kMostPackets)));
  return tunnel;
}

[[noreturn]] void Carry(int in, int out, Duration delay) {
  prctl(PR_SET_TIMERSLACK, 1000);
  std::deque<std::pair<Instant, std::string>> held;
  std::string packet(1 << 16, '\0');
  while (true) {
    while (held.size() < kMostPackets) {
      const ssize_t size = read(in, packet.data(), packet.size());
      if (size <= 0) break;
      held.emplace_back(Now() + delay, packet.substr(0, size));
    }
    for (; !held.empty() && held.front().first <= Now(); held.pop_front())
      std::ignore = write(out, held.front().second.data(), held.front().second.size());
    const std::chrono::nanoseconds wait =
        held.empty() ? 100ms : std::clamp<Duration>(held.front().first - Now(), 0s, 100ms);
    pollfd readable{.fd = in, .events = POLLIN};
    const timespec timeout{.tv_sec = 0, .tv_nsec = wait.count()};
    ppoll(&readable, 1, &timeout, nullptr);
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<Crew>> Delay(const Fleet& fleet, const std::vector<Way>& ways,
                                            Duration delay) {
  std::vector<std::pair<net::Fd, net::Fd>> ends;
  for (const Way& way : ways) {
    const std::string name = absl::StrCat("delay", way.from, "-", way.to);
    auto in = AddTunnel(fleet, way.from, name);
    KVTARN_TRY(in.status());
    auto out = AddTunnel(fleet, way.to, name);
    KVTARN_TRY(out.status());
    KVTARN_TRY(fleet.Run(way.from, absl::Substitute("ip route add $0/32 dev $1 src $2", Fleet::Host(way.to),
                                                    name, Fleet::Host(way.from))));
    ends.emplace_back(*std::move(in), *std::move(out));
  }
  return std::make_unique<Crew>(ends.size(), [&](const Member& line) -> std::string {
    Carry(ends[line.index()].first.get(), ends[line.index()].second.get(), delay);
  });
}

}  // namespace kvtarn::bench
