#include "peer/sockets/loops.h"

#include <absl/cleanup/cleanup.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "base/check.h"
#include "base/openssl_use.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn {
namespace {

// Threads that are the limit soon get company. Any more would only take turns, each with a cold cache.
constexpr double kThreadsForEachBusyOne = 1.5;
// Twice as many moved 7% more, for 16% more CPU a byte (journal/fast-links.md).
constexpr int kMostThreadsByDefault = 16;
// More than a link lets through in a burst, and little of a restore on a fast one.
constexpr uint64_t kSampleBytes = 8 << 20;
// Behind a slow link bytes come a packet at a time, so a reader sleeps for as much as comes in this long. A
// fixed amount would look like a stall to whoever watches a very slow transfer.
constexpr Duration kNap = 2ms;
constexpr int kMostThreadsThatNap = 2;
// Less work than this is done by the time that another thread has woken.
constexpr uint64_t kWorkBytesForEachThread = 512 << 10;

constexpr uint64_t kAlarmTag = UINT64_MAX;
constexpr uint64_t kStopTag = UINT64_MAX - 1;
constexpr uint64_t kWorkTag = UINT64_MAX - 2;

int OrThrow(int result) {
  if (result < 0) throw std::system_error(errno, std::system_category(), "cannot make an event loop");
  return result;
}

int Control(const net::Fd& epoll, int operation, const net::Fd& watched, uint64_t tag, uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = tag}};
  return epoll_ctl(epoll.get(), operation, watched.get(), &event);
}

}  // namespace

Loops::Loops(int most_threads, Handlers handlers)
    : most_threads_(most_threads > 0 ? most_threads : std::min(net::UsableCores(), kMostThreadsByDefault)),
      handlers_(std::move(handlers)),
      epoll_(OrThrow(epoll_create1(EPOLL_CLOEXEC))),
      alarm_(OrThrow(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC))),
      stop_(OrThrow(eventfd(0, EFD_CLOEXEC))),
      work_bell_(OrThrow(eventfd(1, EFD_CLOEXEC))) {
  OrThrow(Control(epoll_, EPOLL_CTL_ADD, work_bell_, kWorkTag, EPOLLONESHOT));
  OrThrow(Control(epoll_, EPOLL_CTL_ADD, alarm_, kAlarmTag, EPOLLIN | EPOLLET));
  OrThrow(Control(epoll_, EPOLL_CTL_ADD, stop_, kStopTag, EPOLLIN));
  // Asio opens its descriptors for its first timer or socket, and throws if it cannot. Here that can be
  // caught.
  const asio::steady_timer first(side_);
  absl::Cleanup stop_on_failure = [this] { Stop(); };
  StartThread();
  side_thread_ = std::jthread([this, work = asio::make_work_guard(side_)] {
    const net::OwnThread own;
    pthread_setname_np(pthread_self(), "kvtarn-dial");
    net::GrowFileTable();  // For a client. A server has, before it had threads to hold up.
    side_.run();
  });
  std::move(stop_on_failure).Cancel();
}

void Loops::Stop() {
  side_.stop();
  side_thread_ = {};
  {
    const std::lock_guard lock(parking_mutex_);
    stopping_ = true;
  }
  unparked_.notify_all();
  eventfd_write(stop_.get(), 1);
  threads_.clear();
}

bool Loops::Add(const net::Fd& socket, ConnectionId connection) {
  return Control(epoll_, EPOLL_CTL_ADD, socket, static_cast<uint64_t>(connection), EPOLLONESHOT) == 0;
}

void Loops::Arm(const net::Fd& socket, ConnectionId connection, uint32_t events) {
  Control(epoll_, EPOLL_CTL_MOD, socket, static_cast<uint64_t>(connection), events | EPOLLONESHOT);
}

