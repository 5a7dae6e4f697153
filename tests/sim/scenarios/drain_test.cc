// Nodes that leave a pool, and nodes that join it.
#include "launch/problems.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Drains : public Scenario {
 protected:
  void BootInPieces(uint32_t nodes, uint32_t shards = 1, uint64_t memory_bytes = 200'000) {
    Boot({.nodes = nodes, .racks = 0, .shards = shards, .replicas = 0, .memory_bytes = memory_bytes});
    RunFor(2 * kTiming.node_absent);
  }
  NodeHost& node(size_t index = 0) { return world().nodes[index]; }
  wire::NodeStatus StatusOf(NodeHost& host) { return host.node().Status(host.Now()); }

  std::vector<Item> Save(size_t count) {
    std::vector<Item> items;
    while (items.size() < count) EXPECT_EQ(Put(items.emplace_back(world().NewItem())), PutResult::kStored);
    return items;
  }
  size_t CountReadable(const std::vector<Item>& items) {
    return std::ranges::count_if(items, [&](const Item& item) { return Get(item) == StopReason::kNone; });
  }
  bool Holds(NodeHost& host, const Item& item) { return std::ranges::count(HoldersOf(item), &host) > 0; }
  bool HasProblem(std::string_view words) {
    return std::ranges::any_of(launch::Problems(world().TakeSurvey()), [&](const std::string& problem) {
      return problem.find(words) != problem.npos;
    });
  }
  // Counts the requests to move each replica from now on.
  void CountRequests() {
    world().network.on_sent.push_back([requests = requests_](const Packet& packet) {
      for (const wire::Eviction& each : packet.message->evictions()) {
        if (each.leaving() && !each.asks_use()) ++(*requests)[each.replica()];
      }
    });
  }

  std::shared_ptr<std::map<uint64_t, int>> requests_ = std::make_shared<std::map<uint64_t, int>>();
};

// The objects are only looked up, as when near copies serve them. So no node sees a read.
TEST_F(Drains, WhatIsInUseOutlivesNodesThatLeaveTooSoon) {
  BootInPieces(10, 8);
  const std::vector<Item> items = Save(400);
  std::vector<Item> in_use;
  for (size_t i = 0; i < items.size(); i += 4) in_use.push_back(items[i]);
  ASSERT_TRUE(world().LookUpEach(client(), in_use));
  RunFor(2 * kTiming.lookup_lease);

  const auto held = [&] { return node(0).held().size() + node(1).held().size() + node(2).held().size(); };
  const size_t before = held();
  for (size_t i = 0; i < 3; ++i) {
    node(i).step_pause = 100ms;
    node(i).SetDraining(true);
  }
  ASSERT_TRUE(RunUntil([&] { return held() <= before * 7 / 10; }));
  for (size_t i = 0; i < 3; ++i) node(i).Kill();
  RunFor(2 * kTiming.node_absent);
  EXPECT_GE(CountReadable(in_use), in_use.size() * 95 / 100);
}

TEST_F(Drains, AHeadGoesBeforeItsTail) {
  BootInPieces(6, 4);
  std::vector<Item> prompt;
  while (prompt.size() < 100) prompt.push_back(world().NewItem());
  bool stored = false;
  client().Publish(prompt, 5s, [&](const auto& results) {
    stored = std::ranges::count(results, PutResult::kStored) == std::ssize(prompt);
  });
  ASSERT_TRUE(RunUntil([&] { return stored; }));
  ASSERT_TRUE(world().LookUpEach(client(), prompt));
  RunFor(2 * kTiming.lookup_lease);

  const size_t before = node().held().size();
  node().step_pause = 100ms;
  node().SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return node().held().size() <= before / 2; }));
  for (size_t depth = 0; depth < prompt.size() / 3; ++depth)
    EXPECT_FALSE(Holds(node(), prompt[depth])) << depth;
}

TEST_F(Drains, EachReplicaIsAskedForOnce) {
  BootInPieces(8, 4);
  const std::vector<Item> items = Save(100);
  ASSERT_TRUE(world().LookUpEach(client(), items));  // So they are under leases.
  const size_t before = node(0).held().size() + node(1).held().size();
  CountRequests();
  for (size_t i = 0; i < 2; ++i) {
    node(i).step_pause = 150ms;
    node(i).SetDraining(true);
  }
  // The orders land one by one. A copy to the second node in between would rightly be declined, and repeated.
  Hold([](const Packet& packet) { return packet.message->map().draining_size() == 1; });
  ASSERT_TRUE(RunUntil([&] { return node(0).held().empty() && node(1).held().empty(); }, 60s));
  EXPECT_GE(requests_->size(), before);
  for (const auto& [replica, count] : *requests_) EXPECT_EQ(count, 1) << replica;
  EXPECT_EQ(CountReadable(items), items.size());
}

TEST_F(Drains, ANewLeaderIsAskedAtOnce) {
  BootInPieces(6);
  Save(4);
  Hold([](const Packet& packet) { return !packet.message->copy_orders().empty(); });
  node().SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  RunFor(kTiming.resend);
  leader().Kill();
  StopHolding();
  EXPECT_TRUE(RunUntil([&] { return node().held().empty(); }, kTiming.DrainReminder() * 2 / 3));
}

