// Makes large Puts give way to restores, for as long as their writers can wait.
//
// Receiving a Put costs a node several times the processor time and memory bandwidth of sending a restore,
// and publishes come in bursts. Somebody is waiting for a restore, and nobody for a publish. So Puts move
// only while no restore does, two at a time, the least patient first (journal/right-of-way.md).
#pragma once

#include <functional>
#include <list>
#include <mutex>

#include "base/time.h"

namespace kvtarn::node {

// Thread-safe.
class RightOfWay {
 public:
  static constexpr size_t kPutsAtOnce = 2;
  // A transfer that has been moving for longer than this is in nobody's way: its peer is slow or stalled.
  static constexpr Duration kLongestClaim = 50ms;

  class Transfer {
   public:
    Transfer(const Transfer&) = delete;
    ~Transfer();

   protected:
    Transfer(RightOfWay& way, std::function<void()> wake) : way_(way), wake_(std::move(wake)) {}

    friend class RightOfWay;
    RightOfWay& way_;
    std::function<void()> wake_;
    Instant time_;  // Since when it has been moving, or until when it will wait.
    std::list<Transfer*>* list_ = nullptr;
    std::list<Transfer*>::iterator place_;
  };

  // Lives while a restore's bytes are on their way.
  class Restore : Transfer {
   public:
    Restore(RightOfWay& way, Instant now);
  };

  class Put : Transfer {
   public:
    // `wake` is called from any thread, and must not call back into this.
    Put(RightOfWay& way, Instant patient_until, std::function<void()> wake)
        : Transfer(way, std::move(wake)), patient_until_(patient_until) {}

    // Before each few megabytes: rejoins the queue, ahead of all that are more patient.
    void GiveWay();
    // Zero if it may move. Otherwise, ask again after this long, or when woken.
    Duration Wait(Instant now);

   private:
    Instant patient_until_;
  };

 private:
  using List = std::list<Transfer*>;

  void Move(Transfer& transfer, List* list, Instant time = {});
  void LetPutsGo(Instant now, const Transfer* asker);

  std::mutex mutex_;
  // Each in order of time.
  List restores_;
  List moving_puts_;
  List waiting_puts_;
  Instant latest_{};
};

}  // namespace kvtarn::node
