// Nodes that are heard, but cannot move payload (src/node/trials/trials.h).
#include "node/trials/trials.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

constexpr Duration kUntilStuck = node::Trials::kRoutineGap + 6s;

class Trial : public Scenario {
 protected:
  using Names = std::set<std::string>;

  Names Stuck() {
    Names names;
    for (const NodeHost& node : world().nodes) {
      if (node.Stats().payload_stuck() > 0) names.insert(node.name());
    }
    return names;
  }
};

TEST_F(Trial, ANodeWhosePayloadHangsIsStuckAloneAndOnlyItMayRestart) {
  Boot({.nodes = 3, .racks = 0});
  NodeHost &bad = world().nodes[0], &other = world().nodes[1];
  RunFor(kUntilStuck);
  ASSERT_TRUE(Reached("trial_passed"));
  ASSERT_TRUE(world().MayRestart({other.name()}));

  bad.step_pause = 1min;
  EXPECT_FALSE(RunUntil([&] { return Stuck().size() > Stuck().count(bad.name()); }, 2 * kUntilStuck));
  EXPECT_EQ(Stuck(), Names{bad.name()});
  EXPECT_FALSE(world().MayRestart({other.name()}));
  EXPECT_TRUE(world().MayRestart({bad.name()}));

  bad.step_pause = 0s;
  EXPECT_TRUE(world().Await(3s, [&] { return world().MayRestart({other.name()}); }));
}

TEST_F(Trial, NodesOfOneRackDoNotVouchForEachOther) {
  Boot({.nodes = 9, .racks = 3});
  Processes inside, outside;
  Names rack;
  for (NodeHost& node : world().nodes) {
    const bool is_inside = world().ledger.RackOf(node) == world().ledger.RackOf(world().nodes[0]);
    (is_inside ? inside : outside).push_back(&node);
    if (is_inside) rack.insert(node.name());
  }
  Separate(inside, outside);
  RunFor(kUntilStuck);
  EXPECT_EQ(Stuck(), rack);
}

TEST_F(Trial, TheOnlyNodeExaminesItself) {
  Boot({.nodes = 1, .racks = 0, .replicas = 1});
  RunFor(kUntilStuck);
  EXPECT_TRUE(Reached("trial_passed"));
  EXPECT_FALSE(Reached("trial_failed"));
}

}  // namespace
}  // namespace kvtarn::sim
