// Judges a disk by how its operations end, and by how long they take.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/status/status.h>

#include "base/timing.h"

namespace kvtarn::node {

// Time counts only while Tick is being called, so a process that was paused does not blame its disk.
class DiskHealth {
 public:
  enum class Kind { kRead, kWrite };
  enum class Operation : uint64_t {};

  explicit DiskHealth(const Timing& timing) : timing_(timing) {}

  Operation Begin();
  void End(Operation operation, Kind kind, const absl::Status& status);
  // Call at least once in each Timing::resend.
  void Tick(Instant now);

  // False while the disk lags, and for a moment after an error. Then Puts must not wait for it.
  bool takes_writes() const { return failure_.ok() && !lagging_ && awake_ >= rest_until_; }
  // Once not OK, for good.
  const absl::Status& failure() const { return failure_; }

 private:
  Timing timing_;
  Instant last_tick_ = kNever;
  Duration awake_{};
  absl::btree_map<Operation, Duration> began_;
  uint64_t operations_ = 0;

  bool lagging_ = false;
  Duration wary_until_{};
  Duration rest_until_{};
  int read_errors_ = 0;  // In a row.
  int write_errors_ = 0;
  absl::Status failure_;
};

void LogSsdFailure(const absl::Status& why);

}  // namespace kvtarn::node
