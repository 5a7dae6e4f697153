// What a caller adds to the load of servers that are slow to answer it.
#include "peer/routes.h"

#include <gtest/gtest.h>

#include "peer/leaders.h"

namespace kvtarn {
namespace {

constexpr Timing kTiming{};

// A node's heartbeats to "a", which is silent on every way, and to "b", which answers and hears "a".
class RoutesTest : public testing::Test {
 protected:
  // Returns when each detour was tried, from the start of this period.
  std::vector<Duration> Pass(Duration period) {
    std::vector<Duration> tries;
    for (const Instant start = now_; now_ < start + period; now_ += kTiming.node_heartbeat) {
      for (const Address& server : servers_) outbox_.To(server).mutable_heartbeat();
      routes_.Poll(now_, servers_, outbox_);
      for (const auto& [peer, batch] : outbox_.Take()) {
        if (peer != "b" || !batch->ping()) continue;
        ++pings_;
        Pong("b");
      }
      routes_.Poll(now_, servers_, outbox_);
      for (const auto& [peer, batch] : outbox_.Take()) {
        if (peer == Via("b", "a")) tries.push_back(now_ - start);
      }
    }
    return tries;
  }

  void Pong(const Address& from) {
    wire::Message message;
    message.mutable_pong()->add_hears(from == "b" ? "a" : "b");
    message.mutable_pong()->set_crowded(crowded_);
    message.mutable_pong()->set_congested(congested_);
    routes_.Receive(from, message);
  }

  const std::vector<Address> servers_{"a", "b"};
  Instant now_ = Instant{} + 1h;
  bool crowded_ = true;
  bool congested_ = false;
  int pings_ = 0;  // Of "b".
  Random random_{1};
  Routes routes_{kTiming, random_};
  Outbox outbox_;
};

TEST_F(RoutesTest, DetoursThatFailAreTriedEverLessOften) {
  const std::vector<Duration> tries = Pass(1min);
  ASSERT_GE(tries.size(), 15);
  EXPECT_LE(tries.size(), 25);
  EXPECT_EQ(tries[0], 500ms);
  EXPECT_EQ(tries[1], 750ms);
}

TEST_F(RoutesTest, OneThatWorksEndsThat) {
  Pass(1min);
  Pong(Via("b", "a"));
  EXPECT_TRUE(routes_.TakeNewDetour());
  Pong("a");
  EXPECT_EQ(Pass(1s).at(0), 500ms);
}

TEST_F(RoutesTest, WhileAServerIsCongestedPingsAreFewAndTheFirstTryWaitsLonger) {
  crowded_ = false;
  Pass(2s);
  const int usual_pings = std::exchange(pings_, 0);
  congested_ = true;
  Pong("a");
  EXPECT_TRUE(Pass(2s).empty());
  EXPECT_LE(pings_, usual_pings / 3);
  const std::vector<Duration> tries = Pass(1min);
  EXPECT_EQ(tries.at(0), 0s);
  EXPECT_LE(tries.size(), 25);
  congested_ = false;
  Pass(6s);
  Pong("a");
  EXPECT_EQ(Pass(2s).at(0), 500ms);
}

TEST_F(RoutesTest, ACallerOfServersThatHaveFewDoesNotRest) {
  crowded_ = false;
  EXPECT_EQ(Pass(1min).size(), 238);
  Pong("a");
  EXPECT_EQ(Pass(2s).at(0), 500ms);
}

TEST(LeadersTest, ALastingDoubtIsRaisedEverLessOften) {
  Random random(1);
  Leaders leaders({"a", "b"}, kTiming, random);
  Instant now = Instant{} + 1h;
  const auto asks_in = [&](Duration period) {
    size_t asks = 0;
    for (const Instant end = now + period; now < end; now += 10ms) {
      Outbox outbox;
      leaders.Doubt("a");
      leaders.Poll(now, outbox);
      asks += outbox.batches().size();
    }
    return asks;
  };
  EXPECT_GE(asks_in(1s), 12);
  asks_in(4s);
  EXPECT_LE(asks_in(10s), 30);
  now += 1s;
  EXPECT_GE(asks_in(1s), 9);
}

}  // namespace
}  // namespace kvtarn
