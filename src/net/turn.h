// Which of an inbox's frames an actor is given in one turn. It reads no clock, so the simulator runs it too.
#pragma once

#include <absl/functional/function_ref.h>

#include "net/inbox.h"

namespace kvtarn::net {

struct TurnTerms {
  bool serving = true;           // The actor is a server.
  bool heartbeats_wait = false;  // As for Inbox::Collect.
};

// `receive` gives the actor a frame at that time, and returns the time afterwards, to which `now` is set.
// Returns whether frames are left for another turn.
bool ServeTurn(Inbox& inbox, Actor& actor, TurnTerms terms, Instant& now,
               absl::FunctionRef<Instant(Instant, const Inbox::Arrival&)> receive);

}  // namespace kvtarn::net
