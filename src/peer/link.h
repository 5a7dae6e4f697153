// A process's use of its server's link: the queues in which its transfers take turns, the operator's cap, and
// the way for a coroutine to keep to both.
#pragma once

#include <atomic>

#include "net/signal.h"
#include "net/stream.h"
#include "peer/link_file.h"
#include "peer/posting_thread.h"

namespace kvtarn {

// Holds one direction of a link to a rate. Thread-safe.
class Throttle {
 public:
  // Zero means no limit.
  explicit Throttle(uint64_t bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  uint64_t bytes_per_s() const { return bytes_per_s_; }
  // Books the link for `bytes`, behind all earlier bookings, and returns how long the caller must wait.
  Duration Book(Instant now, uint64_t bytes);

 private:
  const uint64_t bytes_per_s_;
  std::atomic<Instant> booked_until_{};
};

// It must outlive the workers, whose coroutines hold places in its queues.
class Link {
 public:
  // The way that one transfer's bytes go.
  struct Path {
    LinkQueue& queue;
    Throttle* cap;  // Null if there is none.
  };

  // A node whose operator has capped its rate treats that much as a link of its own. Zero is no cap.
  explicit Link(uint64_t cap_bytes_per_s = 0);

  LinkQueues& queues() { return queues_; }
  // For a new connection. Returns whether its peer is on this host.
  bool NoteConnection(const net::Stream& stream);

  // The cap holds for every peer, wherever it is, but a reader that has named this node as its own.
  Path From(bool same_host);
  Path To(bool same_host, bool own_reader = false);
  // How fast it can send, for others to call it slow by. Zero until that is well measured under the present
  // load. A sender with few readers measures their links and not its own, so what has lately come the other
  // way counts too.
  uint64_t ProvenBytesPerSecond(bool same_host);

 private:
  PostingThread inbound_file_{std::make_unique<LinkFile>(LinkFile::PathFor("in"))};
  PostingThread outbound_file_{std::make_unique<LinkFile>(LinkFile::PathFor("out"))};
  LinkQueues queues_;
  Throttle inbound_cap_;
  Throttle outbound_cap_;
};

// One transfer's turns, and its share of the operator's cap.
class Pace {
 public:
  // Raise `signal` after aborting `stream`, to end a wait at once.
  Pace(Link::Path path, Priority priority, const net::Stream& stream, net::Signal signal,
       LinkQueue::Party party = {});
  ~Pace() { EndTurn(); }

  // When a restore is due, or when background work began.
  void SetPlace(Instant time) { place_time_ = time; }
  // Ends the turn that it has, and waits for another, in which to move up to `bytes`. False if the stream is
  // aborted, or if `until` comes first; it then stays in line until EndTurn.
  net::Task<bool> NextTurn(Instant until, uint64_t bytes);
  // The far end has all the bytes of this turn.
  void EndTurn();
  // The far end has gone, and may have taken none of them.
  void AbandonTurn() { turn_.reset(); }
  bool has_turn() const { return turn_.has_value(); }
  bool has_unused_turn() const { return turn_ && moved_bytes_ == 0; }
  uint64_t StepOf(uint64_t bytes) const { return path_.queue.StepOf(bytes); }

  // The most to move before letting the thread's other connections run.
  uint64_t slice_bytes() const;
  // Counts bytes that are about to be sent, or have just been received. Returns how long the cap says to
  // wait.
  Duration Book(uint64_t bytes);

 private:
  const Link::Path path_;
  const net::Stream& stream_;
  net::Signal signal_;
  LinkQueue::Place place_;
  Instant place_time_{};
  std::optional<LinkQueue::Turn> turn_;
  // Of this turn.
  uint64_t booked_bytes_ = 0;
  uint64_t moved_bytes_ = 0;
};

}  // namespace kvtarn
