// Which of a client's Lookup calls may ask now.
//
// A call is of use only once all its keys are answered. If more calls asked together than can be answered in
// time, they would share the servers evenly, and all would time out. So only a few thousand keys are asked
// for at once, and the other calls wait here whole. While the line is short the oldest goes first. Once that
// has waited for `patience` the newest does, since it has the most time left. A call whose turn has come
// keeps it until there is room, or smaller ones would always take that first.
#pragma once

#include <functional>
#include <list>
#include <optional>

#include "base/time.h"

namespace kvtarn::client {

class LookupLine {
  struct Entry {
    size_t keys;
    Instant since;                         // It has waited, or asked.
    std::function<void(Instant now)> ask;  // Null once it has been called.
  };

 public:
  // About 10 ms of a server's work. A larger call asks alone.
  static constexpr size_t kMostKeysAsked = 8192;
  using Place = std::list<Entry>::iterator;

  // A call that has asked for `patience` is waiting for a server that is away, and holds up no other.
  explicit LookupLine(Duration patience) : patience_(patience) {}

  // A later Poll calls `ask`, unless the call leaves first.
  Place Join(Instant now, size_t keys, std::function<void(Instant now)> ask);
  void Leave(Place place);
  Instant Poll(Instant now);

 private:
  Duration patience_;
  std::list<Entry> waiting_;   // Each list has its oldest first.
  std::optional<Place> next_;  // The one of those whose turn has come.
  std::list<Entry> asking_;
  std::list<Entry> overdue_;  // Their `since` is kNever.
  size_t keys_asked_ = 0;     // By `asking_`.
};

}  // namespace kvtarn::client
