// Executions that broke earlier drafts of the rules for a Put (R1-R3, R11), and their kin.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

using Publish = Scenario;

TEST_F(Publish, PutCannotOvertakeAnInventory) {
  Boot({.nodes = 1, .replicas = 1});
  const Item item = NewItem();
  Hold([](const Packet& packet) { return !packet.message->claim_answers().empty(); });
  const auto& result = BeginPut(item);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  const Packet ticket = held_.front();

  Hold([](const Packet& packet) { return !packet.message->inventories().empty(); });
  Restart({&world().nodes[0]});
  ASSERT_TRUE(RunUntil([&] { return !held_.back().message->inventories().empty(); }));
  world().network.Deliver(ticket);
  RunFor(5ms);
  Release();

  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(item), result == PutResult::kStored ? StopReason::kNone : StopReason::kMiss);
}

TEST_F(Publish, NodeSealsAndRestartsEmptyBeforeThePublishArrives) {
  Boot({.nodes = 2});
  const Item item = NewItem();
  Hold([](const Packet& packet) { return !packet.message->publishes().empty(); });
  const auto& result = BeginPut(item);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  Restart({&world().nodes[0]});
  RunFor(20ms);
  ASSERT_TRUE(AwaitReady());
  Release();

  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  EXPECT_TRUE(Reached("publish_with_void_seal"));
  EXPECT_EQ(result, PutResult::kStored);
  RunFor(2 * kTiming.verdict_wait);  // For the first attempt's other replica to go.
  EXPECT_EQ(ReplicasOf(item).size(), 2u);
}

TEST_F(Publish, SecondPutIsStoredWhileBothHoldersAreUnheard) {
  Boot({.nodes = 5});
  const Item item = Saved();
  Separate(HoldersOf(item), Metas());
  RunFor(2 * kTiming.node_absent);
  EXPECT_EQ(Put(item), PutResult::kStored);
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Put(item), PutResult::kExists);
}

TEST_F(Publish, SecondPutIsRefusedWhileTheIndexIsRebuilt) {
  Boot({.nodes = 5});
  const Item item = Saved();
  Separate(HoldersOf(item), Metas());
  Restart(Metas());
  RunFor(kTiming.grace / 2);
  EXPECT_EQ(Put(item), PutResult::kRefused);
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Put(item), PutResult::kExists);
}

TEST_F(Publish, RetryIsRejectedByARebuiltShardThatThenAdoptsTheObject) {
  Boot({});
  const Item item = NewItem();
  Hold([](const Packet& packet) { return !packet.message->publish_answers().empty(); });
  const auto& result = BeginPut(item);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  held_.clear();
  Hold([](const Packet& packet) { return !packet.message->inventories().empty(); });
  Restart(Metas());

  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  EXPECT_TRUE(Reached("publish_rejected"));
  EXPECT_EQ(result, PutResult::kUnknown);
  Release();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Publish, StormOfWritersWhoseCopiesOutlastAClaimTerm) {
  constexpr uint32_t kWriters = 900;
  Boot({.clients = kWriters});
  for (NodeHost& node : world().nodes) {
    node.step_bytes = 1000 / 30;
    node.step_pause = kTiming.claim_term / 10;
  }
  const Item item = NewItem();
  std::vector<const std::optional<PutResult>*> results;
  for (size_t writer = 0; writer < kWriters; ++writer) results.push_back(&BeginPut(item, 10s, writer));
  RunFor(5 * kTiming.claim_term);

  const auto count = [&](PutResult wanted) {
    return std::ranges::count_if(results, [&](const auto* result) { return *result == wanted; });
  };
  EXPECT_EQ(count(PutResult::kStored), 1);
  EXPECT_EQ(count(PutResult::kExists), kWriters - 1);
  uint64_t received_bytes = 0;
  for (const NodeHost& node : world().nodes) received_bytes += node.Stats().payload_bytes_received();
  EXPECT_EQ(received_bytes, 2 * item.size_bytes);
}

TEST_F(Publish, WriterThatWaitedForTheWinnerIsToldThatItExists) {
  Boot({});
  const Item item = NewItem();
  Hold([](const Packet& packet) { return !packet.message->publishes().empty(); });
  const auto& first = BeginPut(item);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  const auto& second = BeginPut(item, 5s, 1);
  RunFor(5ms);
  ASSERT_FALSE(second.has_value());
  Release();

  ASSERT_TRUE(RunUntil([&] { return first && second; }));
  EXPECT_EQ(first, PutResult::kStored);
  EXPECT_EQ(second, PutResult::kExists);
}

