// An endpoint (peer/endpoint.h) on real sockets, behind one lock. Clients and nodes have one each.
//
// Whichever thread has an event tells the endpoint, polls it, and writes the small frames that come of that.
// Payload is moved by the loops. A thread *has* a connection while it uses the socket, outside the lock, and
// only one has it at a time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/actor_loop.h"
#include "net/admission.h"
#include "net/brief_mutex.h"
#include "peer/endpoint.h"
#include "peer/sockets/loops.h"
#include "peer/sockets/request_budgets.h"
#include "peer/sockets/unfinished_headers.h"

namespace kvtarn {

struct Channel;

class SocketCarrier final : private Carrier {
 public:
  using Event = std::function<void(Instant now)>;

  // Holds the lock. At its end the endpoint is polled, and what it has decided is set going.
  class Turn {
   public:
    explicit Turn(SocketCarrier& carrier) : carrier_(carrier) { carrier_.mutex_.lock(); }
    Turn(const Turn&) = delete;
    ~Turn() { carrier_.EndTurn(); }

   private:
    SocketCarrier& carrier_;
  };

  // `actor` is polled when there are reports, or when `actor_needs_poll` says so under the lock. `threads` is
  // as for Loops. It supplies the settings' ledger.
  SocketCarrier(const EndpointSettings& settings, net::Identity identity, int threads, net::ActorLoop& actor,
                std::function<bool()> actor_needs_poll);
  ~SocketCarrier() override;
  // Ends its threads and closes every connection. The actor must have stopped.
  void Stop();

  const net::Identity& identity() const { return identity_; }
  Loops& loops() { return loops_; }
  // Serves a caller of the node at `address`. The store and the address must last until Stop.
  void Accept(net::Caller caller, Store& store, const Address& address);
  // On the actor's thread. If the tokens have changed, it leaves the old one's connections between transfers,
  // so that its revocation later cuts none short.
  void FollowTokens(const std::vector<std::string>& tokens);
  // For calls that a Turn will soon follow, or that only look.
  BriefMutex& mutex() const { return mutex_; }

  // The rest are called under the lock.
  Endpoint& endpoint() { return endpoint_; }
  // The actor runs these at the start of each Poll.
  std::vector<Event> TakeReports();
  size_t visitors() const { return visitors_; }
  bool IsIdle(ConnectionId visitor) const;
  void HangUpOnVisitorsIf(absl::FunctionRef<bool(ConnectionId, const Rights&)> condition);
  // On those that have neither finished a frame nor sent more of it, or have taken nothing, since then.
  void HangUpOnVisitorsStalledSince(Instant time);

 private:
  using ChannelPtr = std::shared_ptr<Channel>;
  class Visit;
  struct Chores;

  void Dial(ConnectionId connection, const Address& node) override;
  void Send(ConnectionId connection, std::unique_ptr<Parcel> parcel) override;
  void HangUp(ConnectionId connection) override;
  uint64_t QueuedBytes(ConnectionId connection) override;
  void TakeGathered(ConnectionId connection) override;
  void Report(Event event) override { reports_.push_back(std::move(event)); }

  net::Task<void> Connect(ChannelPtr channel, Address node);
  void Serve(ConnectionId connection, bool readable, Loops::Tools& tools);
  void Ring();
  void Do(Chores& chores);

  // Under the lock.
  void EndTurn();
  void Poll();
  void WakeBy(Instant time);
  void HoldBackIfInDebt(Channel& channel);
  void Plan(const ChannelPtr& channel, Chores& chores);
  void NoteDial(const Address& node, bool answered);
  void NoteChanged(Channel& channel);
  void ReturnSent(Channel& channel);
  void Release(Channel& channel);
  void Close(Channel& channel);

  const net::Identity identity_;
  net::ActorLoop& actor_;
  const std::function<bool()> actor_needs_poll_;
  std::vector<std::string> tokens_ = identity_.Tokens();
  Loops loops_;

  mutable BriefMutex mutex_;
  const std::shared_ptr<LinkLedger> ledger_;
  Endpoint endpoint_;
  absl::flat_hash_map<ConnectionId, ChannelPtr> channels_;
  absl::flat_hash_map<ConnectionId, Instant> stalled_since_;  // Of visitors.
  std::vector<ChannelPtr> changed_;                           // The end of the turn sees to these.
  std::vector<Event> reports_;
  absl::flat_hash_map<Address, Instant> unanswered_;  // When a dial of each node last ended in silence.
  UnfinishedHeaders unfinished_headers_;
  RequestBudgets budgets_;
  size_t visitors_ = 0;
  Instant alarm_at_ = kNever;
  bool actor_woken_ = false;
  bool stopped_ = false;
};

}  // namespace kvtarn