void Loops::SetAlarm(Instant time) {
  const Duration since_boot = std::max<Duration>(time.time_since_epoch(), 1ns);  // Zero would clear it.
  const itimerspec setting{.it_value = {.tv_sec = since_boot / 1s, .tv_nsec = since_boot % 1s / 1ns}};
  alarm_was_set_ = true;
  timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

// The number falls by only one for each sample, so a pause between two restores leaves the threads in use.
void Loops::CountMoved(Instant now, uint64_t bytes, Duration busy) {
  sample_busy_ += busy + Duration(other_busy_.exchange(0));
  sample_bytes_ += bytes;
  if (sample_bytes_ < kSampleBytes * in_use_) return;
  const uint64_t took_us = ToMicros(now - std::exchange(sample_began_, now)) + 1;
  const uint64_t bytes_per_s = std::exchange(sample_bytes_, 0) * 1'000'000 / took_us;
  const double busy_threads =
      static_cast<double>(ToMicros(std::exchange(sample_busy_, {}))) / static_cast<double>(took_us);
  const int wanted = std::max(1 + static_cast<int>(busy_threads * kThreadsForEachBusyOne), in_use_ - 1);
  wake_bytes_ = wanted <= kMostThreadsThatNap ? bytes_per_s / (1s / kNap) : 0;
  Use(std::min(wanted, most_threads_));
}

void Loops::Use(int threads) {
  if (in_use_.exchange(threads) >= threads) return;
  asio::post(side_, [this] {
    std::unique_lock lock(parking_mutex_);
    const int lacking = in_use_ - running_;
    lock.unlock();
    for (int i = 0; i < lacking; ++i) unparked_.notify_one();
    StartThreadsUpTo(in_use_);
  });
}

void Loops::WakeForWork() {
  const auto [parts, bytes] = work_.waiting();
  const auto wanted = static_cast<int>(
      std::min<uint64_t>({parts, 1 + bytes / kWorkBytesForEachThread, static_cast<uint64_t>(most_threads_)}));
  std::unique_lock lock(parking_mutex_);
  const int woken = std::min(wanted, asleep_);
  const int threads = std::min(in_use_ + wanted, most_threads_);
  const bool lacks_threads = std::exchange(started_, std::max(started_, threads)) < threads;
  lock.unlock();
  for (int i = 0; i < woken; ++i) unparked_.notify_one();
  if (woken < wanted) AskSocketThreadToWork();
  if (lacks_threads) asio::post(side_, [this, threads] { StartThreadsUpTo(threads); });
}

void Loops::AskSocketThreadToWork() {
  Control(epoll_, EPOLL_CTL_MOD, work_bell_, kWorkTag, EPOLLIN | EPOLLONESHOT);
}

void Loops::StartThreadsUpTo(int threads) {
  try {
    const OpenSslUse no_fork;  // As in net::StartDetached.
    while (std::ssize(threads_) < threads) StartThread();
  } catch (const std::system_error&) {
    return;  // Those that run do the work.
  }
}

void Loops::StartThread() {
  threads_.emplace_back([this] {
    const net::OwnThread own;
    pthread_setname_np(pthread_self(), "kvtarn-bytes");
    Run();
  });
}

void Loops::Run() {
  Tools tools;
  for (++running_;;) {
    ParkIfSpare();
    // One at a time, so that no ready socket waits behind this thread while another is idle.
    epoll_event event{};
    if (epoll_wait(epoll_.get(), &event, 1, -1) != 1) continue;
    const uint64_t tag = event.data.u64;
    if (tag == kStopTag) return;
    if (tag == kAlarmTag) {
      KVTARN_CHECK(alarm_was_set_);
      const Instant began = Now();
      handlers_.alarm();
      other_busy_ += (Now() - began).count();
    } else if (tag == kWorkTag) {
      // One part, and then the sockets that are ready have their turn.
      const Instant began = Now();
      if (work_.waiting().parts > 1) AskSocketThreadToWork();
      work_.RunOnePart();
      other_busy_ += (Now() - began).count();
    } else {
      handlers_.ready(ConnectionId{tag}, event.events != EPOLLOUT, tools);
    }
  }
}

void Loops::ParkIfSpare() {
  if (running_ <= in_use_) return;
  std::unique_lock lock(parking_mutex_);
  for (--running_; !stopping_ && running_ >= in_use_;) {
    if (work_.waiting().parts > 0) {
      lock.unlock();
      while (work_.RunOnePart() && running_ >= in_use_) continue;
      lock.lock();
    } else {
      ++asleep_;
      unparked_.wait(lock);
      --asleep_;
    }
  }
  // It may have been woken for the work that it now leaves.
  if (work_.waiting().parts > 0) AskSocketThreadToWork();
  ++running_;
}

}  // namespace kvtarn
