// A process's use of its server's link: the queues in which its transfers take turns, the operator's cap, and
// the way for a coroutine to keep to both.
#pragma once

#include <atomic>

#include "net/signal.h"
#include "net/stream.h"
#include "peer/link_file.h"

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

 private:
  LinkFile inbound_file_{LinkFile::PathFor("in")};
  LinkFile outbound_file_{LinkFile::PathFor("out")};
  LinkQueues queues_;
  Throttle inbound_cap_;
  Throttle outbound_cap_;
};

// One transfer's pace. Whoever moves its bytes asks before each slice of them.
//
// A restore's range is one step, so it has one turn. A Put or a repair is of any length, so it needs a new
// turn after each step. It then goes before all that have not begun: those hold no space at a node yet.
class Pace {
 public:
  // Until Begin succeeds, it takes no turns. Raise `signal` after aborting `stream`, to end a wait at once.
  Pace(Link::Path path, Priority priority, const net::Stream& stream, net::Signal signal);
  ~Pace() { End(); }

  // Waits for the first turn. False if `until` comes first, or the stream is aborted.
  net::Task<bool> Begin(Instant due, Instant until);
  // Waits for another, after End.
  net::Task<bool> Resume();
  bool begun() const { return turn_.has_value(); }
  // The far end has all the bytes.
  void End();

  // The most to move before asking again, and before letting the thread's other connections run.
  uint64_t slice_bytes() const;
  // Whether Await has anything to wait for.
  bool capped() const { return path_.cap != nullptr; }
  bool MustWait() const { return capped() || StepSpent(); }
  // Before moving, or after receiving, `bytes`. False if the stream has been aborted.
  net::Task<bool> Await(uint64_t bytes);
  void Moved(uint64_t bytes) { moved_bytes_ += bytes; }

 private:
  bool StepSpent() const {
    return turn_ && priority_ == Priority::kBackground && moved_bytes_ >= step_bytes_;
  }

  const Link::Path path_;
  const Priority priority_;
  const net::Stream& stream_;
  net::Signal signal_;
  LinkQueue::Place place_;
  std::optional<LinkQueue::Turn> turn_;
  uint64_t step_bytes_ = 0;
  uint64_t moved_bytes_ = 0;  // In this turn.
};

}  // namespace kvtarn
