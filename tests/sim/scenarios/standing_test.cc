// Nodes that are heard but move no payload, or that only some hear (src/meta/leader/nodes/standing.h).
#include "node/trials/trials.h"
#include "sim/scenarios/pieces_scenario.h"

namespace kvtarn::sim {
namespace {

constexpr Duration kUntilStuck = node::Trials::kRoutineGap + 6s;

class Standing : public PiecesScenario {
 protected:
  // Both ways, between these and all others.
  void LosePayload(const Processes& these, const Processes& others) {
    for (const Process* here : these) {
      for (const Process* there : others) {
        if (std::ranges::count(these, there) > 0) continue;
        world().network.CutPayload(*here, *there);
        world().network.CutPayload(*there, *here);
      }
    }
  }
  Processes Nodes(size_t count) {
    Processes nodes;
    for (size_t i = 0; i < count; ++i) nodes.push_back(&world().nodes[i]);
    return nodes;
  }
  Processes Stuck() {
    Processes nodes;
    for (NodeHost& node : world().nodes) {
      if (node.Stats().payload_stuck() > 0) nodes.push_back(&node);
    }
    return nodes;
  }
  // So many Puts, each half a second. Returns how many took a second or failed.
  int LatePuts(int count) {
    int late = 0;
    for (int i = 0; i < count; ++i, RunFor(500ms)) late += Put(world().NewItem(), 1s) != PutResult::kStored;
    return late;
  }
};

TEST_F(Standing, APieceThatWasMadeAgainIsReadInPlaceOfTheStuckOne) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost &stuck = HolderOf(item, 0), &other = HolderOf(item, 1);
  LosePayload({&stuck}, world().Callers());
  ASSERT_TRUE(RunUntil([&] { return ReplicasOf(item).size() == 6; }, 1min));
  other.Kill();
  RunFor(3s);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Standing, NodesBehindOneSwitchDoNotVouchForEachOther) {
  Boot({.nodes = 8, .racks = 0});
  LosePayload(Nodes(3), world().Callers());
  RunFor(3 * kUntilStuck);
  EXPECT_FALSE(RunUntil([&] { return Stuck() != Nodes(3); }, kUntilStuck));
  world().Heal();
  EXPECT_TRUE(world().Await(10s, [&] { return Stuck().empty(); }));
}

TEST_F(Standing, AnObjectStaysWhileItsStuckNodeStillSendsIt) {
  Boot({.nodes = 4, .racks = 0, .replicas = 1});
  const Item item = Saved();
  const Process& holder = *HoldersOf(item).front();
  for (const Process* other : world().Callers()) world().network.CutPayload(*other, holder);
  ASSERT_TRUE(RunUntil([&] { return !Stuck().empty(); }));
  for (int i = 0; i < 20; ++i, RunFor(500ms)) EXPECT_EQ(Put(item), PutResult::kExists);
}

TEST_F(Standing, AClientAvoidsNodesThatPassOnlyItsSmallPackets) {
  Boot({.nodes = 6, .racks = 0, .memory_bytes = 1'000'000});
  LosePayload(Nodes(2), {&client()});
  for (int i = 0; i < 20; ++i) Put(world().NewItem(), 10s);
  EXPECT_EQ(LatePuts(30), 0);
}

TEST_F(Standing, AClientLearnsToGoRoundManyNodes) {
  Boot({.metas = 1, .nodes = 60, .racks = 0, .replicas = 1, .memory_bytes = 1'000'000});
  Separate(Nodes(45), {&client()});
  for (int i = 0; i < 200; ++i) Put(world().NewItem(), 10s);
  EXPECT_EQ(LatePuts(30), 0);
}

TEST_F(Standing, NoPutReplacesAnObjectWhoseHolderAnotherServerHears) {
  Boot({.racks = 0, .replicas = 1});
  const Item item = Saved();
  Hold([holder = HoldersOf(item).front(), deaf = &leader()](const Packet& packet) {
    return &packet.from == holder && &packet.to == deaf;
  });
  for (int i = 0; i < 20; ++i, RunFor(100ms)) EXPECT_NE(Put(item, 300ms), PutResult::kStored);
  StopHolding();
  RunFor(2s);
  EXPECT_EQ(Put(item), PutResult::kExists);
}

TEST_F(Standing, WhatIsLeftOfAWantedObjectAwaitsANodeThatWasGivenUp) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost &unheard = HolderOf(item, 0), &dead = HolderOf(item, 1);
  unheard.Pause();
  dead.Kill();
  for (const Time end = world().scheduler.now() + 2 * kUntilGone; world().scheduler.now() < end;
       RunFor(200ms)) {
    EXPECT_NE(Get(item), StopReason::kNone);
    Put(world().NewItem());
  }
  unheard.Resume();
  EXPECT_TRUE(world().Await(5s, [&] { return Get(item) == StopReason::kNone; }));
}

}  // namespace
}  // namespace kvtarn::sim
