// Slows a connection whose packets meet a long queue (docs/transfers.md#long-queues).
//
// TCP fills a queue until it overflows. On a slow link that is seconds' worth, and heartbeats wait there too.
#pragma once

#include "net/socket.h"

namespace kvtarn {

class Pacer {
 public:
  // For a connection that is sending. It makes a system call only now and then.
  void Review(Instant now, const net::Fd& socket);

 private:
  Instant review_at_;
  bool paces_ = false;
};

}  // namespace kvtarn
