// Drains and retirements of nodes are orders in etcd.
#include "meta/control/stored.pb.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Orders : public Scenario {
 protected:
  NodeHost& node() { return world().nodes[0]; }
  bool Drains() { return node().node().Status(node().Now()).draining(); }
  bool HasOrder() { return world().etcd.record().orders.contains(node().name()); }
  bool IsListed() {
    return std::ranges::count(world().TakeSurvey().nodes, node().name(), &wire::NodeStatus::name) > 0;
  }
};

TEST_F(Orders, ARequestThatWasHeldUpDoesNotUndoALaterOrder) {
  Boot({});
  Hold([](const Packet& packet) { return packet.message->has_node_order(); });
  node().Order(wire::NodeOrder::DRAIN, leader().name());
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  StopHolding();
  node().Order(wire::NodeOrder::CANCEL, leader().name());
  RunFor(1s);
  Release();
  RunFor(2s);
  EXPECT_FALSE(Drains());
  EXPECT_TRUE(Reached("order_overtaken"));
}

TEST_F(Orders, ANodeThatWasAwayLearnsThatItsDrainIsCancelled) {
  Boot({});
  node().SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return Drains(); }));
  node().Pause();
  node().SetDraining(false);
  RunFor(1s);
  Restart(Metas());
  node().Resume();
  EXPECT_TRUE(RunUntil([&] { return !Drains(); }));
}

TEST_F(Orders, AServerThatWasPausedLearnsOfARetirement) {
  Boot({});
  MetaHost& paused = backup(0);
  Hold([&](const Packet& packet) { return &packet.from == &node() && &packet.to == &paused; });
  ASSERT_TRUE(RunUntil([&] { return !held_.empty() && held_.back().message->has_heartbeat(); }));
  paused.Pause();
  node().Pause();
  RunFor(2 * kTiming.node_absent);
  node().Order(wire::NodeOrder::RETIRE, leader().name());
  ASSERT_TRUE(RunUntil([&] { return HasOrder(); }));
  paused.Resume();
  RunFor(1s);
  Release();  // The node's last heartbeat comes later still.
  RunFor(2 * kTiming.node_absent);
  EXPECT_FALSE(IsListed());

  node().Resume();
  EXPECT_TRUE(RunUntil([&] { return !HasOrder(); }));
  node().Kill();
  RunFor(2 * kTiming.node_absent);
  EXPECT_TRUE(IsListed()) << "a node that has returned is missed again";
}

TEST_F(Orders, ADrainThatAnEarlierVersionNotedBecomesAnOrderOnce) {
  Boot({});
  RunFor(2s);
  EtcdCluster::Backup contents = world().etcd.BackUp();
  stored::Node noted;
  noted.set_draining(true);
  for (auto& [key, value] : contents.archive) {
    if (key.ends_with("/nodes/" + node().name())) value += noted.SerializeAsString();
  }
  world().etcd.Restore(contents);
  Restart(Metas());
  ASSERT_TRUE(AwaitReady());
  EXPECT_TRUE(Drains());

  node().Order(wire::NodeOrder::CANCEL, leader().name());
  ASSERT_TRUE(RunUntil([&] { return !HasOrder(); }));
  Restart(Metas());
  ASSERT_TRUE(AwaitReady());
  EXPECT_FALSE(Drains());
}

TEST_F(Orders, ADrainOutlastsTheHourForWhichItsNodeIsListed) {
  Boot({});
  node().SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return Drains(); }));
  node().Kill();
  RunFor(55min);
  EXPECT_TRUE(HasOrder());
  RunFor(10min);
  EXPECT_FALSE(IsListed());
  EXPECT_TRUE(HasOrder());
  node().Start();
  EXPECT_TRUE(RunUntil([&] { return Drains(); }));
}

}  // namespace
}  // namespace kvtarn::sim
