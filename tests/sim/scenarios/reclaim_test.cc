// Executions that broke earlier drafts of the rules for reading, evicting and rebuilding (R4, R7, R8, R11),
// and their kin.
#include "node/ssd/disk.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

bool Says(const Packet& packet, wire::Verdict::Outcome outcome) {
  return std::ranges::count(packet.message->verdicts(), outcome, &wire::Verdict::outcome) > 0;
}

using Reclaim = Scenario;

TEST_F(Reclaim, PowerReturnsAndSomeNodesStartLongAfterTheRebuild) {
  Boot({.nodes = 4, .replicas = 1, .memory_bytes = 2000, .ssd_bytes = 16 * node::kSectorBytes});
  std::vector<Item> items;
  for (int i = 0; i < 24; ++i) items.push_back(Saved());
  RunFor(1s);
  std::erase_if(items, [&](const Item& item) { return ReplicasOf(item, wire::SSD).empty(); });
  ASSERT_GE(items.size(), 12u);

  for (Process* process : world().network.processes()) process->CutPower();
  for (Process* server : Metas()) server->Start();
  world().nodes[0].Start();
  RunFor(3 * kTiming.grace);
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  for (const Item& item : items) EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Reclaim, ProposalThatWasDeclinedArrivesAgainAndItsFreeIsLost) {
  Boot({.nodes = 1, .replicas = 1, .memory_bytes = 1000});
  const Item item = Saved();
  ASSERT_EQ(Lookup(item), StopReason::kNone);
  std::vector<Packet> proposals;
  Hold([&](const Packet& packet) {
    if (!packet.message->evictions().empty()) proposals.push_back(packet);
    return false;
  });
  ASSERT_EQ(Put(NewItem(), 200ms), PutResult::kRefused);
  RunFor(2 * kTiming.lookup_lease);
  ASSERT_EQ(ReplicasOf(item).size(), 1u);
  ASSERT_FALSE(proposals.empty());

  Hold([](const Packet& packet) { return Says(packet, wire::Verdict::FREE); });
  world().network.Deliver(proposals.front());
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  StopHolding();
  RunFor(2 * kTiming.verdict_wait);
  EXPECT_TRUE(ReplicasOf(item).empty());
}

TEST_F(Reclaim, OldFreeArrivesAfterDemotionAndPromotion) {
  Boot({.nodes = 1, .replicas = 1, .memory_bytes = 3000, .ssd_bytes = 32 * node::kSectorBytes});
  const Item item = Saved();
  Hold([&](const Packet& packet) {
    if (Says(packet, wire::Verdict::FREE)) held_.push_back(packet);
    return false;
  });
  Demote(item);
  RunFor(1s);
  ASSERT_TRUE(world().Await(5s, [&] { return Get(item) == StopReason::kNone && !ReplicasOf(item).empty(); }));
  RunFor(10ms);
  ASSERT_EQ(Lookup(item), StopReason::kNone);

  ASSERT_FALSE(held_.empty());
  Release();
  RunFor(10ms);
  EXPECT_EQ(ReplicasOf(item).size(), 1u);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Reclaim, ARenewalFromBeforeADemotionIsAnsweredAfterTheReadHasFailed) {
  Boot({.nodes = 1, .replicas = 1, .memory_bytes = 3000, .ssd_bytes = 32 * node::kSectorBytes});
  const Item item = Saved();
  ClientHost& reader = client(1);
  world().network.Cut(reader, world().nodes[0]);
  int answers = 0;
  world().network.filter = [&](Packet& packet) {
    if (&packet.from == &reader) return held_.empty() || packet.message->lookups().empty();
    if (&packet.to != &reader || packet.message->lookup_answers().empty() || ++answers == 1) return true;
    held_.push_back(packet);
    return false;
  };
  std::optional<StopReason> outcome;
  reader.Restore({{item.key, 0}}, 5s, [&](const ReadResult& result) { outcome = result.stopped_by; });
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  RunFor(2 * kTiming.restore_lease);
  Demote(item);

  world().network.Mend(reader, world().nodes[0]);
  RunFor(50ms);
  ASSERT_FALSE(outcome);
  Release();
  ASSERT_TRUE(RunUntil([&] { return outcome.has_value(); }));
  EXPECT_EQ(outcome, StopReason::kNone);
}

