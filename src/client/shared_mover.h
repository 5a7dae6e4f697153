// The mover of a client's logic: the endpoint, which it shares with the threads that move bytes.
#pragma once

#include "peer/sockets/socket_carrier.h"

namespace kvtarn::client {

// For the actor's thread. What is started in one of the actor's turns goes out together, at its end.
class SharedMover final : public Mover {
 public:
  SharedMover(const EndpointSettings& settings, const net::Identity& identity, int threads,
              net::ActorLoop& actor);

  // These two begin and end the actor's Poll.
  void RunReports(Instant now);
  void EndTurn();
  void Stop() { carrier_.Stop(); }

  TransferId Start(Transfer transfer, Done done) override;
  void Cancel(TransferId transfer) override;
  void Hasten(TransferId transfer, Instant due) override;
  TransferProgress ProgressOf(TransferId transfer) const override;
  InboundLink inbound() const override;
  WorkId StartWork(Work work, WorkDone done) override;
  void CancelWork(WorkId work) override { carrier_.loops().work().Cancel(work); }

 private:
  SocketCarrier carrier_;
  Endpoint& endpoint_ = carrier_.endpoint();
  bool followed_tokens_ = false;  // In this turn.
  bool added_work_ = false;       // Likewise.
};

}  // namespace kvtarn::client
