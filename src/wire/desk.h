// How an actor serves some requests between and beside its turns, on the threads that read them.
#pragma once

#include "base/time.h"
#include "wire/outbox.h"

namespace kvtarn {

class Desk {
 public:
  struct Outcome {
    bool took_lookups = false;  // All of the message's. The actor then gets only its other items.
    bool wants_turn = false;
  };

  virtual ~Desk() = default;

  // Is offered the frames with lookups of a peer that the actor has greeted, and gets all that another desk
  // says. There is one call at a time, and none while the actor's own thread is in the actor, unless that is
  // waiting for stints (stint.h). What it says to a server goes to that server's desk.
  virtual Outcome Attend(Instant now, const Address& from, const wire::Message& message, Outbox& outbox) = 0;
};

}  // namespace kvtarn
