// Gives short restores threads and connections of their own, so that they never queue behind long ones.
#pragma once

#include "net/workers.h"
#include "peer/socket_mover.h"

namespace kvtarn::client {

class TwoLanes final : public Mover {
 public:
  // The express lane gets as many threads again, and a quarter of the connections.
  TwoLanes(net::ActorLoop& loop, const net::Identity& identity, int threads, size_t max_connections)
      : bulk_workers_(threads),
        express_workers_(bulk_workers_.size(), net::Workers::kShortWaits),
        has_express_(max_connections >= kLeastConnections),
        bulk_(loop, bulk_workers_, identity, max_connections - has_express_ * max_connections / 4),
        express_(loop, express_workers_, identity, max_connections / 4) {}

  ~TwoLanes() override {
    bulk_workers_.Stop();
    express_workers_.Stop();
  }

  // The lane is in the id's lowest bit.
  TransferId Start(Transfer transfer, Done done) override {
    const bool express = transfer.express && has_express_;
    return TransferId{Raw((express ? express_ : bulk_).Start(std::move(transfer), std::move(done))) << 1 |
                      express};
  }
  void Cancel(TransferId id) override { (Raw(id) & 1 ? express_ : bulk_).Cancel(TransferId{Raw(id) >> 1}); }
  uint64_t BytesMoved(TransferId id) const override {
    return (Raw(id) & 1 ? express_ : bulk_).BytesMoved(TransferId{Raw(id) >> 1});
  }

 private:
  static constexpr size_t kLeastConnections = 64;

  net::Workers bulk_workers_;
  net::Workers express_workers_;
  const bool has_express_;
  SocketMover bulk_;
  SocketMover express_;
};

}  // namespace kvtarn::client
