// A Clear acts at one moment within its call, however often and however late its requests arrive.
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

TEST_F(Clear, AStreamOfThemLetsAFarServerDropADeadBackup) {
  Boot({.shards = 3});
  RunFor(5s);
  MetaHost& far = backup(0);
  MetaHost& dead = backup(1);
  Item item = NewItem();
  while (world().LeaderOf(ShardOf(item.key.key, 3)) != &far) item = NewItem();
  world().etcd.distance[far.index()] = 50ms;
  const auto clear_for = [&](Duration duration) {
    for (const Time end = world().scheduler.now() + duration; world().scheduler.now() < end;)
      ASSERT_TRUE(Cleared(item));
  };
  clear_for(500ms);
  Separate({&dead}, MetasBut({&dead}));
  world().etcd.Cut(dead);
  clear_for(1s);
  for (const meta::ShardRecord& each : world().etcd.record().shards) EXPECT_EQ(each.backups.size(), 1);
}

TEST_F(Clear, IsConfirmedBesideRemovesOnASlowEtcd) {
  Boot({.shards = 6});
  RunFor(5s);
  for (Process* server : Metas()) world().etcd.distance[server->index()] = 300ms;
  for (int i = 0; i < 7500; ++i) {
    world().scheduler.After(
        i * 20ms, [this] { client(1).Remove(world().NewItem(NamespaceId{2}).key.key, 5s, [](bool) {}); });
  }
  const Time end = world().scheduler.now() + 150s;
  for (const Item item = NewItem(); world().scheduler.now() < end; RunFor(1s)) {
    for (int clears = 0; clears < 3; ++clears) ASSERT_TRUE(Cleared(item));
  }
  world().etcd.distance.clear();
}

TEST_F(Clear, IsConfirmedAcrossABrokenLinkBetweenTwoLeaders) {
  Boot({.shards = 6});
  RunFor(5s);
  const Item item = Saved();
  for (size_t i = 0; i < 3; ++i) {
    Separate({Metas()[i]}, {Metas()[(i + 1) % 3]});
    RunFor(5s);
    ASSERT_TRUE(Cleared(item, 200ms));
    EXPECT_EQ(Put(item), PutResult::kStored);
    world().network.MendAll();
    RunFor(10s);
  }
}

}  // namespace
}  // namespace kvtarn::sim
