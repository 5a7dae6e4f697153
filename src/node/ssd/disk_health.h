// Judges a disk by how its operations end, and by how long they take.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/status/status.h>

#include <array>

#include "base/timing.h"
#include "node/ssd/awake_clock.h"

namespace kvtarn::node {

class DiskHealth {
 public:
  enum class Kind { kRead, kWrite, kErase };
  enum class Operation : uint64_t {};

  explicit DiskHealth(const Timing& timing) : timing_(timing) {}

  Operation Begin();
  // For the only operation that there is, which is long but getting on. Its wait begins afresh.
  void Advanced() {
    if (!began_.empty()) began_.begin()->second = awake_;
  }
  void End(Operation operation, Kind kind, const absl::Status& status);
  // For one whose outcome is not to be held against the disk, nor in its favour.
  void Forget(Operation operation) { began_.erase(operation); }
  // Call at least once in each Timing::resend, unless it is idle.
  void Tick(Instant now);
  // Whether it is timing nothing.
  bool idle() const { return began_.empty() && awake_ >= std::max({wary_until_, rest_until_, full_until_}); }

  // False while the disk lags, and for a moment after an error.
  bool takes_writes() const {
    return failure_.ok() && write_failure_.ok() && !lagging_ && awake_ >= rest_until_;
  }
  // Whether that is the fault of the device, and not for want of room on it.
  bool ailing() const { return !takes_writes() && (lagging_ || !full_ || !write_failure_.ok()); }
  // Whether it has lately been short of room, and has taken no write since.
  bool full() const { return awake_ < full_until_; }
  // Whether it counts as full only because nothing has been written for a while. Asking counts as a check.
  bool TakeCheckOfRoom();
  void NoteRoom() {
    if (awake_ >= rest_until_) full_until_ = {};
  }
  // How long the oldest operation has been going.
  Duration longest_wait() const {
    return began_.empty() ? Duration::zero() : awake_ - began_.begin()->second;
  }
  // Once not OK, for good.
  const absl::Status& failure() const { return failure_; }
  // Likewise for a disk that may still be read.
  const absl::Status& write_failure() const { return write_failure_; }

 private:
  Timing timing_;
  AwakeClock clock_{timing_};
  Duration awake_{};
  absl::btree_map<Operation, Duration> began_;
  uint64_t operations_ = 0;
  Duration oldest_since_{};  // When the operation before the oldest ended.

  bool lagging_ = false;
  Duration wary_until_{};
  Duration rest_until_{};
  Duration full_until_{};
  Duration room_tried_at_{};
  bool full_ = false;            // Why it last rested.
  std::array<int, 3> errors_{};  // In a row, for each kind.
  absl::Status failure_;
  absl::Status write_failure_;
};

void LogSsdFailure(const std::string& folder, const absl::Status& why);

}  // namespace kvtarn::node
