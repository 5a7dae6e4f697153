// Retunes a connection while its packets are lost in no queue (docs/transfers.md#lost-packets).
//
// Connections are tuned for speed. But CUBIC takes every loss for a full queue, so on a faulty link it moves
// a fiftieth of what BBR does, and spends its time in TCP's pauses.
#pragma once

#include "net/packet_loss.h"

namespace kvtarn {

class LossWatch {
 public:
  // For a connection that is sending. It makes a system call only now and then.
  void Review(Instant now, const net::Fd& socket);

  // What Review decides from each reading.
  bool IsLossyAfter(const net::PacketCounts& counts);

 private:
  Instant review_at_;
  bool lossy_ = false;
  net::PacketCounts mark_;  // Where the present sample began.
};

}  // namespace kvtarn
