// Runs an Actor on real sockets: one thread owns the actor, and gives it the waiting frames in short turns.
#pragma once

#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "net/identity.h"
#include "net/socket.h"
#include "wire/actor.h"
#include "wire/stint.h"

namespace asio {
class io_context;
}

namespace kvtarn::net {

// A connection is opened when the actor first sends to an address, and again after it fails. What cannot be
// sent is dropped, and the actor hears Disconnected. HOST:PORT/LABEL is one more connection to HOST:PORT.
// An address may also be a Via, and a loop that serves passes such connections on (net/forward.h).
class ActorLoop {
 public:
  explicit ActorLoop(Identity identity);
  ~ActorLoop();

  // Before Run: also takes connections on this listening socket. Their system calls are left to so many more
  // threads. Zero means one for every four cores, up to two; on a smaller machine the actor's thread makes
  // them.
  void Serve(Fd listener, int threads);

  // Before Run: starts threads on which the actor can have so many stints done at once.
  Workers StartWorkers(size_t stints);

  // Before Run: applies this to each connection that it dials, once that is open.
  void TuneDialled(Tune tune);

  // Drives the actor on the calling thread until Stop.
  void Run(Actor& actor);

  // For coroutines that are to run on the actor's thread.
  asio::io_context& io();

  // On the actor's thread: why most of these servers turned this process away, if they did and none has it
  // connected. Otherwise OK. One refusal may be a neighbouring pool's, at an address that has gone stale.
  absl::Status RefusalByMostOf(const std::vector<Address>& servers) const;

  // The rest may be called from any thread.
  void Stop();
  // Runs `event` on the loop's thread, as part of a turn: the actor is polled afterwards.
  void Post(std::function<void(Instant now)> event);
  // Hangs up at once, and not within half a second, on servers that were dialled with a token now withdrawn.
  void CheckTokens();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn::net
