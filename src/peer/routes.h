// How a client or a node reaches each metadata server: directly or, while that fails, through another one.
//
// A server can be cut off from some of its callers and still be in touch with its peers. Nothing is wrong
// with its shards then, so it keeps them. Moving them would let one caller with a bad link, or two with
// different ones, push leaders to and fro. Instead each caller finds its own way round. It looks at its
// servers once in each of a node's heartbeat periods:
//
//   1. A server has been sent something, and has said nothing since. It is pinged.
//   2. It is still silent the next time. Another server is pinged, whose pong lists the servers that it
//   hears.
//      A dead one is no longer among them, so a death does not set the whole fleet opening connections.
//   3. If it is listed, it is pinged through that other server (see Via). Once it answers there, all that is
//      meant for it goes that way.
//   4. The direct way is still pinged, and is taken again as soon as a pong comes back on it.
//
// A network that drops packets silences ways too. Each ping costs a server two more packets, and each detour
// two servers a connection, so the callers would keep them swamped. While a server says that it is congested,
// steps 1 and 2 therefore wait far longer. Then, or if it has a crowd of callers, detours that fail are tried
// ever less often.
//
// The rest of the logic knows nothing of this. It addresses servers, and is told which server spoke.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "base/random.h"
#include "base/timing.h"
#include "wire/actor.h"

namespace kvtarn {

class Routes {
 public:
  Routes(const Timing& timing, Random& random) : timing_(timing), random_(random) {}

  // Call it for every message. Returns the server that sent it.
  Address Receive(const Address& from, const wire::Message& message);
  // Returns the server, if this was the connection that is in use.
  std::optional<Address> Disconnected(const Address& peer) const;
  // The last step of a turn: readdresses the outbox, and adds pings. `known` are all the servers that might
  // help. Returns when to call again.
  Instant Poll(Instant now, const std::vector<Address>& known, Outbox& outbox);

  // Whether a detour has been taken since this was last asked. All that was sent for a while before is lost.
  bool TakeNewDetour() { return std::exchange(new_detour_, false); }

  // No server at all has answered, for twice as long as a failover takes. Until one does, all are pinged,
  // even if there is nothing else to send.
  bool cut_off() const { return Silence(unanswered_since_) > 2 * timing_.Failover(); }
  // A server has so many callers that each should spare it packets.
  bool crowded() const { return crowded_; }
  // Some server has lately said so.
  bool congested() const { return congested_at_ && Silence(congested_at_) < 20 * period(); }
  void ForgetSilence() { unanswered_since_.reset(); }

 private:
  // Times are readings of `awake_`.
  using Since = std::optional<Duration>;

  struct Server {
    Address relay;           // Empty while it is reached directly.
    Address relay_to_try;    // At the end of this turn.
    Since unanswered_since;  // On the way that is in use.
    Since pinged_since;      // Likewise. Much that is sent has no answer, so only a ping proves a silence.
    Duration used_at{};      // When the logic last had something for it.
    Since tried_at;          // A detour, unless one has worked since.
    Duration rest{};         // From then until the next try.
  };

  void NoteSent(const Outbox& outbox);
  // Returns the servers that it pings on the direct way.
  std::vector<Address> Review(const std::vector<Address>& known);
  Duration Silence(Since since) const { return since ? awake_ - *since : Duration::zero(); }
  bool Late(Since since) const { return Silence(since) > period() * (congested() ? 5 : 1) / 2; }
  bool Silent(Since since) const { return Silence(since) > period() * (congested() ? 15 : 3) / 2; }
  bool Silent(const Server& server) const {
    return Silent(server.unanswered_since) && Late(server.pinged_since);
  }
  bool WantsDetour(const Server& server) const {
    const bool rests = crowded_ || congested();
    return Silent(server) && (!rests || !server.tried_at || Silence(server.tried_at) >= server.rest);
  }
  void NoteTry(Server& server) const;
  Duration period() const { return timing_.node_heartbeat; }

  const Timing timing_;
  Random& random_;
  absl::btree_map<Address, Server> servers_;
  Since unanswered_since_;  // By any server.
  Since congested_at_;
  bool crowded_ = false;  // As in the latest pong.
  // A clock that leaves out long gaps between turns, so that a process which was paused blames nobody.
  Duration awake_{};
  Instant last_turn_ = kNever;
  Duration reviewed_at_{};
  bool new_detour_ = false;
};

}  // namespace kvtarn
