// When a connection counts as lossy.
#include "peer/sockets/loss_watch.h"

#include <gtest/gtest.h>

namespace kvtarn {
namespace {

class LossWatchTest : public testing::Test {
 protected:
  bool IsLossyAfter(uint32_t sent, uint32_t repeated, Duration queue = {}) {
    counts_ = {counts_.sent + sent, counts_.repeated + repeated, queue};
    return watch_.IsLossyAfter(counts_);
  }

  net::PacketCounts counts_;
  LossWatch watch_;
};

TEST_F(LossWatchTest, AConnectionThatLossStarvesIsLossyUntilItHasProvedOtherwise) {
  EXPECT_FALSE(IsLossyAfter(1'000'000, 0));
  EXPECT_FALSE(IsLossyAfter(10, 1));
  EXPECT_TRUE(IsLossyAfter(10, 1));
  EXPECT_TRUE(IsLossyAfter(3000, 300));
  EXPECT_TRUE(IsLossyAfter(500, 0));
  EXPECT_FALSE(IsLossyAfter(3000, 5));
}

TEST_F(LossWatchTest, LossesInAQueueOrAtSpeedChangeNothing) {
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(IsLossyAfter(20, 5, 80ms));
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(IsLossyAfter(5000, 500));
}

}  // namespace
}  // namespace kvtarn
