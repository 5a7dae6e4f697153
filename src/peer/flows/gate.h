// Lets threads without the endpoint's lock touch a flow's memory, until the flow stops.
#pragma once

#include <atomic>
#include <cstdint>

namespace kvtarn::flows {

class Gate {
 public:
  // Whether the memory may be touched until Leave. Whoever is inside must not block or take the lock.
  [[nodiscard]] bool Enter() {
    uint32_t state = state_.load();
    while ((state & kClosed) == 0) {
      if (state_.compare_exchange_weak(state, state + kOneInside)) return true;
    }
    return false;
  }

  void Leave() {
    if (state_.fetch_sub(kOneInside) == kOneInside + kClosed) state_.notify_one();
  }

  // Returns once nobody is inside.
  void Close() {
    for (uint32_t state = state_ |= kClosed; state != kClosed; state = state_.load()) state_.wait(state);
  }

 private:
  static constexpr uint32_t kClosed = 1;
  static constexpr uint32_t kOneInside = 2;

  std::atomic<uint32_t> state_ = 0;
};

}  // namespace kvtarn::flows
