// Trial: lets only a few large transfers run at once.
#pragma once

#include <list>
#include <mutex>

#include <asio/this_coro.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>

#include "base/trial.h"
#include "net/clock.h"
#include "net/signal.h"

namespace kvtarn::node {

// Trial: the same aim with no queue. Every transfer books time on one clock, and only Puts wait for it.
class BusyClock {
 public:
  void Read(Instant now, uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    const Duration cost(bytes * 1000 / KVTARN_TRIAL("readrate", 1000));
    until_ = std::max(until_, std::min(std::max(until_, now) + cost, now + 1ms * KVTARN_TRIAL("cap", 6)));
  }
  // When to ask again, or `now` if the Put may go.
  Instant Put(Instant now, uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    if (until_ > now) return until_;
    until_ = now + Duration(bytes * 1000 / KVTARN_TRIAL("putrate", 4000));
    return now;
  }

 private:
  std::mutex mutex_;
  Instant until_{};
};

class Turnstile {
 public:
  struct Turn {
    Turnstile& owner;
    bool put;
    Instant due;
    std::shared_ptr<net::Signal> signal = std::make_shared<net::Signal>();
    bool running = false;
    ~Turn() { owner.Leave(*this); }
  };

  net::Task<void> Await(Turn& turn) {
    {
      const std::lock_guard lock(mutex_);
      auto& queue = waiting_[turn.put];
      queue.insert(std::ranges::find_if(queue, [&](Turn* other) { return other->due > turn.due; }), &turn);
      Admit();
      if (turn.running) co_return;
    }
    const auto executor = co_await asio::this_coro::executor;
    if (turn.put) asio::co_spawn(executor, Alarm(turn.signal, turn.due), asio::detached);
    co_await turn.signal->Wait();
    const std::lock_guard lock(mutex_);
    if (turn.running) co_return;
    waiting_[turn.put].remove(&turn);
    turn.running = true;
    ++running_[turn.put];
  }

 private:
  static net::Task<void> Alarm(std::shared_ptr<net::Signal> signal, Instant at) {
    co_await net::Sleep(at - Now());
    signal->Raise();
  }
  void Leave(Turn& turn) {
    const std::lock_guard lock(mutex_);
    if (turn.running) --running_[turn.put];
    waiting_[turn.put].remove(&turn);
    Admit();
  }
  void Start(bool put) {
    Turn* turn = waiting_[put].front();
    waiting_[put].pop_front();
    turn->running = true;
    ++running_[put];
    turn->signal->Raise();
  }
  void Admit() {
    while (!waiting_[0].empty() && running_[0] < KVTARN_TRIAL("reads", 999)) Start(false);
    while (!waiting_[1].empty() && running_[1] < KVTARN_TRIAL("puts", 2) && running_[0] < KVTARN_TRIAL("yield", 1))
      Start(true);
  }

  std::mutex mutex_;
  std::list<Turn*> waiting_[2];
  int running_[2] = {};
};

}  // namespace kvtarn::node
