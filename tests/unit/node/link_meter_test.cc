#include "node/link_meter.h"

#include <gtest/gtest.h>

#include <deque>

namespace kvtarn::node {
namespace {

constexpr uint64_t kMB = 1'000'000;
constexpr uint64_t kLinkBytesPerSecond = 100 * kMB;

class LinkMeterTest : public testing::Test {
 protected:
  struct Peer {
    explicit Peer(LinkMeter& meter) : gauge(meter, [this] { return traffic; }) {}

    uint64_t bytes_per_s = 0;
    net::Traffic traffic;
    LinkMeter::Gauge gauge;
  };

  LinkMeterTest() { meter_.Sample(now_, 0); }

  void Begin(int count, uint64_t bytes_per_s) {
    for (int i = 0; i < count; ++i) {
      peers_.emplace_back(meter_).bytes_per_s = bytes_per_s;
      peers_.back().gauge.Begin(now_);
    }
  }

  LinkMeter::Reading Pass(Duration duration) {
    LinkMeter::Reading reading;
    for (const Instant end = now_ + duration; now_ < end;) {
      for (Peer& peer : peers_) peer.traffic.bytes += peer.bytes_per_s / 20;
      reading = meter_.Sample(now_ += 50ms, kLinkBytesPerSecond);
    }
    return reading;
  }

  Instant now_ = Instant() + 1h;
  LinkMeter meter_;
  std::deque<Peer> peers_;
};

TEST_F(LinkMeterTest, ACrowdIsToldItsShareAndHowLongItHasLasted) {
  Begin(50, 2 * kMB);
  const wire::Crowding crowding = Pass(1s).crowding;
  EXPECT_NEAR(crowding.stream_bytes_per_s(), 2 * kMB, 1000);
  EXPECT_EQ(FromMicros(crowding.lasted_us()), 950ms);
}

TEST_F(LinkMeterTest, BytesThatTheKernelStillHoldsAreACrowdUntilTheyHaveGone) {
  Begin(50, 2 * kMB);
  for (Peer& peer : peers_) {
    peer.traffic.pending = true;
    peer.gauge.End(now_);
  }
  EXPECT_GT(Pass(1s).crowding.stream_bytes_per_s(), 0);
  for (Peer& peer : peers_) {
    peer.traffic.pending = false;
    peer.bytes_per_s = 0;
  }
  EXPECT_EQ(Pass(50ms).crowding.stream_bytes_per_s(), 0);
  EXPECT_FALSE(Pass(50ms).active);
}

TEST_F(LinkMeterTest, StalledPeersAreNoPartOfACrowd) {
  Begin(500, 0);
  Begin(4, 25 * kMB);
  EXPECT_NEAR(Pass(2s).crowding.stream_bytes_per_s(), 25 * kMB, 1000);
}

TEST_F(LinkMeterTest, SlowPeersThatLeaveTheLinkIdleAreNoCrowd) {
  Begin(500, 20'000);
  EXPECT_EQ(Pass(2s).crowding.stream_bytes_per_s(), 0);
}

TEST_F(LinkMeterTest, TheSpeedIsThatOfTheTransfersHoweverFarApart) {
  EXPECT_EQ(Pass(1s).bytes_per_s, 0);
  Begin(1, 0);
  peers_[0].traffic.bytes = 8 * kMB;
  peers_[0].gauge.End(now_ + 4ms);
  peers_.clear();  // It hangs up before the next sample.
  EXPECT_NEAR(Pass(1s).bytes_per_s, 2000 * kMB, 1000);

  Begin(1, 60 * kMB);
  EXPECT_NEAR(Pass(500ms).bytes_per_s, 2000 * kMB, 1000) << "one slow writer";
  EXPECT_NEAR(Pass(5s).bytes_per_s, 60 * kMB, 1000) << "a slow link";
}

}  // namespace
}  // namespace kvtarn::node
