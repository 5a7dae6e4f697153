#include "bench/crew.h"

#include <absl/strings/str_format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

#include "bench/blocking_io.h"
#include "bench/stats.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

// A process sends this when it is ready, and again after its result.
constexpr char kMark = '!';

[[noreturn]] void RunMember(const Crew::Body& body, int index, int channel, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  try {
    const std::string result = body(Member(index, channel)) + kMark;
    _exit(SendAll(channel, std::as_bytes(std::span(result))) ? 0 : 1);
  } catch (const std::exception& error) {
    absl::FPrintF(stderr, "kvtarn: benchmark process %d: %s\n", index, error.what());
    _exit(1);
  }
}

}  // namespace

Instant Member::AwaitStart() const {
  Instant start;
  if (!SendValue(channel_, kMark) || !ReceiveValue(channel_, start)) _exit(1);
  return start;
}

Crew::Crew(int size, const Body& body) {
  net::RaiseFileLimit();
  const pid_t parent = getpid();
  for (int index = 0; index < size; ++index) {
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot connect to a benchmark process");
    }
    net::Fd ours(ends[0]);
    const net::Fd theirs(ends[1]);
    const pid_t pid = fork();
    if (pid < 0) throw std::system_error(errno, std::generic_category(), "cannot start a benchmark process");
    if (pid == 0) {
      processes_.clear();
      RunMember(body, index, theirs.get(), parent);
    }
    processes_.push_back({pid, std::move(ours)});
  }
}

Crew::~Crew() {
  for (const Process& process : processes_) kill(process.pid, SIGKILL);
  for (const Process& process : processes_) waitpid(process.pid, nullptr, 0);
}

void Crew::Listen(Instant deadline) {
  std::vector<pollfd> channels;
  for (const Process& process : processes_) {
    channels.push_back({.fd = process.ended ? -1 : process.channel.get(), .events = POLLIN});
  }
  const double wait_ms = std::clamp(std::ceil(ToMillis(deadline - Now())), 0.0, 1000.0);
  if (poll(channels.data(), channels.size(), static_cast<int>(wait_ms)) <= 0) return;
  for (size_t i = 0; i < channels.size(); ++i) {
    if (channels[i].revents == 0) continue;
    char bytes[65536];
    const ssize_t count = read(channels[i].fd, bytes, sizeof(bytes));
    if (count > 0) processes_[i].heard.append(bytes, count);
    processes_[i].ended = count == 0 || (count < 0 && errno != EINTR);
  }
}

absl::Status Crew::AwaitReady(Duration timeout) {
  const Instant deadline = Now() + timeout;
  while (std::ranges::any_of(processes_, [](const Process& process) { return process.heard.empty(); })) {
    if (std::ranges::any_of(processes_, &Process::ended)) {
      return absl::AbortedError("a benchmark process ended while getting ready; is there enough memory?");
    }
    if (Now() >= deadline) return absl::DeadlineExceededError("a benchmark process never got ready");
    Listen(deadline);
  }
  return absl::OkStatus();
}

void Crew::Start(Instant start) {
  for (const Process& process : processes_) SendValue(process.channel.get(), start);
}

bool Crew::AwaitEnd(Instant deadline) {
  const auto all_ended = [&] { return std::ranges::all_of(processes_, &Process::ended); };
  while (!all_ended() && Now() < deadline) Listen(deadline);
  return all_ended();
}

std::optional<std::string> Crew::Result(int index) const {
  const Process& process = processes_[index];
  if (!process.ended || process.heard.size() < 2 || process.heard.back() != kMark) return std::nullopt;
  return process.heard.substr(1, process.heard.size() - 2);
}

absl::StatusOr<Instant> SharedStart(double unix_seconds) {
  if (unix_seconds == 0) return Now() + 100ms;
  const Duration ahead = FromSeconds(unix_seconds) - std::chrono::system_clock::now().time_since_epoch();
  if (ahead >= 0s) return Now() + ahead;
  return absl::InvalidArgumentError(absl::StrFormat(
      "--start-at passed %.1f s before this machine was ready; give a later one", -ToSeconds(ahead)));
}

}  // namespace kvtarn::bench
