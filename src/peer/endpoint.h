// One process's end of all its connections for payload: wire/payload.proto as a state machine with no socket,
// thread or clock. Clients and nodes have one each, and so do the simulator's.
#pragma once

#include <memory>

#include "base/timing.h"
#include "peer/carrier.h"
#include "peer/store.h"

namespace kvtarn {

struct EndpointSettings {
  Timing timing = {};
  LinkSettings link = {};
  size_t most_connections = 256;  // That it dials. Idle ones make way, and transfers wait if none is idle.
};

// It is not thread-safe. Events only take note, and Poll decides and sends. So whoever has called it, or has
// run a node that may have woken it, calls Poll before giving up the lock if it `needs_poll`.
class Endpoint final : public Mover {
 public:
  Endpoint(const EndpointSettings& settings, Carrier& carrier);
  // Its parcels and intakes must be gone. No more `done` is reported.
  ~Endpoint() override;

  TransferId Start(Transfer transfer, Done done) override;
  void Cancel(TransferId transfer) override;
  void Hasten(TransferId transfer, Instant due) override;
  TransferProgress ProgressOf(TransferId transfer) const override;
  InboundLink inbound() const override;

  // A node's. Every connection that it accepts must be Closed before the store is destroyed.
  ConnectionId Accept(Instant now, Store& store, Visitor visitor);
  void Connected(Instant now, ConnectionId connection, bool same_host);
  // Once for each connection, after its parcels and intake have been destroyed. `why` is BROKEN or FORBIDDEN.
  void Closed(Instant now, ConnectionId connection, wire::TransferStatus why);

  // The frame's values may be anything. Returns where its payload goes, or null if it has none. After a frame
  // that makes it hang up, it ignores the connection's others.
  std::unique_ptr<Intake> Receive(Instant now, ConnectionId connection, const wire::NodeMessage& frame);
  // All that payload has come. This precedes the connection's next frame.
  void Landed(Instant now, ConnectionId connection, std::unique_ptr<Intake> intake);
  void Sent(Instant now, ConnectionId connection, std::unique_ptr<Parcel> parcel);

  bool needs_poll() const;
  // Returns when to call it again at the latest: never, once it has no flow and all its payload has left.
  Instant Poll(Instant now);

  // The connections that it has dialled so far get no new flows, and are closed once idle. That is for a new
  // token.
  void RetireConnections();
  // Whether the connection has no flow, loan or parcel.
  bool IsIdle(ConnectionId connection) const;
  // Whether a visitor's restore that began before `time` is being served, or may be about to ask for more.
  bool ServesRestoreFrom(Instant time, Instant now) const;
  // What it has found of this server's link, or of the loopback if nothing has crossed that.
  wire::LinkReport ReportLink(Instant now) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kvtarn
