// A Put replaces an object that cannot be read, and no other (R3).
#include <gmock/gmock.h>

#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

using enum PutResult;
using testing::Each;
using testing::ElementsAre;
using Items = std::vector<Item>;

constexpr Settings kPieces{.nodes = 9, .racks = 0, .replicas = 0};
constexpr Settings kOneCopy{.racks = 0, .replicas = 1};
constexpr Duration kUntilAbsent = Timing{}.node_absent + Timing{}.node_heartbeat;
constexpr Duration kRestart = 2min;

bool IsPublish(const Packet& packet) { return !packet.message->publishes().empty(); }

class Replace : public Scenario {
 protected:
  // Tells so many of the item's holders to stop, and waits until they are absent.
  Processes ScaleDown(const Item& item, size_t count = 2) {
    Processes holders = HoldersOf(item);
    holders.resize(count);
    for (Process* holder : holders) static_cast<NodeHost*>(holder)->Terminate(kRestart);
    RunFor(kUntilAbsent);
    return holders;
  }
  void BringBack(const Processes& nodes) {
    for (Process* node : nodes) node->Start();
    ASSERT_TRUE(AwaitReady());
  }
  const std::optional<PutResult>& BeginPutAndHoldItsPublish(const Item& item) {
    Hold(IsPublish);
    const std::optional<PutResult>& result = BeginPut(item, 30s);
    EXPECT_TRUE(RunUntil([&] { return !held_.empty(); }));
    return result;
  }
  std::optional<PutResult> Await(const std::optional<PutResult>& result) {
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    return result;
  }
  std::vector<PutResult> Publish(const Items& items) {
    std::vector<PutResult> results;
    client().Publish(items, 5s, [&](std::vector<PutResult> given) { results = std::move(given); });
    EXPECT_TRUE(RunUntil([&] { return !results.empty(); }));
    return results;
  }
  void Wish(const Item& item) {
    std::optional<StopReason> result;
    client().Lookup({item}, 5s, [&](const ReadResult& answer) { result = answer.stopped_by; },
                    {.intent = wire::Lookup::KEEP, .keep_for = 1h});
    ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
    ASSERT_EQ(result, StopReason::kNone);
  }
  // Far more than the pool holds.
  void Flood() {
    for (int puts = 0; puts < 300; ++puts) {
      ASSERT_EQ(Put(world().NewItem()), kStored);
      RunFor(20ms);
    }
  }

  const std::vector<ObjectFacts*>& ObjectsOf(const Item& item) {
    return world().ledger.ObjectsOf(item.key.key);
  }
  // Which object the key gives, if it can be read.
  std::optional<ObjectId> Gives(const Item& item) {
    std::optional<ReadResult> result;
    client().Lookup({item}, 5s, [&](ReadResult answer) { result = std::move(answer); });
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    if (Get(item) != StopReason::kNone) return std::nullopt;
    return ObjectId{result.value().versions.at(0)};
  }
  static bool IsFreed(const ObjectFacts& object) {
    return std::ranges::none_of(object.replicas, &ReplicaFacts::held);
  }
};

TEST_F(Replace, APutIsStoredAndTheHoldersThatReturnFreeTheOldObject) {
  Boot(kPieces);
  const Item item = Saved();
  const Processes away = ScaleDown(item);
  EXPECT_EQ(Get(item), StopReason::kUnavailable);
  EXPECT_EQ(Put(item), kStored);
  BringBack(away);
  EXPECT_EQ(Gives(item), ObjectsOf(item).back()->id);
  EXPECT_TRUE(world().Await(5s, [&] { return IsFreed(*ObjectsOf(item).front()); }));
}

TEST_F(Replace, TheOldObjectStaysGoneThoughItsHolderOutlivesTheNewOneAndEveryServer) {
  Boot(kOneCopy);
  const Item item = Saved();
  Process* first = HoldersOf(item).front();
  first->Pause();
  RunFor(kUntilAbsent);
  ASSERT_EQ(Put(item), kStored);
  RunFor(1s);
  for (Process* holder : HoldersOf(item)) {
    if (holder != first) static_cast<NodeHost*>(holder)->CutPower();
  }
  Restart(Metas());
  first->Resume();
  RunFor(30s);
  EXPECT_EQ(Get(item), StopReason::kMiss);
  EXPECT_TRUE(ReplicasOf(item).empty());
}

TEST_F(Replace, OneOfTwoPutsWins) {
  Boot(kPieces);
  const Item item = Saved();
  ScaleDown(item);
  const auto& first = BeginPut(item, 5s, 0);
  const auto& second = BeginPut(item, 5s, 1);
  EXPECT_EQ((std::set{Await(first).value(), Await(second).value()}), (std::set{kStored, kExists}));
}

