#include "peer/sockets/pacer.h"

#include <gtest/gtest.h>

namespace kvtarn {
namespace {

class PacerTest : public testing::Test {
 protected:
  // Sends for one such round trip, as fast as it may. Returns the next rate.
  uint64_t Send(Duration round_trip) {
    path_.round_trip = round_trip;
    path_.acknowledged_bytes +=
        static_cast<uint64_t>(static_cast<double>(std::min(rate_, offered_)) * ToSeconds(round_trip));
    return rate_ = pacer_.RateAfter(now_ += round_trip, path_);
  }

  uint64_t SendSteadily() {
    for (int i = 0; i < 12; ++i) Send(220ms);
    return rate_;
  }

  Pacer pacer_;
  net::PathState path_{.quickest_round_trip = 1ms};
  uint64_t rate_ = 0;
  uint64_t offered_ = 100'000'000;
  Instant now_;
};

TEST_F(PacerTest, AShortQueueSetsNoLimit) { EXPECT_EQ(Send(90ms), Pacer::kUnlimited); }

TEST_F(PacerTest, ALongerPathGetsItsRateBack) {
  EXPECT_LT(Send(220ms), 150'000);
  EXPECT_EQ(SendSteadily(), Pacer::kUnlimited);
}

TEST_F(PacerTest, ATrickleProvesNothing) {
  offered_ = 10'000;
  for (int i = 0; i < 20; ++i) EXPECT_LT(SendSteadily(), 150'000);
}

TEST_F(PacerTest, AQueueOnALongerPathSlowsItAgain) {
  SendSteadily();
  EXPECT_LT(Send(620ms), 60'000);
}

TEST_F(PacerTest, AFullQueueIsSteadyButLosesPackets) {
  for (int i = 0; i < 20; ++i) {
    ++path_.repeated_packets;
    EXPECT_LT(Send(220ms), 150'000);
  }
}

TEST_F(PacerTest, AQueueThatGrowsGetsNoMore) {
  for (Duration round_trip = 220ms; round_trip < 2s; round_trip += 30ms) EXPECT_LT(Send(round_trip), 150'000);
}

}  // namespace
}  // namespace kvtarn
