// The bytes that a client has begun to move in one direction, and how fast they have lately been going.
//
// Transfers share a link evenly. If every call began at once under overload, each would get a little way and
// miss its deadline, and the link would be full of work that comes to nothing. So new work is held back
// unless the backlog, with it, would clear in good time. At ordinary loads that never binds.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace kvtarn::client {

// Work begins only if it should end this many times sooner than it must: calls that come later take their
// share of the link too, one node may be slower than the rest, and all news of a pace is old.
inline constexpr int kSafetyFactor = 3;

// A call that has been held back for a third of its time is shed: its caller does better without it.
inline bool HeldBackTooLong(Instant now, Instant since, Instant deadline) {
  return 2 * (now - since) > deadline - now;
}

class Backlog {
 public:
  // Taken when a transfer starts.
  struct Mark {
    Instant at;
    uint64_t delivered_bytes = 0;
    int transfers = 0;  // Under way.
  };

  // Whether to begin moving `bytes` for a call with this deadline. The backlog is kept within `longest`.
  bool Admits(Instant now, uint64_t bytes, Instant deadline, Duration longest = Duration::max()) const;

  void Add(uint64_t bytes) { outstanding_bytes_ += bytes; }
  void Remove(uint64_t bytes) { outstanding_bytes_ -= bytes; }

  // Around each transfer.
  Mark Begin(Instant now) { return {now, delivered_bytes_, ++transfers_}; }
  void End() { --transfers_; }
  // A transfer has gone well. One that broke or stalled says nothing about the pace of the others.
  void NoteDelivered(Instant now, const Mark& start, uint64_t bytes);

 private:
  uint64_t outstanding_bytes_ = 0;
  int transfers_ = 0;
  uint64_t delivered_bytes_ = 0;
  double bytes_per_s_ = 0;  // The best of late, over all transfers together. Zero until one has been timed.
  Instant timed_at_{};
};

}  // namespace kvtarn::client
