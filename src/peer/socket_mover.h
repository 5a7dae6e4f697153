// Moves bytes over a bounded pool of connections to storage nodes.
#pragma once

#include <memory>

#include "net/actor_loop.h"
#include "peer/mover.h"
#include "peer/pace.h"

namespace kvtarn {

namespace net {
class Workers;
}

// Called on `loop`'s thread, where it also reports. Stop the workers before destroying it.
class SocketMover final : public Mover {
 public:
  // Reads are held to `inbound`, if there is one.
  SocketMover(net::ActorLoop& loop, net::Workers& workers, net::Identity identity, size_t max_connections,
              Throttle* inbound = nullptr);
  ~SocketMover() override;

  TransferId Start(Transfer transfer, Done done) override;
  void Cancel(TransferId transfer) override;
  uint64_t BytesMoved(TransferId transfer) const override;
  bool Queued(TransferId transfer) const override;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn
