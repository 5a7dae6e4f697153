// A Clear acts at one moment within its call, however often and however late its requests arrive.
#include "meta/control/recovery.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Clear : public Scenario {
 protected:
  bool Cleared(const Item& item, Duration timeout = 5s) {
    std::optional<bool> confirmed;
    client().Clear(item.key.key.name_space, timeout, [&](bool result) { confirmed = result; });
    return RunUntil([&] { return confirmed.has_value(); }) && *confirmed;
  }
};

TEST_F(Clear, RequestsArriveAgainAfterManyLaterClears) {
  Boot({});
  const Item item = Saved();
  world().network.filter = [this](const Packet& packet) {
    if (!packet.message->clears().empty()) held_.push_back(packet);
    return true;
  };
  ASSERT_TRUE(Cleared(item));
  StopHolding();
  EXPECT_EQ(Get(item), StopReason::kMiss);
  for (int later = 0; later < 10; ++later) ASSERT_TRUE(Cleared(item));
  ASSERT_EQ(Put(item), PutResult::kStored);
  Release();
  RunFor(2s);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

// The first request is held up, or the second.
TEST_F(Clear, RequestArrivesAfterItsCallHasFailed) {
  Boot({});
  for (const int passed : {0, 1}) {
    const Item before = Saved();
    Hold([sent = 0, passed](const Packet& packet) mutable {
      return !packet.message->clears().empty() && ++sent > passed;
    });
    const bool confirmed = Cleared(before, 1s);
    StopHolding();
    const Item after = Saved();
    Release();
    RunFor(2s);
    EXPECT_FALSE(confirmed);
    EXPECT_EQ(Get(after), StopReason::kNone);
    EXPECT_EQ(Get(before), passed == 0 ? StopReason::kNone : StopReason::kMiss);
  }
}

// Until that leader knows of the new generation, its tickets are of the old one, so the cutoff must wait for
// it.
TEST_F(Clear, OneLeaderIsSlowToHearOfIt) {
  Boot({.shards = 3});
  RunFor(5s);  // The leads spread over the servers.
  Item item = NewItem();
  while (world().LeaderOf(ShardOf(item.key.key, 3)) == &leader()) item = NewItem();
  MetaHost& slow = *world().LeaderOf(ShardOf(item.key.key, 3));
  world().etcd.Cut(slow);
  world().network.filter = [&](Packet& packet) {
    if (&packet.to == &slow && packet.message->has_replication())
      packet.message->mutable_replication()->clear_record();
    return true;
  };
  bool confirmed = false;
  client(1).Clear(item.key.key.name_space, 10s, [&](bool result) { confirmed = result; });
  RunFor(100ms);
  ASSERT_EQ(Put(item), PutResult::kStored);
  EXPECT_FALSE(confirmed);
  StopHolding();
  world().etcd.Mend(slow);
  ASSERT_TRUE(RunUntil([&] { return confirmed; }));
  EXPECT_EQ(Get(item), StopReason::kMiss);
}

// A server's fast clock takes the version far ahead, and etcd then loses that.
class LostLeap : public Clear {
 protected:
  void Leap() {
    backup_ = world().etcd.record();
    meta::PoolRecord leapt = backup_;
    leapt.version = uint64_t{1} << 50;
    world().etcd.Overwrite(leapt);
    RunFor(3s);
  }
  void RecoverFrom(meta::PoolRecord record) {
    for (MetaHost& server : world().metas) server.Kill();
    world().etcd.Overwrite(meta::Recovered(std::move(record), clock_ += 1 << 20));
    Restart(Metas());
    RunFor(2 * kTiming.grace);
  }
  Item SavedAfterAClear(NamespaceId name_space) {
    const Item item = world().NewItem(name_space);
    EXPECT_TRUE(Cleared(item));
    EXPECT_EQ(Put(item), PutResult::kStored);
    return item;
  }
  bool IsNode(const Process& process) {
    return std::ranges::any_of(world().nodes, [&](const Process& node) { return &node == &process; });
  }

  meta::PoolRecord backup_;
  uint64_t clock_ = 0;
};

TEST_F(LostLeap, ASecondRecoveryPassesObjectsThatAreBeyondEveryNodesMap) {
  Boot({});
  world().network.filter = [this](Packet& packet) {
    if (IsNode(packet.to)) packet.message->clear_map();
    return true;
  };
  Leap();
  const Item item = SavedAfterAClear(NamespaceId{1});
  for (MetaHost& server : world().metas) server.Kill();
  RunFor(1s);
  StopHolding();
  RecoverFrom(backup_);
  RecoverFrom(world().etcd.record());
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(LostLeap, AClientThatSawItStillFindsNewLeaders) {
  Boot({});
  world().network.filter = [this](Packet& packet) {
    if (IsNode(packet.to) && packet.message->map().version() >> 50) packet.message->clear_map();
    return true;
  };
  const Item item = Saved();
  Leap();
  leader().Kill();
  RunFor(3s);
  ASSERT_EQ(Lookup(item), StopReason::kNone);  // For which it has fetched the map.
  RecoverFrom(backup_);
  ASSERT_TRUE(AwaitReady());
  StopHolding();
  EXPECT_EQ(Get(item), StopReason::kNone);
  leader().Kill();
  RunFor(3s);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(LostLeap, AClearAfterTheRecoveryTakesWhatAbsentNodesHoldAndNothingElse) {
  Boot({});
  const Item kept = world().NewItem(NamespaceId{2});
  ASSERT_TRUE(Cleared(kept));  // This one is in the backup, and earlier than the object.
  Leap();
  ASSERT_TRUE(Cleared(kept));
  ASSERT_EQ(Put(kept), PutResult::kStored);
  const Item cleared = SavedAfterAClear(NamespaceId{1});
  RunFor(1s);
  world().network.filter = [this](Packet& packet) { return !IsNode(packet.to) && !IsNode(packet.from); };
  RecoverFrom(backup_);
  ASSERT_TRUE(Cleared(cleared, 20s));
  StopHolding();
  RunFor(10s);
  RecoverFrom(world().etcd.record());
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(cleared), StopReason::kMiss);
  EXPECT_EQ(Get(kept), StopReason::kNone);

  ASSERT_EQ(Put(cleared), PutResult::kStored);
  RecoverFrom(world().etcd.record());
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(cleared), StopReason::kNone);
}

}  // namespace
}  // namespace kvtarn::sim
