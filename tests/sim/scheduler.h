// True time, and the one queue of events that makes a run. No simulated process can read this clock.
#pragma once

#include <absl/strings/str_cat.h>

#include <functional>
#include <queue>
#include <string>
#include <vector>

#include "base/random.h"

namespace kvtarn::sim {

// Since the run began.
using Time = Duration;

class Scheduler {
 public:
  Scheduler(uint64_t seed, bool tracing) : random_(seed), tracing_(tracing) {}

  Time now() const { return now_; }
  void After(Duration delay, std::function<void()> event);
  // Runs events until `done` holds, and returns true; or until `limit` has passed or the run has failed.
  bool RunUntil(Duration limit, const std::function<bool()>& done);
  void RunFor(Duration duration) { RunUntil(duration, nullptr); }
  uint64_t events() const { return events_; }

  Random& random() { return random_; }
  bool Chance(double probability) { return probability > 0 && random_.Chance(probability); }
  // Both ends are included.
  uint64_t Between(uint64_t low, uint64_t high) { return low + random_.Below(high - low + 1); }
  Duration Between(Duration low, Duration high) {
    return low + Duration(random_.Below((high - low).count()));
  }
  // As likely to fall in one order of magnitude as in the next.
  Duration Spread(Duration low, Duration high);
  template <typename Items>
  auto& Pick(Items& items) {
    return items[random_.Below(items.size())];
  }

  // Ends the run. `check` names what was violated, in one word. Only the first failure is kept.
  template <typename... Words>
  void Fail(const char* check, const Words&... words) {
    if (excuses && excuses(check)) return;
    if (failure_.empty()) failure_ = absl::StrCat(check, ": ", words...);
    Trace("FAILED ", failure_);
    StopTracing();
  }
  const std::string& failure() const { return failure_; }
  // If set, says which checks do not apply to this run.
  std::function<bool(std::string_view check)> excuses;

  bool tracing() const { return tracing_; }
  void StopTracing() { tracing_ = false; }
  template <typename... Words>
  void Trace(const Words&... words) const {
    if (tracing_) Print(absl::StrCat(words...));
  }

  // Two runs have the same digest only if they did the same things at the same times.
  void Digest(uint64_t value) { digest_ = (digest_ ^ value) * 0x9e3779b97f4a7c15 + (digest_ >> 29); }
  uint64_t digest() const { return digest_; }

 private:
  struct Due {
    Time time;
    uint64_t order;
    uint32_t slot;
    bool operator<(const Due& other) const {
      return std::tie(other.time, other.order) < std::tie(time, order);
    }
  };

  void Print(const std::string& line) const;

  Random random_;
  bool tracing_;
  Time now_{};
  std::priority_queue<Due> queue_;
  std::vector<std::function<void()>> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t scheduled_ = 0;
  uint64_t events_ = 0;
  uint64_t digest_ = 0;
  std::string failure_;
};

}  // namespace kvtarn::sim
