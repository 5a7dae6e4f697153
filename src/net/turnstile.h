// Keeps a loop's turns short however many clients call at once.
//
// A turn that served every ready connection would take 100 ms in a crowd of a thousand. A heartbeat needs
// several turns to be answered, so a server that was merely busy would be taken for dead. Clients therefore
// pass a few to a turn, first come first served, while servers' frames go round.
#pragma once

#include <deque>

#include "net/signal.h"

namespace kvtarn::net {

// For the coroutines of one thread. Each that passes must see to it that a turn ends.
class Turnstile {
 public:
  Task<void> Pass() {
    if (room_ > 0) {
      --room_;
      co_return;
    }
    Signal admitted;
    waiting_.push_back(&admitted);
    co_await admitted.Wait();
  }

  void EndTurn() {
    for (room_ = kPerTurn; room_ > 0 && !waiting_.empty(); --room_) {
      waiting_.front()->Raise();
      waiting_.pop_front();
    }
  }

 private:
  static constexpr int kPerTurn = 64;

  int room_ = kPerTurn;  // Zero while anyone waits.
  std::deque<Signal*> waiting_;
};

}  // namespace kvtarn::net
