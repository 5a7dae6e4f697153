// Which of a client's calls of one kind may begin now.
//
// A key that is open costs requests for as long as it is: its lease or claim is renewed, and what is not
// answered is repeated. If a whole backlog were open, that would leave no time for the work, and the backlog
// would stay. So calls begin only while little is open, and the others wait here whole, at no cost.
//
// The oldest goes first while it is patient. After that the newest does, since it has the most time left.
// Calls of very different lengths have lanes of their own, so a short one never waits for a long one.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <optional>

#include "base/time.h"

namespace kvtarn::client {

class CallLine {
  struct Entry;
  using Entries = std::list<Entry>;
  using Halvings = std::multimap<Instant, Entries::iterator>;

  struct Lane {
    Entries waiting;  // The oldest first.
    Entries open;
    size_t load = 0;  // What those count for.
  };

  struct Entry {
    size_t counted() const { return load >> halvings; }

    Lane* lane;
    size_t load;
    Instant patient_until;
    std::function<void()> wake;
    std::optional<Instant> began_at = {};
    int halvings = 0;
    std::optional<Halvings::iterator> next_halving = {};
  };

 public:
  using Place = Entries::iterator;

  // A call begins while the open ones of its lane count for less than `most_load`. With a `half_life`, one
  // that has been open for so long counts half, and half again whenever its age has doubled. That is for
  // calls which ask ever less often, so that those which wait for a slow link or server hold up few others.
  explicit CallLine(size_t most_load, std::optional<Duration> half_life = {})
      : most_load_(most_load), half_life_(half_life) {}

  // If the call cannot begin at once, the Poll that lets it calls `wake`.
  Place Join(Instant now, size_t load, Instant patient_until, std::function<void()> wake);
  static bool MayBegin(Place place) { return place->began_at.has_value(); }
  // For one that has begun.
  static void SetLoad(Place place, size_t load);
  void Leave(Place place);
  Instant Poll(Instant now);

 private:
  void Begin(Instant now, Place place);
  void PlanHalving(Place place);

  const size_t most_load_;
  const std::optional<Duration> half_life_;
  std::array<Lane, 3> lanes_;
  Halvings halvings_;
};

}  // namespace kvtarn::client
