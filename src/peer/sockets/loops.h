// The threads that move payload. They wait on one epoll, which gives a ready socket to one of them at a time.
//
// Waking a thread costs more than a slow link's bytes do, so the number in use follows the rate, and the rest
// are parked or not yet started (journal/loops.md). They also do a client's work on bytes in memory. That
// goes first to the parked threads, which no socket needs.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <thread>

#include "net/lender.h"
#include "peer/sockets/frame_reader.h"
#include "peer/sockets/work_queue.h"

namespace kvtarn {

class Loops {
 public:
  // What each thread has for itself.
  struct Tools {
    FrameReader::Scratch scratch;
    net::Lender lender;
  };

  struct Handlers {
    std::function<void(ConnectionId connection, bool readable, Tools& tools)> ready;
    std::function<void()> alarm;
  };

  // Zero means up to one for each core, and 16 at most. It throws std::system_error for lack of a thread or a
  // descriptor.
  Loops(int most_threads, Handlers handlers);
  ~Loops() { Stop(); }
  // Returns once no handler or coroutine is running. Suspended coroutines are destroyed with this object.
  void Stop();

  int most_threads() const { return most_threads_; }
  // One more thread, for work that may block for a moment, such as a handshake.
  asio::io_context& side() { return side_; }

  // Returns whether the kernel had room for it.
  bool Add(const net::Fd& socket, ConnectionId connection);
  // Asks for one call of `ready`, when one of these epoll events holds.
  void Arm(const net::Fd& socket, ConnectionId connection, uint32_t events);
  // How much is worth sleeping for in mid-frame.
  uint64_t wake_bytes() const { return wake_bytes_; }

  WorkQueue& work() { return work_; }
  // Sets threads to what has been added there.
  void WakeForWork();

  // These two are for one thread at a time.
  void SetAlarm(Instant time);
  // A thread was `busy` for so long over these bytes.
  void CountMoved(Instant now, uint64_t bytes, Duration busy);

 private:
  void Use(int threads);
  void StartThreadsUpTo(int threads);
  void StartThread();
  void Run();
  void AskSocketThreadToWork();
  void ParkIfSpare();

  const int most_threads_;
  const Handlers handlers_;
  const net::Fd epoll_;
  const net::Fd alarm_;
  const net::Fd stop_;
  const net::Fd work_bell_;  // Always readable, so arming it brings one thread.
  WorkQueue work_;
  // Orders the handler after whoever set the alarm. ThreadSanitizer cannot see that the timer does.
  std::atomic<bool> alarm_was_set_ = false;

  Instant sample_began_{};
  uint64_t sample_bytes_ = 0;
  Duration sample_busy_{};
  std::atomic<Duration::rep> other_busy_ = 0;  // With alarms and work. Yet to be added to that.
  std::atomic<uint64_t> wake_bytes_ = 0;

  std::atomic<int> in_use_ = 1;
  std::mutex parking_mutex_;
  std::condition_variable unparked_;
  std::atomic<int> running_ = 0;  // Started and not parked.
  int asleep_ = 0;                // Parked, and at no work.
  int started_ = 0;               // Or about to be.
  bool stopping_ = false;

  asio::io_context side_{1};
  std::vector<std::jthread> threads_;  // The side thread adds to them.
  std::jthread side_thread_;
};

}  // namespace kvtarn
