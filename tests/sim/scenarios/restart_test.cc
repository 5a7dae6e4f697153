// Nodes that an operator stops and brings back: what the pool waits for, what it repairs, and what it then
// frees.
#include "launch/problems.h"
#include "sim/scenarios/scenario.h"
#include "wire/leave.h"

namespace kvtarn::sim {
namespace {

constexpr Duration kUntilGone = Timing{}.node_absent + Timing{}.grace + 1s;

class Restarts : public Scenario {
 protected:
  NodeHost& Holder(const Item& item, size_t index = 0) {
    return static_cast<NodeHost&>(*HoldersOf(item).at(index));
  }

  std::vector<NodeHost*> RackOf(const NodeHost& member) {
    std::vector<NodeHost*> rack;
    for (NodeHost& node : world().nodes) {
      if (world().ledger.RackOf(node) == world().ledger.RackOf(member)) rack.push_back(&node);
    }
    return rack;
  }

  NodeHost& Bystander(const Item& item) {
    const Processes holders = HoldersOf(item);
    return *std::ranges::find_if(world().nodes,
                                 [&](NodeHost& node) { return std::ranges::count(holders, &node) == 0; });
  }

  size_t ReplicasEverOf(const Item& item) {
    return world().ledger.ObjectsOf(item.key.key).back()->replicas.size();
  }
};

TEST_F(Restarts, ADrainOutlivesItsNodeAndEveryServerUntilItIsCancelled) {
  Boot({.nodes = 2, .racks = 0, .replicas = 1});
  NodeHost& node = world().nodes[0];
  const auto takes_puts = [&] {
    RunFor(kUntilGone);
    for (int i = 0; i < 6; ++i) Saved();
    return node.Stats().replicas() > 0;
  };
  node.SetDraining(true);
  RunFor(1s);
  Restart({&node});
  EXPECT_FALSE(takes_puts());
  Processes all = Metas();
  all.push_back(&node);
  Restart(all);
  EXPECT_FALSE(takes_puts());

  node.SetDraining(false);
  EXPECT_TRUE(takes_puts());
}

TEST_F(Restarts, AServerAnswersARequestForTheMapThatCameBeforeItJoined) {
  Boot({.metas = 1});
  MetaHost& server = world().metas.front();
  world().etcd.Cut(server);
  Restart({&server});
  RunFor(10ms);
  auto request = std::make_unique<wire::Message>();
  request->mutable_map_request();
  world().network.Send(client(1), server.name(), std::move(request));
  RunFor(10ms);
  // The client's own requests would hide the answer.
  Hold([&](const Packet& packet) { return &packet.from == &client(1) || &packet.to == &client(1); });
  world().etcd.Mend(server);
  const auto is_map = [](const Packet& packet) { return packet.message->map().shards_size() > 0; };
  EXPECT_TRUE(RunUntil([&] { return std::ranges::any_of(held_, is_map); }));
  StopHolding();
}

TEST_F(Restarts, NoSessionIsOfferedToANodeThatMayYetJoinAnotherPool) {
  Boot({});
  NodeHost& node = world().nodes[0];
  Restart({&node});
  size_t heartbeats = 0;
  size_t offers = 0;
  world().network.filter = [&](Packet& packet) {
    if (&packet.from == &node) heartbeats += packet.message->has_heartbeat();
    if (&packet.to != &node || heartbeats == 0) return true;
    offers += packet.message->inventory_requests_size();
    packet.message->clear_map();
    return true;
  };
  RunFor(2s);
  EXPECT_GT(heartbeats, 3);
  EXPECT_EQ(offers, 0);
  StopHolding();
}

TEST_F(Restarts, ServersThatHaveAllRestartedMissANodeForAnHour) {
  Boot({});
  NodeHost& node = world().nodes[0];
  const auto listed = [&] {
    RunFor(kUntilGone);
    return std::ranges::count(leader().Status().nodes(), node.name(), &wire::NodeStatus::name) > 0;
  };
  RunFor(1s);
  node.Kill();
  Restart(Metas());
  EXPECT_TRUE(listed());
  RunFor(62min);  // Clocks differ.
  EXPECT_FALSE(listed());
  Restart(Metas());
  EXPECT_FALSE(listed());
}

TEST_F(Restarts, ANodeThatSaysItWillBeBackIsWaitedForAndMeanwhileNoOtherRackMayGo) {
  Boot({.nodes = 12, .racks = 6, .replicas = 0});
  const Item item = Saved();
  NodeHost& away = Holder(item);
  const std::string other = Holder(item, 1).name();
  for (NodeHost* node : RackOf(away)) node->Terminate(2min);
  RunFor(100s);
  EXPECT_EQ(ReplicasEverOf(item), 5);
  EXPECT_EQ(world().UnderReplicated(), 1);
  EXPECT_FALSE(world().MayRestart({other}));
  EXPECT_EQ(Get(item), StopReason::kNone);

  for (NodeHost* node : RackOf(away)) node->Start();
  EXPECT_TRUE(world().Await(5s, [&] { return world().MayRestart({other}); }));
  EXPECT_EQ(ReplicasEverOf(item), 5);
}

TEST_F(Restarts, TheWaitEndsAtTheTimeGivenOrAtTheLimitOrWhenTheNodeIsCalledDead) {
  Boot({.nodes = 9, .racks = 0, .replicas = 0});
  const struct {
    Duration asked, lasts;
    bool retired;
  } rows[] = {{40s, 40s, false}, {24h, kTiming.longest_restart, false}, {2min, 30s, true}};
  for (const auto& [asked, lasts, retired] : rows) {
    const Item item = Saved();
    NodeHost& away = Holder(item);
    away.Terminate(asked);
    RunFor(lasts * 97 / 100);
    EXPECT_EQ(ReplicasEverOf(item), 5);
    if (retired) world().RetireDead(away);
    RunFor(lasts * 6 / 100 + 2s);
    EXPECT_EQ(world().UnderReplicated(), 0);
  }
}

TEST_F(Restarts, AMetadataServerThatStartsMeanwhileWaitsToo) {
  Boot({.nodes = 7, .racks = 0, .shards = 3, .replicas = 0});
  const Item item = Saved();
  Holder(item).Terminate(2min);
  RunFor(2s);
  MetaHost& newcomer = *world().LeaderOf(ShardOf(item.key.key, 3));
  Restart({&newcomer});
  RunFor(20s);
  // Whichever server leads the shard now, the newcomer must come to.
  for (MetaHost& server : world().metas) {
    if (&server != &newcomer) world().Retire(server, newcomer, /*dead=*/false);
    RunFor(3s);
  }
  RunFor(2 * kUntilGone);
  EXPECT_EQ(world().LeaderOf(ShardOf(item.key.key, 3)), &newcomer);
  EXPECT_EQ(ReplicasEverOf(item), 5);
}

TEST_F(Restarts, ASecondAbsenceStartsRepairAtOnceAndWhatItMadeIsFreedAfterwards) {
  Boot({.nodes = 8, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost &away = Holder(item), &second = Bystander(item);
  away.Terminate(2min);
  RunFor(3s);
  second.Pause();
  RunFor(kTiming.node_absent + 1s);
  EXPECT_EQ(HoldersOf(item).size(), 5);

  second.Resume();
  away.Start();
  RunFor(3s);
  EXPECT_TRUE(Reached("surplus_freed"));
  EXPECT_EQ(HoldersOf(item).size(), 5);
}

TEST_F(Restarts, ASurplusPieceStaysWhileTheOtherHasNotBeenVerified) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0});
  for (const bool damage_the_returned : {true, false}) {
    const Item item = Saved();
    ReplicaFacts& original = *ReplicasOf(item).front();
    NodeHost &away = Holder(item), &heir = Bystander(item);
    away.Pause();
    RunFor(kUntilGone + 2s);
    ReplicaFacts& repaired = *world().ledger.ObjectsOf(item.key.key).back()->replicas.back();
    ASSERT_EQ(repaired.node, &heir);
    damage_the_returned ? away.Damage(original) : heir.Damage(repaired);
    away.Resume();
    RunFor(5s);
    // Whichever of the two was to go, the sound one is left.
    EXPECT_TRUE((damage_the_returned ? repaired : original).held);
  }
}

TEST_F(Restarts, ASurplusPieceIsNotFreedUnderALease) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost& away = Holder(item);
  away.Pause();
  RunFor(kUntilGone + 2s);
  away.Resume();
  ASSERT_TRUE(AwaitReady());
  ASSERT_EQ(Lookup(item), StopReason::kNone);
  RunFor(kTiming.lookup_lease - 100ms);
  EXPECT_TRUE(Reached("surplus_freed"));
  EXPECT_EQ(HoldersOf(item).size(), 6);
  RunFor(1s);
  EXPECT_EQ(HoldersOf(item).size(), 5);
}

