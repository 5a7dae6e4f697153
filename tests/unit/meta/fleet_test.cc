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

}  // namespace
}  // namespace kvtarn::meta
