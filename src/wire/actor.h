// The boundary between deciding and doing.
//
// A metadata server, a node and a client are each an Actor: a state machine on one thread that is told what
// happened and what time it is, and leaves what it wants sent in its outbox. net/actor_loop.h runs one on
// sockets, and the simulator runs the same objects on a network that it makes up.
#pragma once

#include "base/ids.h"
#include "base/time.h"
#include "wire/outbox.h"
#include "wire/pinned.h"

namespace kvtarn {

class Actor {
 public:
  virtual ~Actor() = default;

  // `now` is read after the message arrived. The message is well formed, but its values may be anything.
  virtual void Receive(Instant now, const Address& from, const wire::Message& message) = 0;

  // About how long the next Poll will spend on what Receive has put off. While that is not zero, a shell that
  // has lent the actor workers (stint.h) keeps the messages.
  virtual Duration Backlog() const { return {}; }

  // A caller has named this namespace in its Hello. It comes before the caller's first message.
  virtual void Greeted(const Address& /*peer*/, NamespaceId /*id*/, const std::string& /*name*/) {}

  // A connection to `peer`, a host's name, has opened. These are the name's addresses (pinned.h), and it
  // leads to the first. This comes before its first message.
  virtual void Dialled(Instant /*now*/, const Address& /*peer*/, const std::vector<Address>& /*pinned*/) {}

  // After each Poll: addresses whose names the actor wants looked up. It is told in a later turn.
  virtual std::set<Address> TakeToResolve() { return {}; }
  virtual void Resolved(Instant /*now*/, const Aliases& /*aliases*/) {}

  // A connection to or from `peer` failed. It is only a hint: a peer can also fall silent without one.
  virtual void Disconnected(Instant now, const Address& peer) = 0;

  // Frames come faster than they are served. The shell has dropped so many of new requests unread, if any.
  virtual void Overwhelmed(size_t /*frames*/) {}

  // Before each Poll: what nodes have sent in the last `period` may not have been read yet.
  virtual void HasUnread(Duration /*period*/) {}

  // Ends a turn: called after each batch of events, and again no later than the instant that it returns.
  // The shell then empties the outbox.
  virtual Instant Poll(Instant now) = 0;

  Outbox& outbox() { return outbox_; }

 private:
  Outbox outbox_;
};

}  // namespace kvtarn
