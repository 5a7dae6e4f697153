// The frames that wait for an actor, by urgency. Any thread adds to it, and the actor's thread takes.
//
// A server that served a crowd of clients in the order of arrival would answer its peers' heartbeats late,
// and be taken for dead when it was merely busy.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "wire/actor.h"
#include "wire/rights.h"

namespace kvtarn::net {

enum Urgency { kReplication, kWorkUnderWay, kNewLookups, kNewPuts, kMonitoring, kUrgencies };

// One connection, as far as both the actor's thread and its porter's know it.
struct Line {
  Address peer;
  size_t porter = 0;
  Rights rights;  // Fixed before its first frame.
  std::array<std::atomic<size_t>, kUrgencies> waiting_bytes{};
  bool known = false;  // To the actor's thread, which alone uses these two.
  bool hung_up = false;
};

using LinePtr = std::shared_ptr<Line>;

class Inbox {
 public:
  struct Arrival {
    LinePtr line;
    std::string frame;   // Without its length.
    bool ended = false;  // The connection has; there is no frame.
  };

  // `wake` is called, on the adding thread, for the first arrival after each Collect.
  explicit Inbox(std::function<void()> wake) : wake_(std::move(wake)) {}

  void Add(const LinePtr& line, std::string_view frame);
  void AddEnd(const LinePtr& line);
  // Whether the line has had its share of the inbox, and should not be read until the actor has caught up.
  static bool IsFull(const Line& line);

  // Makes what has been added available to Take.
  void Collect();
  bool Has(Urgency urgency) const { return !collected_[urgency].empty(); }
  Arrival Take(Urgency urgency);

 private:
  void Add(Urgency urgency, Arrival arrival);

  const std::function<void()> wake_;
  std::mutex mutex_;
  std::vector<std::pair<Urgency, Arrival>> added_;
  std::vector<std::pair<Urgency, Arrival>> spare_;  // Swapped with it, to keep both buffers.
  std::array<std::deque<Arrival>, kUrgencies> collected_;
};

}  // namespace kvtarn::net