TEST_F(Restarts, WhatIsLeftOfAnObjectGoesToTheSsdUntilItsOtherNodesReturn) {
  Boot({.nodes = 8, .racks = 0, .replicas = 0, .memory_bytes = 1500, .ssd_bytes = 1 << 20});
  const Item item = Saved();
  const Processes holders = HoldersOf(item);
  holders[0]->Pause();
  holders[1]->Pause();
  RunFor(kUntilGone);
  ASSERT_EQ(Get(item), StopReason::kMiss);
  for (int puts = 0; puts < 30; ++puts) Put(world().NewItem());
  EXPECT_EQ(ReplicasOf(item, wire::SSD).size(), 3);

  holders[0]->Resume();
  holders[1]->Resume();
  RunFor(2s);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Restarts, ANodeThatHoldsWhatIsLeftOfAnObjectCanBeDrainedAndMayNotBeRebooted) {
  Boot({.nodes = 8, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost &first = Holder(item, 0), &second = Holder(item, 1), &third = Holder(item, 2);
  first.Pause();
  second.Pause();
  RunFor(kUntilGone);
  EXPECT_FALSE(world().MayRestart({third.name()}));
  third.SetDraining(true);
  EXPECT_TRUE(world().Await(5s, [&] { return third.held().empty(); }));
  first.Resume();
  RunFor(2s);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Restarts, TheGateWaitsForAReturningNodeThatTheLeaderHasYetToHear) {
  Boot({.nodes = 8, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost &dead = Holder(item, 0), &paused = Holder(item, 1), &third = Holder(item, 2);
  dead.Kill();
  paused.Pause();
  RunFor(kUntilGone);
  world().RetireDead(dead);
  Hold([&](const Packet& packet) { return &packet.from == &paused && &packet.to == &leader(); });
  paused.Resume();
  RunFor(kTiming.node_heartbeat);
  EXPECT_FALSE(world().MayRestart({third.name()}));
  StopHolding();
}

TEST_F(Restarts, AFullNodeDoesNotTakeItsReplicaForSurplusWhileTheOthersAreAway) {
  Boot({.nodes = 4, .racks = 0, .memory_bytes = 1500, .ssd_bytes = 1 << 20});
  const Item item = Saved();
  NodeHost &first = Holder(item, 0), &staying = Holder(item, 1);
  Hold([](const Packet& packet) {
    return std::ranges::count(packet.message->verdicts(), wire::Verdict::RECHECK, &wire::Verdict::outcome) >
           0;
  });
  first.Pause();
  RunFor(kUntilGone + 1s);
  first.Resume();
  RunFor(1s);
  ASSERT_EQ(HoldersOf(item).size(), 3);

  for (Process* holder : HoldersOf(item)) {
    if (holder != &staying) holder->Kill();
  }
  RunFor(100ms);
  ASSERT_EQ(Put(world().NewItem()), PutResult::kStored);
  RunFor(1s);
  EXPECT_EQ(Get(item), StopReason::kNone);
  StopHolding();
}

TEST_F(Restarts, ADrainDoesNotCountOnARackThatHasJustLostPower) {
  Boot({.nodes = 4, .racks = 2});
  const Item item = Saved();
  NodeHost &leaving = Holder(item), &staying = Holder(item, 1);
  // A drain that is cancelled leaves a second copy in the other rack.
  Hold([](const Packet& packet) {
    return std::ranges::count(packet.message->verdicts(), wire::Verdict::RECHECK, &wire::Verdict::outcome) >
           0;
  });
  for (NodeHost* node : RackOf(leaving)) node->SetDraining(true);
  ASSERT_TRUE(RunUntil([&] { return HoldersOf(item).size() == 3; }));
  for (NodeHost* node : RackOf(leaving)) node->SetDraining(false);
  RunFor(kUntilGone);
  ASSERT_TRUE(world().MayRestart({world().ledger.RackOf(staying)}));

  for (NodeHost* node : RackOf(staying)) node->CutPower();
  StopHolding();
  for (NodeHost* node : RackOf(leaving)) node->SetDraining(true);
  RunFor(5s);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

// Two racks, one of which is drained after the other has got a yes.
class DrainAfterAYes : public Restarts {
 protected:
  void GetAYes() {
    Boot({.nodes = 4, .racks = 2});
    item_ = Saved();
    RunFor(wire::kLeaveTerm);
    drained_ = RackOf(Holder(item_));
    allowed_ = RackOf(Holder(item_, 1));
    ASSERT_TRUE(world().MayRestart({world().ledger.RackOf(*allowed_.front())}));
    for (MetaHost& server : world().metas) {
      auto message = std::make_unique<wire::Message>();
      wire::Leave& leave = *message->mutable_status_request()->mutable_leave();
      for (NodeHost* node : allowed_)
        (*leave.mutable_servers())[node->name()] = node->node().Status(node->Now()).incarnation();
      world().network.Send(client(), server.name(), std::move(message));
    }
    RunFor(100ms);
    ends_at_ = world().scheduler.now() + wire::kLeaveTerm - 200ms;
  }
  void DrainUntilTheYesEnds() {
    ASSERT_GT(ends_at_, world().scheduler.now() + 2s);
    for (NodeHost* node : drained_) node->SetDraining(true);
    RunFor(ends_at_ - world().scheduler.now());
    ASSERT_EQ(HoldersOf(item_).size(), 3) << "the copy has been made, and its source must stay";
  }
  void ExpectItToOutliveTheRack() {
    for (NodeHost* node : allowed_) node->CutPower();
    RunFor(5s);
    EXPECT_EQ(Get(item_), StopReason::kNone);
  }

  Item item_;
  std::vector<NodeHost*> drained_, allowed_;
  Time ends_at_;
};

TEST_F(DrainAfterAYes, KeepsWhatTheYesCountedOn) {
  GetAYes();
  DrainUntilTheYesEnds();
  ExpectItToOutliveTheRack();
}

TEST_F(DrainAfterAYes, KeepsItThoughTheLeaderHasForgottenTheYes) {
  GetAYes();
  for (MetaHost& server : world().metas) {
    Restart({&server});
    RunFor(100ms);
    ASSERT_TRUE(AwaitReady());
  }
  DrainUntilTheYesEnds();
  ExpectItToOutliveTheRack();
}

TEST_F(DrainAfterAYes, GoesOnOnceTheYesHasLapsed) {
  GetAYes();
  DrainUntilTheYesEnds();
  EXPECT_TRUE(RunUntil([&] { return HoldersOf(item_).size() == 2; }, 5s));
}

TEST_F(Restarts, WithTwoParitiesTheGateSaysNoToARackWhileADrainLacksPlaces) {
  Boot({.nodes = 11,
        .racks = 5,
        .replicas = 0,
        .least_piece_bytes = 20,
        .object_bytes = 999,
        .shape = {.parities = 2}});
  const Item item = Saved();
  ASSERT_EQ(HoldersOf(item).size(), 10);
  const std::string of_three = world().ledger.RackOf(world().nodes[0]);
  ASSERT_TRUE(world().MayRestart({of_three}));
  Hold([](const Packet& packet) { return packet.message->evictions_size() > 0; });
  world().nodes[1].SetDraining(true);
  RunFor(2s);
  EXPECT_FALSE(world().MayRestart({of_three}));
  EXPECT_FALSE(launch::Problems(world().TakeSurvey()).empty());
  StopHolding();
}

TEST_F(Restarts, TheGateDoesNotCountOnAnSsdThatHangs) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0, .memory_bytes = 1500, .ssd_bytes = 1 << 20});
  const Item item = Saved();
  Demote(item);
  ASSERT_EQ(ReplicasOf(item, wire::SSD).size(), 5);
  ASSERT_TRUE(ReplicasOf(item).empty());
  auto& sick = static_cast<NodeHost&>(*ReplicasOf(item, wire::SSD)[0]->node);
  auto& other = static_cast<NodeHost&>(*ReplicasOf(item, wire::SSD)[1]->node);
  sick.disks().front().Sicken(1, /*hangs=*/true);
  for (int puts = 0; puts < 10; ++puts) Put(world().NewItem());
  ASSERT_TRUE(world().Await(10s, [&] { return sick.Stats().ssd_drives_ailing() > 0; }));
  RunFor(5s);
  ASSERT_EQ(Get(item), StopReason::kNone);
  ASSERT_GT(sick.Stats().ssd_drives_ailing(), 0);
  EXPECT_FALSE(world().MayRestart({other.name()}));
  ASSERT_TRUE(world().Await(90s, [&] { return world().MayRestart({other.name()}); }));

  other.disks().front().Wipe();
  other.CutPower();
  RunFor(60s);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Restarts, ARebuildWaitsForANodeWhoseLinkCarriesOneShardsPageAtATime) {
  constexpr uint32_t kShards = 4;
  constexpr Duration kEachPage = 10s;
  Boot({.metas = 1, .nodes = 1, .shards = kShards, .replicas = 1, .memory_bytes = 100'000});
  std::vector<Item> items;
  while (items.size() < 16) items.push_back(Saved());
  uint32_t shards_served = 0;
  world().network.filter = [&](Packet& packet) {
    auto& pages = *packet.message->mutable_inventories();
    const auto waits = [&](const wire::Inventory& page) { return page.scope().shard() >= shards_served; };
    pages.erase(std::remove_if(pages.begin(), pages.end(), waits), pages.end());
    return true;
  };
  Restart(Metas());
  for (; shards_served <= kShards; ++shards_served) {
    RunFor(kEachPage);
    for (const Item& item : items) EXPECT_NE(Lookup(item), StopReason::kMiss) << shards_served;
  }
  StopHolding();
  for (const Item& item : items) EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Restarts, TheWaitOutlastsARollOfTheMetadataServers) {
  Boot({.nodes = 6, .racks = 0, .shards = 3, .replicas = 0});
  std::vector<Item> items;
  while (items.size() < 12) items.push_back(Saved());
  world().nodes.front().Terminate(2min);
  RunFor(2s);
  for (MetaHost& server : world().metas) {
    ASSERT_TRUE(world().Await(20s, [&] { return world().MayRestart({server.name()}); }));
    Restart({&server});
    RunFor(3s);
  }
  RunFor(2 * kUntilGone);
  for (const Item& item : items) EXPECT_EQ(ReplicasEverOf(item), 5);
}

TEST_F(Restarts, TheGateProtectsAFragmentAfterARollOfTheMetadataServers) {
  Boot({.nodes = 8, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost &first = Holder(item, 0), &second = Holder(item, 1), &third = Holder(item, 2);
  first.Pause();
  second.Pause();
  RunFor(kUntilGone);
  ASSERT_FALSE(world().MayRestart({third.name()}));
  for (MetaHost& server : world().metas) {
    ASSERT_TRUE(world().Await(20s, [&] { return world().MayRestart({server.name()}); }));
    Restart({&server});
    RunFor(3s);
  }
  RunFor(kUntilGone);
  EXPECT_FALSE(world().MayRestart({third.name()}));
}

TEST_F(Restarts, APoolIsNotHealthyWhileALeaderHasYetToHearANodeThatBringsALostObjectBack) {
  Boot({.nodes = 4, .racks = 0, .shards = 1, .replicas = 2});
  const Item item = Saved();
  NodeHost &wiped = Holder(item, 0), &paused = Holder(item, 1);
  paused.Pause();
  wiped.CutPower();
  wiped.Start();
  RunFor(kUntilGone);
  ASSERT_EQ(Get(item), StopReason::kMiss);
  world().network.Cut(paused, leader());
  paused.Resume();
  RunFor(100ms);
  EXPECT_FALSE(launch::Problems(world().TakeSurvey()).empty());
  EXPECT_FALSE(world().MayRestart({paused.name()}));

  world().network.Mend(paused, leader());
  ASSERT_TRUE(world().Await(30s, [&] { return launch::Problems(world().TakeSurvey()).empty(); }));
  paused.CutPower();
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Restarts, AFragmentWhoseNodesWereRetiredDoesNotShutTheGate) {
  Boot({.nodes = 12, .racks = 6, .replicas = 0});
  const Item item = Saved();
  NodeHost &first = Holder(item, 0), &second = Holder(item, 1), &third = Holder(item, 2);
  first.Kill();
  second.Kill();
  RunFor(kUntilGone);
  world().RetireDead(first);
  world().RetireDead(second);
  const std::vector<NodeHost*> rack = RackOf(third);
  ASSERT_TRUE(world().Await(5s, [&] { return world().MayRestart({rack[0]->name(), rack[1]->name()}); }));
  NodeHost& mate = rack[0] == &third ? *rack[1] : *rack[0];
  mate.Terminate(2min);
  RunFor(3s);
  EXPECT_TRUE(world().MayRestart({third.name()}));
}

TEST_F(Restarts, APieceThatIsMadeForASecondAbsenceGoesToTheSsdAndIsNotDroppedAsSurplus) {
  Boot({.nodes = 8, .racks = 0, .replicas = 0, .memory_bytes = 1500, .ssd_bytes = 1 << 20});
  const Item item = Saved();
  Demote(item);
  std::set<Process*> holders;
  for (const ReplicaFacts* replica : ReplicasOf(item, wire::SSD)) holders.insert(replica->node);
  ASSERT_EQ(holders.size(), 5);
  auto& away = static_cast<NodeHost&>(*ReplicasOf(item, wire::SSD).front()->node);
  NodeHost& second =
      *std::ranges::find_if(world().nodes, [&](NodeHost& node) { return !holders.contains(&node); });
  const size_t before = ReplicasEverOf(item);
  away.Terminate(2min);
  second.Terminate(2min);
  int unprotected = 0;
  RunFor(3s);
  for (int puts = 0; puts < 100; ++puts) {
    Put(world().NewItem());
    RunFor(300ms);
    std::set<uint32_t> pieces;
    for (const ReplicaFacts* replica : world().ledger.ObjectsOf(item.key.key).back()->replicas) {
      if (replica->held && replica->node->running()) pieces.insert(replica->piece());
    }
    unprotected += pieces.size() < 5;
  }
  // One repair, and its demotion.
  EXPECT_LE(ReplicasEverOf(item) - before, 2);
  EXPECT_EQ(unprotected, 0);
}

TEST_F(Restarts, EvictionDoesNotDropARepairedPieceForOneThatIsUnverified) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0, .memory_bytes = 1500, .ssd_bytes = 1 << 20});
  const Item item = Saved();
  ReplicaFacts& original = *ReplicasOf(item).front();
  NodeHost& away = Holder(item);
  away.Pause();
  RunFor(kUntilGone + 2s);
  ReplicaFacts& repaired = *world().ledger.ObjectsOf(item.key.key).back()->replicas.back();
  ASSERT_NE(repaired.node, &away);
  ASSERT_EQ(repaired.piece(), original.piece());
  Hold([](const Packet& packet) {
    return std::ranges::count(packet.message->verdicts(), wire::Verdict::RECHECK, &wire::Verdict::outcome) >
           0;
  });
  away.Resume();
  ASSERT_TRUE(AwaitReady());
  for (int puts = 0; puts < 30; ++puts) Put(world().NewItem());
  std::set<Process*> holders;
  for (const ReplicaFacts* replica : world().ledger.ObjectsOf(item.key.key).back()->replicas) {
    if (replica->held) holders.insert(replica->node);
  }
  EXPECT_EQ(holders.size(), 6);
  StopHolding();
}

}  // namespace
}  // namespace kvtarn::sim
