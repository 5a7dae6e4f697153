// How far ahead of its link a publish claims keys (docs/runs.md#writers-share-a-prompt).
//
// Keys that one writer has claimed can be written by no other. So each claims only what it will soon send,
// and the writers of one prompt share it out. The rest it announces, for readers. While the link's rate is
// not known, there is no bound.
#pragma once

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "base/time.h"

namespace kvtarn::client {

class ClaimWindow {
 public:
  static constexpr Duration kAhead = 500ms;

  // The rate is zero if it is not known.
  void FitToLink(uint64_t bytes_per_s) {
    bytes_ = bytes_per_s == 0 ? UINT64_MAX : bytes_per_s / (1s / kAhead);
  }

  // Until the next FitToLink. Returns whether that is less.
  bool ShrinkTo(uint64_t bytes) { return std::exchange(bytes_, std::min(bytes_, bytes)) > bytes; }

  // A Put that counted as `before` bytes now counts as `after`. Zero is for one that does not count.
  void Recount(uint64_t before, uint64_t after) {
    KVTARN_INVARIANT(before <= claimed_bytes_);
    claimed_bytes_ += after - before;
    puts_ = puts_ + (after > 0) - (before > 0);
  }

  bool HasRoom() const { return puts_ < kLeastPuts || claimed_bytes_ < bytes_; }
  // More must be claimed now, even if that takes a frame of its own.
  bool IsLow() const { return puts_ < kLeastPuts || claimed_bytes_ < bytes_ / 2; }
  bool IsOverfull() const { return puts_ > kLeastPuts && claimed_bytes_ / 2 > bytes_; }
  // Whether it would be full without a Put that counts as so many bytes.
  bool CanSpare(uint64_t bytes) const {
    return bytes > 0 && puts_ > kLeastPuts && claimed_bytes_ - bytes >= bytes_;
  }
  bool is_bounded() const { return bytes_ != UINT64_MAX; }
  // No key of a run can be read before the last has been stored.
  uint64_t most_run_bytes() const { return bytes_ / kRuns; }

 private:
  static constexpr size_t kLeastPuts = 2;  // So that the link is not idle while the next is claimed.
  static constexpr uint64_t kRuns = 4;

  uint64_t bytes_ = UINT64_MAX;
  uint64_t claimed_bytes_ = 0;
  size_t puts_ = 0;
};

}  // namespace kvtarn::client