TEST_F(Reclaim, PromotionIsRequestedAgainAfterItHasHappened) {
  Boot({.nodes = 1, .replicas = 1, .memory_bytes = 3000, .ssd_bytes = 32 * node::kSectorBytes});
  const Item item = Saved();
  Demote(item);
  RunFor(1s);
  Hold([&](const Packet& packet) {
    if (!packet.message->copy_requests().empty()) held_.push_back(packet);
    return Says(packet, wire::Verdict::PUBLISHED) &&
           packet.message->verdicts(0).key().high() == item.key.key.high;
  });
  ASSERT_TRUE(world().Await(5s, [&] { return Get(item) == StopReason::kNone && !ReplicasOf(item).empty(); }));
  RunFor(5ms);
  world().network.Deliver(held_.front());
  RunFor(1ms);  // The leader's turn may not end at once.
  EXPECT_TRUE(Reached("copy_requested_of_tier_already_held"));
  Release();
  RunFor(100ms);
  EXPECT_EQ(ReplicasOf(item).size(), 1u);
}

TEST_F(Reclaim, RemovedObjectIsOfferedAgainWhileItsDemotionIsUnderWay) {
  Boot({.nodes = 2, .memory_bytes = 1500, .ssd_bytes = 8 * node::kSectorBytes});
  const Item item = Saved();
  Separate({&world().nodes[1]}, Metas());
  RunFor(2 * kTiming.grace);

  Hold([&](const Packet& packet) {
    const bool about_the_copy = !packet.message->copy_progress().empty() || Says(packet, wire::Verdict::FREE);
    return about_the_copy && (&packet.from == &world().nodes[0] || &packet.to == &world().nodes[0]);
  });
  client(1).settings.replicas = 1;
  Restart({&client(1)});
  BeginPut(NewItem(), 5s, 1);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  const Packet sealed = held_.front();
  client().Remove(item.key.key, 1s, [](bool) {});
  ASSERT_TRUE(RunUntil([&] { return Reached("removed_while_being_demoted"); }));
  world().network.MendAll();
  ASSERT_TRUE(RunUntil([&] { return Reached("offered_replica_was_removed"); }));

  world().network.Deliver(sealed);
  RunFor(10ms);
  EXPECT_EQ(Lookup(item), StopReason::kMiss);
  Release();
  RunFor(kTiming.lookup_lease);
  EXPECT_EQ(Lookup(item), StopReason::kMiss);
}

TEST_F(Reclaim, TwoRepairsEachWaitForTheSpaceOfTheOthersSource) {
  Boot({.nodes = 3, .racks = 0, .memory_bytes = 1000});
  // The first two nodes each get one object, and the third, which had the other replicas, goes for good.
  NodeHost& third = world().nodes[2];
  for (const size_t holder : {0, 1}) {
    world().nodes[1 - holder].Pause();
    RunFor(2 * kTiming.node_absent);
    Saved();
    Restart({&third});
    world().nodes[1 - holder].Resume();
    Hold([](const Packet& packet) { return !packet.message->copy_orders().empty(); });
    ASSERT_TRUE(AwaitReady());
  }
  third.Kill();
  RunFor(2 * kTiming.grace);
  ASSERT_EQ(world().UnderReplicated(), 2u);
  held_.clear();
  ASSERT_TRUE(RunUntil([&] { return held_.size() == 2; }));
  Release();
  // Before the tickets lapse, since the next two might meet in just the same way.
  EXPECT_TRUE(world().Await(kTiming.claim_term * 8 / 10, [&] { return world().UnderReplicated() == 0; }));
}

