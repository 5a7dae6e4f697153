// Slows a connection whose packets meet a long queue (docs/transfers.md#long-queues).
//
// TCP fills a queue until it overflows. On a slow link that is seconds' worth, and heartbeats wait there too.
// A path that has grown longer looks the same at first. But its round trip does not grow when more is sent.
#pragma once

#include "net/socket.h"

namespace kvtarn {

class Pacer {
 public:
  // For a connection that is sending. It makes a system call only now and then.
  void Review(Instant now, const net::Fd& socket);

  static constexpr uint64_t kUnlimited = UINT64_MAX;
  // What Review decides from each reading, in bytes per second.
  uint64_t RateAfter(Instant now, const net::PathState& path);

 private:
  Instant review_at_;
  uint64_t rate_ = kUnlimited;
  // How much it may keep in what seems to be a queue, and the reading when that last changed.
  uint64_t allowed_bytes_ = 0;
  net::PathState mark_;
  Instant marked_at_;
  Duration proven_round_trip_{};  // Of the path with no queue.
};

}  // namespace kvtarn
