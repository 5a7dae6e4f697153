// Lookups that leave by a quick round, while the log is held up.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

// Too short for anybody to be suspected, or for a request to be sent again.
constexpr Duration kMoment = Timing().resend / 2;

class QuickRound : public Scenario {
 protected:
  // The key is settled, and the client knows its leader.
  Item Settled() {
    const Item item = Saved();
    RunFor(2 * kTiming.copy_heartbeat);
    return item;
  }

  // Loses the batches that go to these servers. Heartbeats and quick rounds still arrive.
  void LoseLogTo(const Processes& servers) {
    world().network.filter = [servers](Packet& packet) {
      if (!packet.message->has_replication() || std::ranges::count(servers, &packet.to) == 0) return true;
      auto rest = std::make_shared<wire::Message>(*packet.message);
      rest->mutable_replication()->clear_batches();
      packet.message = std::move(rest);
      return true;
    };
  }

  StopReason LookUpBriefly(const Item& item) { return world().Lookup(client(1), item, kMoment); }

  void Replace(MetaHost& server) {
    server.Kill();
    ASSERT_TRUE(RunUntil([&] {
      const MetaHost* heir = world().LeaderOf(ShardId{});
      return heir != nullptr && heir != &server;
    }));
  }

  // The check `lease` fails if that frees the replicas too soon.
  void Remove(const Item& item) {
    ASSERT_TRUE(world().ConfirmsRemove(client(), item));
    ASSERT_TRUE(RunUntil([&] { return ReplicasOf(item).empty(); }));
  }
};

TEST_F(QuickRound, HitsAndMissesNeedNoLogButEveryBackup) {
  Boot({});
  const Item item = Settled();
  LoseLogTo(Metas());
  EXPECT_EQ(LookUpBriefly(item), StopReason::kNone);
  EXPECT_EQ(LookUpBriefly(world().NewItem()), StopReason::kMiss);
  backup(1).Pause();
  EXPECT_EQ(LookUpBriefly(item), StopReason::kTimeout);
  StopHolding();
}

TEST_F(QuickRound, TheLogTakesOverTheLeasesAndAnswersOfAQuickRoundThatIsLost) {
  Boot({});
  const Item item = Settled();
  Hold([](const Packet& packet) { return !packet.message->quick_rounds().empty(); });
  EXPECT_EQ(LookUpBriefly(item), StopReason::kNone);
  EXPECT_TRUE(Reached("quick_round_given_up"));
  Replace(leader());
  StopHolding();
  Remove(item);
}

TEST_F(QuickRound, AnHeirKeepsALeaseThatItsLogLacks) {
  Boot({});
  const Item item = Settled();
  LoseLogTo(Metas());
  ASSERT_EQ(LookUpBriefly(item), StopReason::kNone);
  Replace(leader());
  StopHolding();
  Remove(item);
}

TEST_F(QuickRound, SoDoesOneThatHadNotHeardThatTheRecordWasCommitted) {
  Boot({});
  Settled();
  const Item item = NewItem();
  // No later batch tells the backups.
  Hold([](const Packet& packet) {
    return std::ranges::count(packet.message->verdicts(), wire::Verdict::PUBLISHED, &wire::Verdict::outcome) >
           0;
  });
  BeginPut(item);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  LoseLogTo(Metas());
  ASSERT_EQ(LookUpBriefly(item), StopReason::kNone);
  Replace(leader());
  Release();
  Remove(item);
}

TEST_F(QuickRound, SoDoesTheHeirsHeir) {
  Boot({});
  const Item item = Settled();
  LoseLogTo(Metas());
  ASSERT_EQ(LookUpBriefly(item), StopReason::kNone);
  Replace(leader());
  StopHolding();
  Saved();
  Replace(leader());
  Remove(item);
}

TEST_F(QuickRound, ALearnerThatHasItsSnapshotClosesTheShortcut) {
  Boot({});
  const Item item = Settled();
  MetaHost& learner = backup(1);
  learner.Kill();
  ASSERT_TRUE(RunUntil([&] { return shard().backups.size() == 1; }));
  bool proposed = false;
  world().etcd.intercept = [&](Process&, const meta::PoolRecord& desired, const auto&) {
    const bool lists_learner = desired.shards[0].backups.size() == 2;
    proposed |= lists_learner;
    return lists_learner;
  };
  learner.Start();
  ASSERT_TRUE(RunUntil([&] { return proposed; }));
  LoseLogTo({&learner});
  EXPECT_EQ(LookUpBriefly(item), StopReason::kTimeout);
  StopHolding();
  world().etcd.intercept = nullptr;
}

TEST_F(QuickRound, AnObjectIsNotShownUntilTheBackupsHaveItsRecord) {
  Boot({});
  Settled();
  const Item item = NewItem();
  Hold([](const Packet& packet) { return !packet.message->publishes().empty(); });
  const auto& result = BeginPut(item);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  LoseLogTo(Metas());
  world().network.Deliver(held_.front());
  EXPECT_EQ(LookUpBriefly(item), StopReason::kTimeout);
  StopHolding();
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  EXPECT_EQ(LookUpBriefly(item), StopReason::kNone);
}

TEST_F(QuickRound, AKeyDoesNotMissUntilTheBackupsHaveItsRemove) {
  Boot({});
  const Item item = Settled();
  ASSERT_EQ(LookUpBriefly(item), StopReason::kNone);
  Hold([](const Packet& packet) {
    return std::ranges::any_of(packet.message->removes(), &wire::Remove::has_cutoff);
  });
  client().Remove(item.key.key, 5s, [](bool) {});
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  LoseLogTo(Metas());
  world().network.Deliver(held_.front());
  EXPECT_EQ(LookUpBriefly(item), StopReason::kTimeout);
  StopHolding();
  EXPECT_EQ(Lookup(item), StopReason::kMiss);
}

TEST_F(QuickRound, AnHeirTakesNoShortcutUntilItsBackupsHaveItsTail) {
  Boot({});
  const Item item = Settled();
  LoseLogTo(Metas());
  Replace(leader());
  RunFor(kTiming.resend);
  EXPECT_EQ(LookUpBriefly(item), StopReason::kTimeout);
  EXPECT_EQ(LookUpBriefly(item), StopReason::kTimeout);
  StopHolding();
}

// Only the heir's desk is heard by the deposed leader.
TEST_F(QuickRound, ADeposedLeaderDoesNotHitAfterItsHeirHasConfirmedARemove) {
  Boot({.metas = 2});
  const Item item = Settled();
  ASSERT_EQ(LookUpBriefly(item), StopReason::kNone);
  MetaHost& deposed = leader();
  MetaHost& heir = backup(0);
  Separate({&client(1)}, {&heir});
  Separate({&client()}, {&deposed});
  deposed.Freeze();
  world().etcd.Cut(deposed);
  Hold([&](const Packet& packet) { return &packet.to == &deposed && packet.message->has_replication(); });
  ASSERT_TRUE(world().ConfirmsRemove(client(), item));
  deposed.Resume();
  EXPECT_EQ(LookUpBriefly(item), StopReason::kTimeout);
  StopHolding();
}

}  // namespace
}  // namespace kvtarn::sim