TEST_F(Reclaim, OnlyReplicaIsCorruptAndAlwaysLeased) {
  Boot({.replicas = 1});
  const Item item = Saved();
  ReplicaFacts& replica = *ReplicasOf(item).front();
  static_cast<NodeHost*>(replica.node)->Damage(replica);
  ASSERT_EQ(Lookup(item), StopReason::kNone);
  EXPECT_EQ(Get(item), StopReason::kCorrupt);
  EXPECT_TRUE(world().Await(1s, [&] { return Lookup(item) != StopReason::kNone; }));
  EXPECT_EQ(Put(item), PutResult::kStored);
  EXPECT_EQ(Get(item), StopReason::kNone);
  EXPECT_TRUE(world().Await(2 * kTiming.lookup_lease,
                            [&] { return Lookup(item) == StopReason::kNone && !replica.held; }));
}

TEST_F(Reclaim, LeasedReplicaWhoseNodeMissedTheVerdictMeetsANewSession) {
  Boot({.nodes = 1, .replicas = 1});
  const Item item = NewItem();
  Hold([](const Packet& packet) { return Says(packet, wire::Verdict::PUBLISHED); });
  BeginPut(item);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  ASSERT_EQ(world().Lookup(client(1), item), StopReason::kNone);
  Restart(Metas());
  RunFor(kTiming.lookup_lease - 100ms);
  EXPECT_EQ(ReplicasOf(item).size(), 1u);
}

TEST_F(Reclaim, LeasedReplicaIsLeftOutOfAnInventoryThatAnOldHeartbeatCaused) {
  Settings settings{.nodes = 1, .replicas = 1};
  settings.timing.lookup_lease = kTiming.max_lease;
  Boot(settings);
  Hold([&](const Packet& packet) { return packet.message->has_heartbeat() && &packet.to == &leader(); });
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  const Packet old_heartbeat = held_.front();
  StopHolding();
  // Two lives ago, so that the leader does not recognise it.
  for (int restarts = 0; restarts < 2; ++restarts) {
    Restart({&world().nodes[0]});
    ASSERT_TRUE(AwaitReady());
  }

  const Item item = NewItem();
  Hold([](const Packet& packet) { return Says(packet, wire::Verdict::PUBLISHED); });
  BeginPut(item, 100ms);
  RunFor(100ms);
  ASSERT_EQ(Lookup(item), StopReason::kNone);
  world().network.Deliver(old_heartbeat);
  RunFor(kTiming.max_lease - 100ms);
  EXPECT_TRUE(Reached("replica_lost_under_lease"));
  EXPECT_EQ(ReplicasOf(item).size(), 1u);
}

TEST_F(Reclaim, FreeFromAnEarlierSessionArrivesAfterTheReplicaIsAdoptedAndLeased) {
  Boot({.nodes = 1, .replicas = 1, .memory_bytes = 1000});
  const Item item = Saved();
  Hold([](const Packet& packet) { return Says(packet, wire::Verdict::FREE); });
  ASSERT_EQ(Put(NewItem(), 500ms), PutResult::kRefused);
  ASSERT_EQ(Lookup(item), StopReason::kMiss);
  const Packet old_free = held_.front();

  // The node is given up, and returns. Its repeated proposal does not get through.
  Separate({&world().nodes[0]}, Metas());
  RunFor(11 * kTiming.grace);
  Hold([](const Packet& packet) { return !packet.message->evictions().empty(); });
  world().network.MendAll();
  ASSERT_TRUE(world().Await(5s, [&] { return Lookup(item) == StopReason::kNone; }));
  RunFor(10ms);
  world().network.Deliver(old_free);
  RunFor(10ms);
  EXPECT_EQ(ReplicasOf(item).size(), 1u);
}