TEST_F(Publish, ArrivesAfterItsClaimHasLapsedAndAnotherWriterHasWon) {
  Boot({});
  const Item item = NewItem();
  const auto is_publish = [](const Packet& packet) { return !packet.message->publishes().empty(); };
  Hold(is_publish);
  const auto& late = BeginPut(item, 10s, 1);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  // The writer cannot renew its claim, and its nodes cannot learn that they may free what they have sealed.
  Hold([&](const Packet& packet) {
    return !packet.message->verdict_requests().empty() ||
           (&packet.from == &client(1) && (is_publish(packet) || !packet.message->claims().empty()));
  });
  RunFor(2 * kTiming.claim_term);
  const PutResult winner = Put(item);
  Release();

  ASSERT_EQ(winner, PutResult::kStored);
  ASSERT_TRUE(RunUntil([&] { return late.has_value(); }));
  EXPECT_TRUE(Reached("publish_rejected"));
  EXPECT_EQ(late, PutResult::kExists);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Publish, ItsTimeIsChargedToWhatItWaitsFor) {
  using client::PublishWait;
  Boot({});
  const auto waited = [&](size_t by, PublishWait cause) {
    return FromMicros(client(by).counters().publish_microseconds[static_cast<size_t>(cause)]);
  };
  const Item item = NewItem();
  Hold([](const Packet& packet) { return !packet.message->publishes().empty(); });
  std::vector<PutResult> results[2];
  client(0).Publish({item}, 5s, [&](const auto& outcome) { results[0] = outcome; });
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  client(1).Publish({item}, 5s, [&](const auto& outcome) { results[1] = outcome; });
  const Duration held = kTiming.claim_term / 4;
  RunFor(held);
  Release();
  ASSERT_TRUE(RunUntil([&] { return !results[0].empty() && !results[1].empty(); }));

  EXPECT_GT(waited(0, PublishWait::kClaim), 0s);
  EXPECT_GT(waited(0, PublishWait::kSend), 0s);
  EXPECT_GT(waited(0, PublishWait::kCommit), held * 9 / 10);  // Clocks drift.
  EXPECT_EQ(waited(0, PublishWait::kRival), 0s);
  EXPECT_GT(waited(1, PublishWait::kRival), held / 2);
  EXPECT_EQ(waited(1, PublishWait::kCommit), 0s);
}

TEST_F(Publish, TwoBatchesEachHoldAClaimThatTheOtherAwaits) {
  Boot({.shards = 2});
  Item first = NewItem();
  Item second = NewItem();
  first.key.key.high = 0;
  second.key.key.high = 1;
  ASSERT_NE(world().LeaderOf(ShardId{0}), world().LeaderOf(ShardId{1}));
  // Each client's claim is slow to reach one of the two leaders.
  Hold([&](const Packet& packet) {
    const auto& claims = packet.message->claims();
    return !claims.empty() && (&packet.from == &client(0)) == (claims[0].key().high() == 1);
  });
  for (NodeHost& node : world().nodes) node.step_pause = 20ms;
  std::vector<PutResult> results[2];
  client(0).Publish({first, second}, 5s, [&](const auto& outcome) { results[0] = outcome; });
  client(1).Publish({first, second}, 5s, [&](const auto& outcome) { results[1] = outcome; });
  RunFor(10ms);
  Release();
  RunFor(kTiming.claim_term / 2);

  EXPECT_EQ(results[0], (std::vector{PutResult::kStored, PutResult::kExists}));
  EXPECT_EQ(results[1], (std::vector{PutResult::kExists, PutResult::kStored}));
}

TEST_F(Publish, ARestoreWaitsOnlyForAPutThatIsUnderWayAndOnlyAsLongAsItMay) {
  Boot({});
  const Item item = NewItem();
  const auto timed_get = [&] {
    const Time began = world().scheduler.now();
    const StopReason stopped_by = Get(item);
    return std::pair(stopped_by, (world().scheduler.now() - began) / 100ms);
  };
  client().wait = 250ms;
  EXPECT_EQ(timed_get(), std::pair(StopReason::kMiss, int64_t{0}));

  for (NodeHost& node : world().nodes) node.step_pause = 400ms;
  BeginPut(item, 5s, 1);
  RunFor(10ms);
  for (NodeHost& node : world().nodes) node.step_pause = 0s;
  EXPECT_EQ(timed_get(), std::pair(StopReason::kMiss, int64_t{2}));
  EXPECT_EQ(timed_get(), std::pair(StopReason::kNone, int64_t{1}));
  EXPECT_EQ(leader().Status().counters().at("lookup_misses_writing"), 2u);
}

TEST_F(Publish, ADiskThatCannotKeepUpIsSparedUntilItHasCaughtUp) {
  Boot({.nodes = 1, .replicas = 1, .ssd_bytes = 4 << 20, .disk_latency = 100ms});
  for (int put = 0; put < 400; ++put, RunFor(10ms)) BeginPut(world().NewItem());
  EXPECT_TRUE(Reached("demotion_skipped"));
  EXPECT_FALSE(Reached("ssd_caught_up"));
  EXPECT_TRUE(RunUntil([&] { return Reached("ssd_caught_up"); }));
}

TEST_F(Publish, KeysOfDeadNodesComeBackEvenIfMostNodesAreDead) {
  Boot({.nodes = 4, .replicas = 1});
  const Item item = Saved();
  NodeHost& survivor = world().nodes[HoldersOf(item).front() == &world().nodes[0]];
  for (NodeHost& node : world().nodes) {
    if (&node != &survivor) node.CutPower();
  }
  RunFor(2 * kTiming.grace);
  EXPECT_EQ(Get(item), StopReason::kUnavailable);
  RunFor(9 * kTiming.grace);
  EXPECT_EQ(Get(item), StopReason::kMiss);
  EXPECT_EQ(Put(item), PutResult::kStored);
}

TEST_F(Publish, PausedWriterWakesAfterItsSpaceWasWanted) {
  Boot({.nodes = 1, .replicas = 1, .memory_bytes = 1000});
  NodeHost& node = world().nodes[0];
  node.step_bytes = 400;
  BeginPut(NewItem(), 60s, 1);
  ASSERT_TRUE(RunUntil([&] { return node.crossed_bytes > 0; }));
  client(1).Freeze();
  RunFor(kTiming.write_stall + kTiming.resend);

  const Item item = Saved();
  ASSERT_EQ(Lookup(item), StopReason::kNone);
  client(1).Resume();
  RunFor(100ms);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

}  // namespace
}  // namespace kvtarn::sim
