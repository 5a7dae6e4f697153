// Whether to begin a transfer at nodes that say they are crowded. The client's Backlog guards against its own
// calls; this guards against everybody else's.
//
// All of a call's nodes are weighed at once, before any byte moves. Were each node to refuse for itself, most
// restores would be served by some nodes and fail at another.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "client/backlog.h"
#include "wire/common.pb.h"

namespace kvtarn::client {

class CrowdedWork {
 public:
  explicit CrowdedWork(Duration time_left) : time_left_(time_left) {}

  // Adds `bytes` that will move in pieces of at most `stream_bytes`, each on one stream.
  void Add(const wire::Crowding& crowding, uint64_t bytes, uint64_t stream_bytes) {
    // A young crowd is a burst, which will have gone long before the deadline.
    if (crowding.stream_bytes_per_s() == 0 || FromMicros(crowding.lasted_us()) < time_left_ / 10) return;
    const auto pace = static_cast<double>(crowding.stream_bytes_per_s());
    total_s_ += static_cast<double>(bytes) / pace;
    longest_s_ = std::max(longest_s_, static_cast<double>(std::min(bytes, stream_bytes)) / pace);
  }

  bool crowded() const { return total_s_ > 0; }

  bool Fits(size_t streams) const {
    return !crowded() || std::max(total_s_ / static_cast<double>(streams), longest_s_) <
                             ToSeconds(time_left_) / kSafetyFactor;
  }

 private:
  Duration time_left_;
  double total_s_ = 0;
  double longest_s_ = 0;
};

}  // namespace kvtarn::client
