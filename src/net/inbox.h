// The frames that wait for an actor, by urgency. Any thread adds to it, and the actor's thread takes.
//
// A server that served a crowd of clients in the order of arrival would answer its peers' heartbeats late,
// and be taken for dead when it was merely busy. And one that served every request would, once it was behind,
// spend its time on those that had been given up or sent again, and never catch up.
//
// Within each urgency the tokens take turns, and a narrow token's long frame takes many (R17).
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "net/fair_queue.h"
#include "net/urgency.h"
#include "wire/actor.h"
#include "wire/rights.h"

namespace kvtarn::net {

class Buffered;

// One connection, as far as both the actor's thread and its I/O thread's know it.
struct Line {
  std::array<std::atomic<uint32_t>, kUrgencies> waiting_bytes{};
  // The rest has cache lines of its own, which do not travel between the threads with every frame.
  alignas(64) Address peer;
  uint64_t id = 0;  // Never used again.
  size_t io_thread = 0;
  bool known = false;  // To the actor's thread, which alone uses these three.
  bool hung_up = false;
  bool ended = false;
  Rights rights;                       // These five are fixed before its first frame.
  uint64_t token = 0;                  // The rights' token_id.
  uint64_t host = 0;                   // For Message.sender_host.
  bool from_server = false;            // Another metadata server has opened it.
  std::shared_ptr<Buffered> buffered;  // Null unless the peer called with a narrow token.
  std::vector<Address> pinned;         // If it was dialled by a name: for Actor::Dialled.
};

using LinePtr = std::shared_ptr<Line>;

class Inbox {
 public:
  struct Arrival {
    LinePtr line;
    std::string_view frame;  // Without its length.
    bool ended = false;      // The connection has; there is no frame.
    Instant collected_at{};
    std::shared_ptr<const std::string> storage;  // Of all the frames that were collected together.
    std::optional<std::string> envelope = {};    // Once a portion has been taken off the frame.
  };

  // `wake` is called, on the adding thread, for the first arrival after each Collect that cannot wait.
  explicit Inbox(std::function<void()> wake) : wake_(std::move(wake)) {}

  void Add(const LinePtr& line, std::string_view frame);
  // Only once it no longer Holds the line.
  void AddEnd(const LinePtr& line);
  // Whether any of the line's frames has yet to be taken.
  static bool Holds(const Line& line);
  // Whether the line has had its share of the inbox, and should not be read until the actor has caught up.
  static bool IsFull(const Line& line);

  // Makes what has been added available to Take. Drops new requests that have waited in a queue that does not
  // drain. Returns how many frames have lost requests, here or in Take, since the last call.
  // If `heartbeats_wait`, those that come before the next call wake nobody.
  size_t Collect(Instant now, bool heartbeats_wait = false);
  bool Has(Urgency urgency) const { return !collected_[urgency].empty(); }
  Duration LongestWait(Instant now, Urgency urgency) const {
    return Has(urgency) ? now - collected_[urgency].oldest() : Duration{};
  }
  // How long the oldest frame from a node has waited.
  Duration WaitOfNodes(Instant now) const {
    return std::max(LongestWait(now, kHeartbeats), LongestWait(now, kNodesWork));
  }
  // A node's frame that has waited for too long comes without requests that the node will repeat. Its
  // heartbeat and its answers stay. A narrow token's comes in portions (portions.h).
  Arrival Take(Urgency urgency);

 private:
  struct Added {
    LinePtr line;
    Urgency urgency;
    bool ended;
    size_t size_bytes;
  };

  // A frame that was served as under way, ahead of new lookups that had come before it.
  struct Passing {
    LinePtr line;
    size_t size_bytes;
    Instant collected_at;
  };

  void Add(Added added, std::string_view frame);
  void NotePassing(const Arrival& arrival);
  void EndPassings();
  size_t Shed(Instant now, Urgency urgency);
  Arrival TakePortion(Urgency urgency, uint64_t token);
  Arrival Pop(Urgency urgency, uint64_t token);

  const std::function<void()> wake_;
  std::mutex mutex_;
  bool woken_ = false;
  bool heartbeats_wait_ = false;
  // Frames lie end to end, since malloc is slow with what one thread allocates and another frees.
  std::vector<Added> added_;
  std::string added_frames_;
  // Swapped with those, to keep all the buffers.
  std::vector<Added> spare_;
  std::string spare_frames_;
  std::array<FairQueue<Arrival>, kUrgencies> collected_;
  std::deque<Passing> passings_;
  std::array<Instant, kUrgencies> short_at_{};  // When each queue was last short.
  Instant now_{};                               // Of the last Collect.
  std::array<bool, kUrgencies> taken_{};        // Whether a frame has been since then.
  size_t trimmed_ = 0;                          // Nodes' frames that have lost requests since then.
};

}  // namespace kvtarn::net
