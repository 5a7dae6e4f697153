// How an actor uses more than one thread: within a Poll, it has some stints done side by side, and waits for
// all.
#pragma once

#include <functional>
#include <span>

#include "base/time.h"
#include "wire/outbox.h"

namespace kvtarn {

class Stint {
 public:
  virtual ~Stint() = default;

  // About how long Work would take. If that is zero, it need not be called.
  virtual Duration Length() const = 0;
  virtual void Work() = 0;

  // Only for peers that have sent the actor something.
  Outbox& outbox() { return outbox_; }

 private:
  Outbox outbox_;
};

// Does the stints, in any order or all at once, and empties the outboxes of those that had work. What they
// have for one peer leaves in one frame, at the end of the turn.
using Workers = std::function<void(std::span<Stint* const> stints)>;

// The workers of an actor that has one thread, as in the simulator.
inline Workers OneAfterAnother(Outbox& outbox) {
  return [&outbox](std::span<Stint* const> stints) {
    for (Stint* stint : stints) {
      if (stint->Length() == 0s) continue;
      stint->Work();
      for (const auto& [peer, batch] : stint->outbox().Take()) outbox.To(peer).MergeFrom(*batch);
    }
  };
}

}  // namespace kvtarn