TEST_F(Drains, ACancelledDrainTakesNothingMore) {
  BootInPieces(6);
  Save(2);
  const size_t before = node().held().size();
  ASSERT_GT(before, 0);
  Hold([](const Packet& packet) { return !packet.message->copy_orders().empty(); });
  node().SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  node().SetDraining(false);
  ASSERT_TRUE(RunUntil([&] { return !StatusOf(node()).draining(); }));
  RunFor(kTiming.resend);
  StopHolding();
  Release();
  RunFor(kTiming.resend);
  EXPECT_FALSE(Reached("replica_drained"));
}

TEST_F(Drains, ANodeKnowsWhatTooFewNodesCannotTakeAndWhetherItIsNeeded) {
  BootInPieces(6);
  const std::vector<Item> items = Save(20);
  const auto keeps_only_those = [&](size_t index) {
    return StatusOf(node(index)).replicas_without_node() == node(index).held().size() &&
           !node(index).held().empty();
  };
  node(0).SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return node(0).held().empty(); }));
  node(1).SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return keeps_only_those(1); }));
  EXPECT_EQ(StatusOf(node(1)).replicas_needed(), 0);
  EXPECT_TRUE(HasProblem("A drain is stuck"));
  node(2).SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return keeps_only_those(2); }));
  EXPECT_EQ(StatusOf(node(2)).replicas_needed(), items.size());

  node(2).SetDraining(false);
  node(0).SetDraining(false);
  ASSERT_TRUE(RunUntil([&] { return node(1).held().empty(); }));
  EXPECT_EQ(StatusOf(node(1)).replicas_without_node(), 0);
  EXPECT_EQ(CountReadable(items), items.size());
}

TEST_F(Drains, ANodeThatMayReturnIsWaitedFor) {
  BootInPieces(6);
  const Item item = Saved();
  const auto holds = [&](NodeHost& host) { return Holds(host, item); };
  NodeHost& spare = *std::ranges::find_if_not(world().nodes, holds);
  NodeHost& holder = *std::ranges::find_if(world().nodes, holds);
  spare.Terminate(1min);
  RunFor(2 * kTiming.node_absent);
  holder.SetDraining(true);
  RunFor(2 * kTiming.DrainReminder());
  EXPECT_EQ(StatusOf(holder).replicas_without_node(), 0);
  spare.Start();
  EXPECT_TRUE(RunUntil([&] { return holder.held().empty(); }));
}

TEST_F(Drains, ADepartureAndItsCancellationLeaveAnOperatorsDrainAlone) {
  BootInPieces(6);
  const Incarnation present{StatusOf(node()).incarnation()};
  const auto drains_after = [&](wire::NodeOrder::Kind kind, Incarnation only_for) {
    node().Order(kind, leader().name(), only_for);
    RunFor(2s);
    return StatusOf(node()).draining();
  };
  EXPECT_TRUE(drains_after(wire::NodeOrder::DRAIN, present));
  EXPECT_FALSE(drains_after(wire::NodeOrder::CANCEL, present));

  EXPECT_TRUE(drains_after(wire::NodeOrder::DRAIN, {}));
  EXPECT_TRUE(drains_after(wire::NodeOrder::DRAIN, present));
  EXPECT_TRUE(drains_after(wire::NodeOrder::CANCEL, present));
  EXPECT_FALSE(drains_after(wire::NodeOrder::CANCEL, {}));
}

TEST_F(Drains, ADepartureEndsWhenTheNodeStartsAgain) {
  BootInPieces(6);
  Save(5);
  node().Order(wire::NodeOrder::DRAIN, leader().name(), Incarnation{StatusOf(node()).incarnation()});
  ASSERT_TRUE(RunUntil([&] { return node().held().empty(); }));
  Restart(Metas());
  ASSERT_TRUE(AwaitReady());
  EXPECT_TRUE(StatusOf(node()).draining());
  Restart({&node()});
  ASSERT_TRUE(RunUntil([&] { return world().etcd.record().orders.empty(); }));
  ASSERT_TRUE(AwaitReady());
  RunFor(1s);
  Save(5);
  EXPECT_FALSE(node().held().empty());
}

TEST_F(Drains, ANodeThatReturnsDrainedIsNamed) {
  BootInPieces(6);
  Save(5);
  node().SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return node().held().empty(); }));
  EXPECT_FALSE(HasProblem("started again after a drain"));
  Restart({&node()});
  ASSERT_TRUE(AwaitReady());
  EXPECT_TRUE(HasProblem("started again after a drain"));
  node().SetDraining(false);
  RunFor(1s);
  EXPECT_FALSE(HasProblem("started again after a drain"));
}

TEST_F(Drains, NewNodesFillBeforeOldOnesEvict) {
  BootInPieces(13, 1, 20'000);
  const auto evictions = [&] {
    uint64_t total = 0;
    for (const NodeHost& host : world().nodes) total += host.Stats().evictions();
    return total;
  };
  const auto save_slowly = [&](size_t count) {
    for (size_t i = 0; i < count; ++i) Save(1), RunFor(kTiming.node_heartbeat / 2);
  };
  for (size_t i = 8; i < 13; ++i) node(i).SetDraining(true);
  RunFor(1s);
  save_slowly(200);
  for (size_t i = 8; i < 13; ++i) node(i).SetDraining(false);
  RunFor(2s);
  const uint64_t before = evictions();
  ASSERT_GT(before, 0);
  save_slowly(55);
  EXPECT_EQ(evictions(), before);
}

}  // namespace
}  // namespace kvtarn::sim
