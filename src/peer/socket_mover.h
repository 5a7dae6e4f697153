// Moves bytes over a bounded pool of connections to storage nodes.
#pragma once

#include <memory>

#include "net/actor_loop.h"
#include "peer/link.h"
#include "peer/mover.h"

namespace kvtarn {

namespace net {
class Workers;
}

// Called on `loop`'s thread, where it also reports. Stop the workers before destroying it.
class SocketMover final : public Mover {
 public:
  SocketMover(net::ActorLoop& loop, net::Workers& workers, Link& link, net::Identity identity,
              size_t max_connections);
  ~SocketMover() override;

  TransferId Start(Transfer transfer, Done done) override;
  void Cancel(TransferId transfer) override;
  uint64_t BytesMoved(TransferId transfer) const override;
  Reminders RemindersOf(TransferId transfer) const override;
  bool Queued(TransferId transfer) override;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn
