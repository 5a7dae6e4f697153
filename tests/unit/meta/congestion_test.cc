#include "meta/congestion.h"

#include <gtest/gtest.h>

#include <functional>

namespace kvtarn::meta {
namespace {

constexpr Timing kTiming{};

class CongestionTest : public testing::Test {
 protected:
  // Returns whether it held at any time.
  bool Pass(Duration duration, uint64_t nodes, const std::function<bool(uint64_t node)>& lost) {
    bool held = false;
    for (const Instant end = now_ + duration; now_ < end; now_ += kTiming.node_heartbeat, ++beat_) {
      for (uint64_t node = 0; node < nodes; ++node) {
        if (!lost(node)) congestion_.NoteHeartbeat(now_, node);
      }
      held |= congestion_.Holds(now_);
    }
    return held;
  }
  bool PassQuietly(Duration duration) {
    return Pass(duration, 200, [](uint64_t) { return false; });
  }

  Instant now_ = Instant() + 1h;
  uint64_t beat_ = 0;
  Congestion congestion_{kTiming};
};

TEST_F(CongestionTest, HoldsSoonAfterManyHeartbeatsAreLateAndForAWhileLonger) {
  EXPECT_FALSE(PassQuietly(5s));
  EXPECT_TRUE(Pass(2250ms, 200, [&](uint64_t node) { return (node + beat_) % 10 == 0; }));
  PassQuietly(9s);
  EXPECT_TRUE(PassQuietly(2s));
  EXPECT_FALSE(PassQuietly(1s));
}

TEST_F(CongestionTest, NeitherPausesNorCutsNorAFewLossyNodesBringItAbout) {
  for (const uint64_t silent : {200, 90, 200, 90}) {
    EXPECT_FALSE(PassQuietly(1s));
    EXPECT_FALSE(Pass(2s, 200, [&](uint64_t node) { return node < silent; }));
  }
  EXPECT_FALSE(PassQuietly(1s));
  EXPECT_FALSE(Pass(1min, 200, [&](uint64_t node) { return node < 7 && beat_ % 2 == 0; }));
  EXPECT_FALSE(Pass(1min, 2000, [&](uint64_t node) { return node < 50 && beat_ % 2 == 0; }));
}

}  // namespace
}  // namespace kvtarn::meta
