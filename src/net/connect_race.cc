#include "net/connect_race.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "net/clock.h"

namespace kvtarn::net {
namespace {

constexpr Duration kAttemptInterval = 250ms;
constexpr size_t kMostAttempts = 8;

bool Watch(const Fd& events, const Fd& watched, uint32_t readiness) {
  epoll_event event{.events = readiness};
  return epoll_ctl(events.get(), EPOLL_CTL_ADD, watched.get(), &event) == 0;
}

}  // namespace

Fd ConnectRace::MakeEvents() { return Fd(epoll_create1(EPOLL_CLOEXEC)); }

Fd ConnectRace::MakeAlarm(const Fd& events) {
  Fd alarm(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  return Watch(events, alarm, EPOLLIN) ? std::move(alarm) : Fd();
}

std::optional<Fd> ConnectRace::Advance() {
  if (alarm_.get() < 0 || endpoints_.empty()) return Fd();
  while (true) {
    for (auto attempt = attempts_.begin(); attempt != attempts_.end();) {
      pollfd state{.fd = attempt->get(), .events = POLLOUT};
      poll(&state, 1, 0);
      if (state.revents & (POLLERR | POLLHUP)) {
        attempt = attempts_.erase(attempt);
      } else if (state.revents & POLLOUT) {
        return std::move(*attempt);
      } else {
        ++attempt;
      }
    }
    if (attempts_.empty() && begun_ >= endpoints_.size()) return Fd();
    if (!attempts_.empty() && Now() < next_attempt_) return std::nullopt;
    if (begun_ >= std::max(kMostAttempts, endpoints_.size())) return Fd();
    BeginAttempt();
  }
}

void ConnectRace::BeginAttempt() {
  const asio::ip::tcp::endpoint& endpoint = endpoints_[begun_++ % endpoints_.size()];
  next_attempt_ = Now() + kAttemptInterval;
  SetAlarm(kAttemptInterval);
  if (!repeats_ && begun_ > endpoints_.size()) return;
  Fd socket(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  PreferCubic(socket);
  // A writer judges its progress by what the kernel takes, so the kernel must not take seconds' worth.
  const int unsent_bytes = 512 << 10;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent_bytes, sizeof unsent_bytes);
  const bool begun = ::connect(socket.get(), endpoint.data(), endpoint.size()) == 0 || errno == EINPROGRESS;
  if (begun && Watch(events_, socket, EPOLLOUT)) attempts_.push_back(std::move(socket));
}

void ConnectRace::SetAlarm(Duration delay) {
  const itimerspec setting{.it_value = {.tv_nsec = delay / 1ns}};
  timerfd_settime(alarm_.get(), 0, &setting, nullptr);
}

}  // namespace kvtarn::net
