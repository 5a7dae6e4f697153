#include "meta/leader/nodes/fleet.h"

#include <gtest/gtest.h>

namespace kvtarn::meta {
namespace {

wire::Heartbeat HeartbeatOf(uint64_t incarnation) {
  wire::Heartbeat heartbeat;
  heartbeat.set_name("node");
  heartbeat.set_address("node:1");
  heartbeat.set_incarnation(incarnation);
  return heartbeat;
}

TEST(Fleet, ALateHeartbeatFromAnEarlierLifeDoesNotMakeARunningNodeAbsent) {
  constexpr uint64_t kLive = 7, kStale = 9;
  const Timing timing;
  Fleet fleet(timing);
  const NodeId id = fleet.Hear("live", HeartbeatOf(kLive))->node;
  fleet.Hear("stale", HeartbeatOf(kStale));

  const Instant start = Instant() + 1h;
  for (Instant now = start; now < start + 2 * timing.node_absent; now += timing.node_heartbeat) {
    fleet.Tick(now);
    ASSERT_TRUE(fleet[id].present());
    fleet.Hear("live", HeartbeatOf(kLive));
  }
  EXPECT_EQ(fleet[id].incarnation, Incarnation{kLive});
  EXPECT_FALSE(fleet.Hear("stale", HeartbeatOf(kStale)));
}

void Tell(const Fleet& from, Fleet& to) {
  wire::Message news;
  from.ListAwaited(news);
  for (const wire::AwaitedNode& report : news.awaited_nodes()) to.HearOf(report);
}

TEST(Fleet, AServerThatStartsWhileANodeDiesInEachStartWaitsForAsLongAsTheOthersDo) {
  const Timing timing;
  Fleet witness(timing), newcomer(timing);
  wire::Heartbeat last = HeartbeatOf(1);
  last.set_map_version(1);
  last.set_back_within_us(ToMicros(2min));
  witness.Hear("node", last);

  Instant now = Instant() + 1h;
  uint64_t life = 1;
  const auto crash_for = [&](Duration time, const std::vector<Fleet*>& servers) {
    for (const Instant end = now + time; now < end; now += timing.node_heartbeat) {
      ++life;
      wire::Message news;
      for (Fleet* server : servers) {
        server->Hear("node", HeartbeatOf(life));
        server->ListAwaited(news);
        server->Tick(now);
      }
      // Each hears the other's word a tick late, and must not be made to wait longer by that.
      for (Fleet* server : servers) {
        for (const wire::AwaitedNode& report : news.awaited_nodes()) server->HearOf(report);
      }
    }
  };
  crash_for(5s, {&witness});
  crash_for(114s, {&witness, &newcomer});
  for (Fleet* server : {&witness, &newcomer})
    EXPECT_TRUE((*server)[server->Expect("node")].standing({Holding::Phase::kListing}).counted);
  crash_for(2s, {&witness, &newcomer});
  for (Fleet* server : {&witness, &newcomer}) EXPECT_TRUE((*server)[server->Expect("node")].fails_to_start());
}

const NodeOrders kDrain = {{"node", {NodeOrder::Kind::kDrain, 5}}};
const NodeOrders kRetirement = {{"node", {NodeOrder::Kind::kRetire, 5}}};

// It has heard a node that was drained, and then stopped.
Fleet WitnessOfDrain() {
  Fleet fleet{Timing()};
  wire::Heartbeat last = HeartbeatOf(7);
  last.set_draining(true);
  last.set_map_version(1);
  fleet.Hear("node", last);
  fleet.Disconnected("node");
  return fleet;
}

TEST(Fleet, ARetirementOutlivesEveryServerThatHeardTheNode) {
  for (const bool session_comes_first : {false, true}) {
    Fleet latest = WitnessOfDrain();
    for (int restarts = 0; restarts < 3; ++restarts) {
      Fleet next{Timing()};
      if (session_comes_first) next.Expect("node");
      next.Follow(kRetirement, 5);
      Tell(latest, next);
      const Node& node = next[next.Expect("node")];
      EXPECT_TRUE(node.retired);
      EXPECT_TRUE(node.emptied);
      latest = std::move(next);
    }
  }
}

TEST(Fleet, ADrainCountsAsFinishedOnlyOnTheWordOfTheNodeOrOfOneThatHeardIt) {
  Fleet fleet{Timing()};
  fleet.Follow(kDrain, 5);
  const Node& node = fleet[fleet.Expect("node")];
  EXPECT_TRUE(node.draining);
  EXPECT_FALSE(node.emptied);
  Tell(WitnessOfDrain(), fleet);
  EXPECT_TRUE(node.emptied);

  wire::Heartbeat heartbeat = HeartbeatOf(8);
  heartbeat.set_draining(true);
  fleet.Hear("node", heartbeat);
  EXPECT_FALSE(node.emptied) << "a node without a map has yet to read its drives";
  heartbeat.set_map_version(1);
  heartbeat.add_unattached_shards(0);
  fleet.Hear("node", heartbeat);
  EXPECT_FALSE(node.emptied);
  heartbeat.clear_unattached_shards();
  fleet.Hear("node", heartbeat);
  EXPECT_TRUE(node.keeps_nothing());

  heartbeat.mutable_stats()->set_ssd_failed(1);
  fleet.Hear("node", heartbeat);
  EXPECT_TRUE(node.emptied);
  EXPECT_FALSE(node.keeps_nothing());
}

TEST(Fleet, ARetirementEndsOnlyWithAHeartbeatThatWasSentAfterIt) {
  for (const bool sent_after : {false, true}) {
    Fleet fleet{Timing()};
    fleet.Follow(kRetirement, 5);
    wire::Heartbeat heartbeat = HeartbeatOf(8);
    heartbeat.set_map_version(sent_after ? 5 : 4);
    const NodeId id = fleet.Hear("node", heartbeat)->node;
    EXPECT_FALSE(fleet[id].retired);
    fleet.Disconnected("node");
    fleet.Follow(kRetirement, 6);
    EXPECT_EQ(fleet[id].retired, !sent_after);
    EXPECT_EQ(fleet.lapsed_orders().contains("node"), sent_after);
  }
}

TEST(Fleet, OfTooManyDrainsOfForgottenNodesTheOldestEnd) {
  Fleet fleet{Timing()};
  NodeOrders orders;
  for (uint64_t version = 1; version <= 257; ++version)
    orders["node-" + std::to_string(1000 - version)] = {NodeOrder::Kind::kDrain, version};
  fleet.Follow(orders, 257);
  for (Instant now = Instant() + 1h; now < Instant() + 61min; now += Timing().node_heartbeat)
    fleet.Tick(now, 0s);
  EXPECT_EQ(fleet.lapsed_orders().size(), 1u);
  EXPECT_TRUE(fleet.lapsed_orders().contains("node-999"));
}

}  // namespace
}  // namespace kvtarn::meta