TEST_F(Replace, NothingIsReplacedInARollingRestartOfRacks) {
  Boot({.nodes = 10, .racks = 5, .replicas = 0});
  Items items;
  for (int i = 0; i < 10; ++i) items.push_back(Saved());
  for (size_t rack = 0; rack < 5; ++rack) {
    for (const size_t node : {rack, rack + 5}) world().nodes[node].Terminate(kRestart);
    RunFor(kUntilAbsent);
    EXPECT_THAT(Publish(items), Each(kExists));
    BringBack({&world().nodes[rack], &world().nodes[rack + 5]});
  }
  for (const Item& item : items) EXPECT_EQ(Gives(item), ObjectsOf(item).front()->id);
}

TEST_F(Replace, HoldersThatReturnBeforeThePublishKeepTheKey) {
  Boot(kPieces);
  const Item item = Saved();
  const Processes away = ScaleDown(item);
  const auto& result = BeginPutAndHoldItsPublish(item);
  BringBack(away);
  ASSERT_EQ(Gives(item), ObjectsOf(item).front()->id);
  Release();
  EXPECT_EQ(Await(result), kExists);
  EXPECT_TRUE(Reached("key_readable_again_at_publish"));
  EXPECT_EQ(Gives(item), ObjectsOf(item).front()->id);
}

TEST_F(Replace, SoDoHoldersThatAreOnlyHeardAgain) {
  Boot(kPieces);
  const Item item = Saved();
  const Processes holders = HoldersOf(item);
  Separate({holders[0], holders[1]}, Metas());
  RunFor(kUntilAbsent);
  const auto& result = BeginPutAndHoldItsPublish(item);
  world().network.MendAll();
  RunFor(2 * kTiming.node_heartbeat);
  ASSERT_EQ(Gives(item), ObjectsOf(item).front()->id);
  Release();
  EXPECT_EQ(Await(result), kExists);
}

TEST_F(Replace, AWriterThatDiesCostsTheObjectNothing) {
  Boot(kPieces);
  const Item item = Saved();
  const Processes away = ScaleDown(item);
  BeginPutAndHoldItsPublish(item);
  client().Kill();
  RunFor(2 * kTiming.claim_term);
  Release();
  client().Start();
  RunFor(1s);
  BringBack(away);
  EXPECT_EQ(Gives(item), ObjectsOf(item).front()->id);
}

TEST_F(Replace, TheLeaderDiesAtEachMomentOfThePut) {
  Boot(kPieces);
  for (Duration delay{}; delay < 3ms; delay += 200us) {
    const Item item = Saved();
    const Processes away = ScaleDown(item);
    const auto& result = BeginPut(item);
    RunFor(delay);
    MetaHost& old = leader();
    old.Kill();
    EXPECT_THAT(Await(result), testing::AnyOf(kStored, kUnknown)) << delay / 1us << " us";
    old.Start();
    BringBack(away);
    EXPECT_EQ(Gives(item), ObjectsOf(item).back()->id) << delay / 1us << " us";
  }
}

// The holders that stay would otherwise free their pieces at once.
TEST_F(Replace, LeasesOnTheOldObjectStandThroughAFailover) {
  Boot(kPieces);
  const Item item = Saved();
  const Processes holders = HoldersOf(item);
  Separate({holders[0], holders[1]}, Metas());
  RunFor(kTiming.node_absent / 2);
  ASSERT_EQ(Lookup(item), StopReason::kNone);
  RunFor(kTiming.node_absent / 2 + kTiming.node_heartbeat);
  ASSERT_EQ(Put(item), kStored);
  leader().Kill();
  RunFor(3s);
  EXPECT_EQ(std::ranges::count_if(ObjectsOf(item).front()->replicas, &ReplicaFacts::held), 2);
}

// Readers are given the object until its holders are absent.
TEST_F(Replace, APutWaitsWhileHoldersHaveOnlyLostTheirConnections) {
  Boot(kPieces);
  const Item item = Saved();
  const Processes holders = HoldersOf(item);
  for (const size_t i : {0, 1}) world().network.Reset(*holders[i], leader());
  Separate({holders[0], holders[1]}, Metas());
  RunFor(10ms);
  EXPECT_EQ(Put(item), kStored);
  EXPECT_TRUE(Reached("claim_waits_for_news_of_holders"));
}