TEST_F(Reclaim, FreeForTheOtherHolderDiesWithItsLeader) {
  Boot({.nodes = 2, .memory_bytes = 1000});
  const Item item = Saved();
  Hold([](const Packet& packet) { return Says(packet, wire::Verdict::FREE); });
  client(1).settings.replicas = 1;  // So only one node wants the space.
  Restart({&client(1)});
  BeginPut(NewItem(), 5s, 1);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  leader().Kill();
  client(1).Kill();
  StopHolding();
  RunFor(2 * kTiming.verdict_wait);
  EXPECT_TRUE(ReplicasOf(item).empty());
}

TEST_F(Reclaim, ReaderOutlastsItsLeaseAndKeepsItsPin) {
  Boot({.nodes = 1, .replicas = 1, .memory_bytes = 1000});
  const Item item = Saved();
  NodeHost& node = world().nodes[0];
  node.step_bytes = 400;
  std::optional<StopReason> stopped_by;
  client(1).Restore({item}, 60s, [&](const ReadResult& result) { stopped_by = result.stopped_by; });
  ASSERT_TRUE(RunUntil([&] { return node.Stats().payload_bytes_sent() > 0; }));
  client(1).Freeze();
  RunFor(2 * kTiming.restore_lease);

  BeginPut(NewItem());
  RunFor(100ms);
  EXPECT_TRUE(Reached("free_waits_for_pins"));
  client(1).Resume();
  ASSERT_TRUE(RunUntil([&] { return stopped_by.has_value(); }));
  EXPECT_EQ(stopped_by, StopReason::kNone);
}

TEST_F(Reclaim, ReadResumesAtAnotherReplicaWhenItsNodeDies) {
  constexpr uint32_t kBytes = 3 * kBlockBytes;
  Boot({.nodes = 2, .object_bytes = kBytes, .memory_bytes = kBytes});
  const Item item = Saved();
  for (NodeHost& node : world().nodes) {
    node.step_bytes = kBlockBytes / 2;
    node.crossed_bytes = 0;
  }
  std::optional<StopReason> stopped_by;
  client().Restore({item}, 5s, [&](const ReadResult& result) { stopped_by = result.stopped_by; });

  const auto half_way = [](const NodeHost& node) { return node.crossed_bytes >= kBytes / 2; };
  ASSERT_TRUE(RunUntil([&] { return std::ranges::any_of(world().nodes, half_way); }));
  std::ranges::find_if(world().nodes, half_way)->Kill();
  ASSERT_TRUE(RunUntil([&] { return stopped_by.has_value(); }));
  EXPECT_EQ(stopped_by, StopReason::kNone);
  EXPECT_TRUE(Reached("client_resumed_a_broken_range"));
}

TEST_F(Reclaim, LongInventoriesAndSnapshotsSurviveLossAndFailover) {
  Boot({.nodes = 2, .object_bytes = 8, .memory_bytes = 64'000});
  ClientHost::Items items(2500);
  for (Item& item : items) item = world().NewItem();
  std::vector<PutResult> results;
  client().Publish(items, 30s, [&](const auto& outcome) { results = outcome; });
  ASSERT_TRUE(RunUntil([&] { return !results.empty(); }));
  ASSERT_EQ(std::ranges::count(results, PutResult::kStored), std::ssize(items));

  world().network.weather = {.loss = 0.05, .repetition = 0.3, .straggling = 0.1, .longest_delay = 100ms};
  Restart(Metas());
  ASSERT_TRUE(RunUntil([&] { return Reached("inventory_of_several_pages"); }));
  for (int failovers = 0; failovers < 4; ++failovers) {
    Restart({&leader()});
    RunFor(100ms);
    ASSERT_TRUE(AwaitReady());
  }
  world().Heal();
  std::optional<size_t> found;
  client().Lookup(items, 5s, [&](const ReadResult& result) { found = result.count; });
  ASSERT_TRUE(RunUntil([&] { return found.has_value(); }));
  EXPECT_EQ(found, items.size());
  EXPECT_EQ(world().UnderReplicated(), 0u);
}

}  // namespace
}  // namespace kvtarn::sim
