// A caller's connections: up to eight to each node, kept for as long as there is room for them.
#pragma once

#include <array>
#include <deque>

#include "peer/flows/flow.h"

namespace kvtarn::flows {

class Dialled;
class Peers;

// What Peers asks of a flow that this end opens.
class Call {
 public:
  virtual ~Call() = default;

  virtual Flow& flow() = 0;
  // Ends a wait that Peers::Await began: this connection has room for it.
  virtual void OnRoom(Instant now, Dialled& connection) = 0;
  // Its connection has closed. It goes back in line if the node may have closed that as idle before it saw
  // the flow, which takes a connection that is older than the transfer.
  virtual void RetryIfUnseen(Instant now, ConnectionId closed) = 0;
  // Whether it outlasts connections and dials that time out, until its owner cancels it (R15).
  virtual bool persists() const { return false; }
  // One has. It goes back in line, unless it is there already. The node has owed it a move `since` then.
  virtual void Persist(Instant /*now*/, Instant /*since*/) {}
};

// Calls that wait for room on a connection. Some may have ended.
using Waiting = std::deque<std::pair<FlowId, Call*>>;

// One node.
struct Peer {
  Address address;
  uint64_t id = 0;
  std::vector<Dialled*> connections = {};  // Those that take new flows. Only the last may be still dialling.
  std::array<Waiting, 2> waiting = {};     // The reads, and the writes.
  size_t transfers = 0;                    // That are under way.
  size_t writes = 0;                       // Of those.
  Instant dial_failed_at = Instant::min();
  bool noted = false;  // The next Poll looks at it.
};

// A caller's end of a connection.
class Dialled final : public Connection {
 public:
  // Told whether the node answered the handshake.
  using Probe = std::function<void(wire::TransferStatus status, bool same_host)>;

  // It has either a peer or a probe.
  Dialled(Hub& hub, Instant now, Peers& peers, Peer* peer, Probe probe)
      : Connection(hub, now), peers_(peers), peer_(peer), probe_(std::move(probe)), dialled_at_(now) {}

  bool connected() const { return connected_; }
  Instant dialled_at() const { return dialled_at_; }
  Peer* peer() const { return peer_; }
  // Writes may wait long for space, so they leave half the room to reads.
  bool HasRoomFor(const Flow& flow) const;
  // How many bytes a new flow would share it with.
  uint64_t LoadFor(const Flow& flow) const;

  void Open(Instant now, Call& call);
  // The flow's owner has given up on it. If the connection has been silent too, it may be a black hole.
  void NoteCancel(Instant now, const Flow& flow);
  // It gets no new flows, and is closed once it has none.
  void Retire();
  void AbandonProbe();

  void Connected(bool same_host);
  void Closed(Instant now, wire::TransferStatus why) override;
  void Detach(Flow& flow) override;
  void Flush(Instant now) override;
  bool same_host() const override { return same_host_; }
  Duration ReminderAfter(Duration /*waited*/) const override { return hub().review_period(); }

 private:
  bool ReceiveFirst(Instant now, const wire::NodeMessage& frame) override;
  bool ReceiveLast(Instant now, const wire::NodeMessage& frame) override;
  bool Stalled(Instant now) override;
  bool HoldsUpARepair(Instant now) const;
  void FailWaiting(Instant now, wire::TransferStatus why);
  // A node that is not there says so at once. What breaks later may only have lost too many packets.
  bool MayHaveTimedOut(Instant now, wire::TransferStatus why) const {
    return why == wire::BROKEN && now - dialled_at_ >= hub().review_period();
  }
  bool needs_review() const override {
    return Connection::needs_review() || (!connected() && peer_ != nullptr);
  }

  Peers& peers_;
  Peer* peer_;  // Null once it is retired.
  Probe probe_;
  const Instant dialled_at_;
  bool connected_ = false;
  bool same_host_ = false;
  uint64_t last_number_ = 0;
  // The sizes of its open flows.
  uint64_t read_bytes_ = 0;
  uint64_t write_bytes_ = 0;
  Instant answer_due_ = kNever;  // To flows that have been cancelled since the node's latest frame.
  Duration respite_{};           // Of the node's latest reminder.
};

class Peers {
 public:
  explicit Peers(Hub& hub) : hub_(hub) {}

  // It lasts for as long as it has transfers or connections.
  Peer& Of(const Address& node);
  // The next Poll serves its waiting calls, or forgets it.
  void Note(Peer& peer);
  // The connection on which to open the flow now. Null if none has room.
  Dialled* Choose(Instant now, Peer& peer, const Flow& flow);
  // Call::OnRoom follows, or Flow::Stop if the node cannot be reached.
  void Await(Peer& peer, Call& call);
  // Null if there is no room for another connection yet.
  Dialled* Probe(Instant now, const Address& node, Dialled::Probe probe);

  Dialled* Find(ConnectionId id) const;
  // It has been Closed.
  void Forget(ConnectionId id);
  void RetireAll();
  bool needs_poll() const { return !noted_.empty() || has_closed_; }
  void Poll(Instant now);

 private:
  void Serve(Instant now, Peer& peer);
  void DialForWaiting(Instant now);
  // A connection counts until it has closed.
  bool has_room() const { return connections_.size() < hub_.settings.most_connections; }
  void MakeRoom(size_t places);
  Dialled& Dial(Instant now, const Address& node, Peer* peer, Dialled::Probe probe = nullptr);

  Hub& hub_;
  absl::flat_hash_map<Address, std::unique_ptr<Peer>> peers_;
  absl::btree_map<ConnectionId, std::unique_ptr<Dialled>> connections_;
  std::deque<Peer*> noted_;
  std::deque<Address> undialled_;  // These have no connection, and wait for room for one.
  bool has_closed_ = false;        // A connection, since the last Poll.
};

}  // namespace kvtarn::flows