TEST_F(Replace, ALeaderThatHearsNodesAgainWaitsForTheRest) {
  Boot({.metas = 1, .nodes = 5, .racks = 0, .replicas = 1});
  const Item item = Saved();
  Process* holder = HoldersOf(item).front();
  for (NodeHost& node : world().nodes) node.Pause();
  RunFor(2 * kUntilAbsent);
  for (NodeHost& node : world().nodes) {
    if (&node != holder) node.Resume();
  }
  RunFor(2 * kTiming.node_heartbeat);
  const auto& result = BeginPut(item);
  RunFor(1s);
  holder->Resume();
  EXPECT_EQ(Await(result), kExists);
}

TEST_F(Replace, ANodeThatNeverEndsItsInventoryBlocksNoPut) {
  Boot(kOneCopy);
  const Item item = Saved();
  Hold([](const Packet& packet) { return !packet.message->inventories().empty(); });
  ScaleDown(item, 1).front()->Start();
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  EXPECT_EQ(Put(item), kStored);
  Release();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Gives(item), ObjectsOf(item).back()->id);
}

TEST_F(Replace, ARunLosesOnlyTheKeysThatArePutAgain) {
  Boot(kPieces);
  const Items run = world().NewGroup(4, 200);
  ASSERT_THAT(Publish(run), Each(kStored));
  const ObjectId first = ObjectsOf(run[0]).front()->id;
  const Processes away = ScaleDown(run[0]);
  EXPECT_THAT(Publish({run[1], run[2]}), Each(kStored));
  BringBack(away);
  const ObjectId second = ObjectsOf(run[1]).back()->id;
  for (int rebuilds = 0; rebuilds < 2; ++rebuilds) {
    EXPECT_THAT((std::array{Gives(run[0]), Gives(run[1]), Gives(run[2]), Gives(run[3])}),
                ElementsAre(first, second, second, first));
    Restart(Metas());
    ASSERT_TRUE(AwaitReady());
  }
}

TEST_F(Replace, TheWishPassesOnThoughThePoolHasShrunk) {
  Boot({.nodes = 2, .racks = 0, .replicas = 1});
  Items items;
  // A quarter of the pool, and so twice what one node is granted.
  while (items.size() < 4) {
    const Item item = Saved();
    if (HoldersOf(item).front() != &world().nodes[0]) continue;
    Wish(items.emplace_back(item));
  }
  ScaleDown(items[0], 1);
  EXPECT_THAT(Publish(items), Each(kStored));
  Flood();
  for (const Item& item : items) EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Replace, ARunTakesOverTheWishOfAMember) {
  Boot(kOneCopy);
  const Items run = world().NewGroup(4, 200);
  ASSERT_EQ(Put(run[2]), kStored);
  Wish(run[2]);
  ScaleDown(run[2], 1);
  EXPECT_THAT(Publish(run), Each(kStored));
  Flood();
  EXPECT_EQ(Get(run[2]), StopReason::kNone);
}

TEST_F(Replace, ATenantAtItsQuotaPutsAllItsKeysAgain) {
  Boot(kOneCopy);
  Items items;
  for (int i = 0; i < 6; ++i) ASSERT_EQ(Put(items.emplace_back(world().NewItem(kLimitedNamespace))), kStored);
  world().SetQuota(leader(), world().BytesHeld(kLimitedNamespace));
  RunFor(1s);
  ScaleDown(items[0], 1);
  for (const Item& item : items) {
    EXPECT_THAT(Put(item), testing::AnyOf(kStored, kExists));
    EXPECT_EQ(Get(item), StopReason::kNone);
  }
  EXPECT_TRUE(Reached("object_of_absent_holders_replaced"));
}

// The second key is claimed only after its first lookup.
TEST_F(Replace, ARestoreWaitsForThePutsThatReplaceItsKeys) {
  Boot(kOneCopy);
  Items items;
  while (items.size() < 2) {
    if (const Item item = Saved(); HoldersOf(item).front() == &world().nodes[0]) items.push_back(item);
  }
  ScaleDown(items[0], 1);
  client(1).wait = 2s;
  EXPECT_EQ(world().Get(client(1), items[0], 100ms), StopReason::kUnavailable) << "nobody is writing it";

  BeginPutAndHoldItsPublish(items[0]);
  std::optional<ReadResult> result;
  client(1).Restore(items, 5s, [&](ReadResult given) { result = std::move(given); });
  RunFor(100ms);
  BeginPut(items[1]);
  RunFor(100ms);
  Release();
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  EXPECT_EQ(result.value().count, 2U);
}

}  // namespace
}  // namespace kvtarn::sim
