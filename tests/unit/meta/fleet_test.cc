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

// It has heard a node that was drained, and then stopped and retired.
Fleet WitnessOfRetirement() {
  Fleet fleet{Timing()};
  wire::Heartbeat last = HeartbeatOf(7);
  last.set_draining(true);
  last.set_map_version(1);
  fleet.Hear("node", last);
  fleet.Disconnected("node");
  EXPECT_TRUE(fleet.Retire("node"));
  return fleet;
}

TEST(Fleet, ARetirementOutlivesEveryServerThatWasToldOfIt) {
  for (const bool session_comes_first : {false, true}) {
    Fleet latest = WitnessOfRetirement();
    for (int restarts = 0; restarts < 3; ++restarts) {
      Fleet next{Timing()};
      if (session_comes_first) next.Expect("node");
      Tell(latest, next);
      const Node& node = next[next.Expect("node")];
      EXPECT_TRUE(node.retired);
      EXPECT_TRUE(node.draining);
      latest = std::move(next);
    }
  }
}

TEST(Fleet, ADrainCountsAsFinishedOnlyOnTheWordOfTheNodeOrOfOneThatHeardIt) {
  Fleet fleet{Timing()};
  fleet.Recall("node", "", /*draining=*/true);
  const Node& node = fleet[fleet.Expect("node")];
  EXPECT_TRUE(node.draining);
  EXPECT_FALSE(node.emptied);
  Tell(WitnessOfRetirement(), fleet);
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

TEST(Fleet, NewsOfARetirementDoesNotBindANodeThatHasReturned) {
  const Fleet deaf = WitnessOfRetirement();
  Fleet fleet{Timing()};
  Tell(deaf, fleet);
  const NodeId id = fleet.Hear("node", HeartbeatOf(8))->node;
  fleet.Disconnected("node");
  Tell(deaf, fleet);
  EXPECT_FALSE(fleet[id].retired);
  EXPECT_FALSE(fleet[id].draining);
}

}  // namespace
}  // namespace kvtarn::meta
