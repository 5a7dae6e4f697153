// Time here is simulated, so these bounds are the protocol's own and do not depend on the machine.
#include <gtest/gtest.h>

#include "unit/meta/replication/test_pool.h"

namespace kvtarn::meta {
namespace {

constexpr ShardId kShard{0};

TEST(Failover, PoolsOfEverySizeStartInOneEpoch) {
  for (const int servers : {1, 2, 3, 5, 9}) {
    SCOPED_TRACE(servers);
    TestPool pool(servers, 64);
    const auto first_epoch = [&] {
      return pool.etcd_value.empty() ? Epoch{} : pool.record().shards[0].epoch;
    };
    const Duration until_led = pool.RunUntil([&] { return first_epoch() != Epoch{}; });
    const Epoch first = first_epoch();
    EXPECT_LT(pool.RunUntilServing(), 600ms - until_led);
    ASSERT_TRUE(pool.Settle());
    EXPECT_EQ(pool.ledger.rebuilds, 0);
    if (servers > 3) continue;
    for (const ShardRecord& shard : pool.record().shards) EXPECT_EQ(shard.epoch, first);
  }
}

TEST(Failover, ServiceReturnsSoonAfterEachFault) {
  const struct {
    std::string_view fault;
    std::function<void(TestPool&)> inject;
    Duration bound;
  } scenarios[] = {
      {"killed", [](TestPool& pool) { pool.Kill(0); }, 100ms},
      {"restarted", [](TestPool& pool) { pool.Start(0); }, 100ms},
      {"told to stop", [](TestPool& pool) { pool[0].replicator->Stop(pool.now()); }, 100ms},
      {"paused", [](TestPool& pool) { pool[0].paused = true; }, 450ms},
      {"cut from its peers", [](TestPool& pool) { pool.Isolate(0); }, 450ms},
      {"unheard",
       [](TestPool& pool) {
         pool[0].unheard_by = {1, 2};
       },
       500ms},
      {"cut from one peer", [](TestPool& pool) { pool.Cut(0, 1); }, 450ms},
      {"two paused", [](TestPool& pool) { pool[0].paused = pool[1].paused = true; }, 750ms},
      {"one killed, one cut from etcd", [](TestPool& pool) { pool.Kill(0), pool[1].cut_from_etcd = true; },
       700ms},
  };
  for (const auto& scenario : scenarios) {
    SCOPED_TRACE(scenario.fault);
    TestPool pool(3, 64);
    ASSERT_TRUE(pool.Settle());
    scenario.inject(pool);
    EXPECT_LT(pool.RunUntilServing(), scenario.bound);
    pool.Run(8s);
    pool.Heal();
    if (!pool[0].replicator) pool.Start(0);
    EXPECT_TRUE(pool.Settle());
    EXPECT_EQ(pool.ledger.rebuilds, 0);
  }
}

TEST(Failover, ShardsGoOnWithTheirOldLeaderIfAFullEtcdRefusesTheSwap) {
  TestPool pool(3, 64);
  ASSERT_TRUE(pool.Settle());
  pool.etcd_full = pool[0].paused = true;
  pool.Run(1s);
  ASSERT_TRUE(pool.etcd_alarmed);
  pool.Heal();
  EXPECT_LT(pool.RunUntilServing(), 100ms);
  pool.etcd_full = false;
  pool.Kill(0);
  EXPECT_LT(pool.RunUntilServing(), 100ms);
}

TEST(Failover, ALeaderKeepsAShardWhoseHandoverAFullEtcdRefuses) {
  TestPool pool(3, 64);
  ASSERT_TRUE(pool.Settle());
  wire::Retire request;
  request.set_server("meta-0");
  ASSERT_EQ(pool[0].replicator->Retire("operator", request), "");
  ASSERT_LT(pool.RunUntil([&] { return pool.record().servers[0].retiring; }), 1s);
  pool.etcd_full = true;
  pool.Run(1s);
  ASSERT_TRUE(pool.etcd_alarmed);
  ASSERT_GT(pool.Leads(0), 0);
  EXPECT_LT(pool.RunUntilServing(2s), 100ms);
  pool.etcd_full = false;
  EXPECT_LT(pool.RunUntil([&] { return pool[0].outcome.has_value(); }), 5s);
}

TEST(Failover, ALeaderStaysStoppedWhileItsHandoverMayStillLand) {
  TestPool pool(3, 64);
  ASSERT_TRUE(pool.Settle());
  wire::Retire request;
  request.set_server("meta-0");
  pool[0].swaps_are_held = true;
  ASSERT_EQ(pool[1].replicator->Retire("operator", request), "");
  pool.Run(1s);
  ASSERT_FALSE(pool.held_swaps.empty());
  pool.etcd_full = true;
  pool[0].swaps_are_held = false;
  pool.Run(1s);
  EXPECT_EQ(pool.RunUntilServing(2s), Duration::max());
  pool.etcd_full = false;
  pool.LandHeldSwaps();
  EXPECT_LT(pool.RunUntilServing(), 1s);
}

TEST(Failover, ARefusalDoesNotDecideAnEarlierSwapThatTimedOut) {
  TestPool pool(3, 64);
  ASSERT_TRUE(pool.Settle());
  pool[0].paused = pool[1].swaps_are_held = pool[2].swaps_are_held = true;
  pool.Run(1s);
  ASSERT_FALSE(pool.held_swaps.empty());
  pool.etcd_full = true;
  pool[1].swaps_are_held = pool[2].swaps_are_held = false;
  pool.Run(1s);
  ASSERT_TRUE(pool.etcd_alarmed);
  pool.Heal();
  EXPECT_EQ(pool.RunUntilServing(2s), Duration::max());
  pool.etcd_full = false;
  pool.LandHeldSwaps();
  EXPECT_TRUE(pool.Settle());
}

TEST(Failover, TheLargerSideOfAPartitionKeepsEveryShard) {
  for (int seed = 0; seed < 20; ++seed) {
    TestPool pool(3, 12, seed);
    ASSERT_TRUE(pool.Settle());
    pool.Run(seed * 3ms);
    pool.Isolate(0);
    pool.Run(5s);
    EXPECT_EQ(pool.Holds(0), 0) << seed;
    EXPECT_EQ(pool.Leads(1), 6) << seed;
  }
}

TEST(Failover, AServerThatHasNoCopiesIsLeftOutForAsLongAsItIsSlow) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  pool[0].paused = true;
  pool.Run(4s);
  pool[0].paused = false;
  pool[0].extra_delay = 120ms;
  EXPECT_EQ(pool.RunUntil([&] { return pool.Holds(0) > 0; }), Duration::max());
  pool.Heal();
  EXPECT_TRUE(pool.Settle());
}

TEST(Failover, ServersThatAreAllFarApartKeepTheirCopies) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  const std::string before = pool.etcd_value;
  for (int server = 0; server < 3; ++server) pool[server].extra_delay = 60ms;
  pool.Run(10s);
  EXPECT_EQ(pool.etcd_value, before);
}

// Queues fill on every link, and stay full.
void Congest(TestPool& pool) {
  for (Duration delay = 10ms; delay <= 140ms; delay += 10ms) {
    for (int server = 0; server < 3; ++server) pool[server].extra_delay = delay;
    pool.Run(30ms);
  }
  pool.Run(4s);
}

TEST(Failover, CongestionDeposesNobody) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  pool.write_chance = 0;
  const std::string before = pool.etcd_value;
  Congest(pool);
  pool[0].unheard_by = {1, 2};
  pool.Run(600ms);
  pool[0].unheard_by = {};
  pool.Run(2s);
  EXPECT_EQ(pool.etcd_value, before);
}

// The queues of one rack's uplink fill, to 200 ms each way.
void CongestOnly(TestPool& pool, int server) {
  for (Duration delay = 20ms; delay <= 400ms; delay += 20ms) {
    pool[server].extra_delay = delay;
    pool.Run(30ms);
  }
  pool.Run(10s);
}

TEST(Failover, CongestionOfOneLinkAfterAnotherDeposesNobody) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  const std::string before = pool.etcd_value;
  for (int server = 0; server < 3; ++server) {
    CongestOnly(pool, server);
    EXPECT_LT(pool.RunUntilServing(), 1s);
    pool.Heal();
  }
  EXPECT_TRUE(pool.etcd_value == before);
}

TEST(Failover, AServerThatIsTooLateToStoreAPutIsLeftOutUntilThatEnds) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  for (Duration delay = 20ms; delay <= 600ms; delay += 20ms) {
    pool[0].extra_delay = delay;
    pool.Run(30ms);
  }
  pool.Run(2s);
  EXPECT_EQ(pool.Holds(0), 12);
  pool.Run(2s);
  EXPECT_EQ(pool.RunUntil([&] { return pool.Holds(0) > 0; }), Duration::max());
  pool.Heal();
  EXPECT_TRUE(pool.Settle());
}

TEST(Failover, AServerBehindACongestedLinkIsReplacedOnTimeWhenItFails) {
  const std::pair<std::string_view, std::function<void(TestPool&)>> faults[] = {
      {"killed", [](TestPool& pool) { pool.Kill(0); }},
      {"paused", [](TestPool& pool) { pool[0].paused = true; }},
      {"cut from its peers", [](TestPool& pool) { pool.Isolate(0); }},
  };
  for (const auto& [fault, inject] : faults) {
    SCOPED_TRACE(fault);
    TestPool pool(3);
    ASSERT_TRUE(pool.Settle());
    CongestOnly(pool, 0);
    ASSERT_EQ(pool.Leads(0), 4);
    inject(pool);
    // What it had sent is still on its way.
    EXPECT_LT(pool.RunUntil([&] { return pool.Holds(0) == 0; }), pool[0].extra_delay + 450ms);
    EXPECT_LT(pool.RunUntilServing(), 100ms);
  }
}

TEST(Failover, AServerBehindACongestedLinkTakesOverFromTheOthers) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  CongestOnly(pool, 0);
  pool.Kill(1);
  pool.Kill(2);
  EXPECT_LT(pool.RunUntilServing(), 750ms);
  EXPECT_EQ(pool.ledger.rebuilds, 0);
}

TEST(Failover, TheLastEchoThroughASuddenJamIsWaitedFor) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  pool.write_chance = 0;
  pool.Run(100ms);
  const std::string before = pool.etcd_value;
  pool[0].extra_delay = pool[1].extra_delay = 150ms;
  pool[2].extra_delay = 400ms;
  pool.Run(3s);
  EXPECT_EQ(pool.etcd_value, before);
}

TEST(Failover, TheLastServerOutOfAJamIsNotCalledSlow) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  const std::string before = pool.etcd_value;
  for (int server = 0; server < 3; ++server) pool[server].extra_delay = 100ms;
  pool.Run(5s);
  pool[0].extra_delay = pool[1].extra_delay = {};
  pool.Run(2s);
  EXPECT_EQ(pool.etcd_value, before);
}

TEST(Failover, PatienceIsBoundedAndComesOnlyOfCongestion) {
  const auto outages = [](TestPool& pool) {
    for (int server = 0; server < 3; ++server) {
      pool[server].paused = true;
      pool.Run(1s);
      pool[server].paused = false;
      pool.Run(200ms);
    }
  };
  const auto one_far_away = [](TestPool& pool) {
    pool[0].extra_delay = 250ms;
    pool.Run(2s);
  };
  const struct {
    std::string_view past;
    std::function<void(TestPool&)> inject;
    Duration since;
    Duration bound;
  } scenarios[] = {
      {"congestion", Congest, 0s, 1s},
      {"congestion, long ago", Congest, 20s, 450ms},
      {"each server paused in turn", outages, 0s, 450ms},
      {"only this server was late", one_far_away, 0s, 450ms},
  };
  for (const auto& scenario : scenarios) {
    SCOPED_TRACE(scenario.past);
    TestPool pool(3);
    ASSERT_TRUE(pool.Settle());
    scenario.inject(pool);
    pool.Heal();
    ASSERT_TRUE(pool.Settle());
    pool.Run(scenario.since);
    pool[0].paused = true;
    EXPECT_LT(pool.RunUntilServing(), scenario.bound);
  }
}

TEST(Failover, CongestionDoesNotDelayTheSurvivorOfTwoThatAreKilled) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  Congest(pool);
  pool.Heal();
  ASSERT_TRUE(pool.Settle());
  pool.Kill(0);
  pool.Kill(1);
  EXPECT_LT(pool.RunUntilServing(), 750ms);
}

TEST(Failover, ServersThatWerePausedTogetherBlameNobody) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  const PoolRecord before = pool.record();
  for (int server = 0; server < 3; ++server) pool[server].paused = true;
  pool.Run(5s);
  pool.Heal();
  pool.Run(2s);
  EXPECT_EQ(pool.record().servers, before.servers);
  EXPECT_EQ(pool.record().shards, before.shards);
  EXPECT_FALSE(pool.record().holding);
}

TEST(Failover, ShardsGoOnWithoutEtcdEvenAfterALongPause) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  for (int server = 0; server < 3; ++server) pool[server].cut_from_etcd = true;
  pool.Run(2s);
  EXPECT_LT(pool.RunUntilServing(), 100ms);
  pool[0].paused = true;
  pool.Run(2s);
  pool[0].paused = false;
  EXPECT_LT(pool.RunUntilServing(), 200ms);
}

TEST(Failover, AServerThatAloneLacksEtcdLosesItsShardsWheneverTheOthersCallsEnd) {
  for (const Duration delay : {0ms, 3ms, 17ms, 40ms}) {
    SCOPED_TRACE(ToMicros(delay));
    TestPool pool(3);
    pool.etcd_delay = delay;
    ASSERT_TRUE(pool.Settle());
    pool[0].cut_from_etcd = true;
    const Duration took = pool.RunUntil([&] { return pool.Leads(0) == 0; });
    EXPECT_GE(took, 3s);
    EXPECT_LT(took, 6s);
  }
}

TEST(Failover, APausedLeaderAnswersNothingWhenItWakes) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  pool[0].paused = pool[0].cut_from_etcd = true;
  pool.Isolate(0);
  pool.Run(2s);
  pool[0].inbox.clear();
  pool[0].paused = false;
  pool.Run(2s);
  EXPECT_EQ(pool.Leads(0), 0);
}

TEST(Failover, ATailThatReachedOneBackupIsReplaced) {
  TestPool pool(3, 1);
  ASSERT_TRUE(pool.Settle());
  const int leader = pool.LeaderOf(kShard);
  const PoolRecord record = pool.record();
  const int behind = std::stoi(record.Server(record.shards[0].backups.front())->address);
  pool[leader].unheard_by = {behind};
  pool.Run(100ms);
  pool.Kill(leader);
  ASSERT_LT(pool.RunUntilServing(), 1s);
  ASSERT_EQ(pool.LeaderOf(kShard), behind);
  pool.Run(1s);
  pool.Kill(behind);
  EXPECT_LT(pool.RunUntilServing(), 1s);
}

TEST(Failover, ABackupThatWasRemovedNeverLeadsWithItsCopy) {
  TestPool pool(2, 1);
  ASSERT_TRUE(pool.Settle());
  const int leader = pool.LeaderOf(kShard);
  pool[1 - leader].paused = true;
  pool.Isolate(leader);
  pool.Run(2s);
  pool.Kill(leader);
  pool.Heal();
  EXPECT_LT(pool.RunUntilServing(), 5s);
  EXPECT_EQ(pool.ledger.rebuilds, 1);
}

TEST(Failover, ASwapThatAddsABackupMayLandLate) {
  TestPool pool(3, 1);
  ASSERT_TRUE(pool.Settle());
  const int leader = pool.LeaderOf(kShard);
  const int learner = (leader + 1) % 3;
  pool.Kill(learner);
  ASSERT_TRUE(pool.Settle());
  pool[leader].swaps_are_held = true;
  pool.Start(learner);
  ASSERT_LT(pool.RunUntil([&] { return !pool.held_swaps.empty(); }), 1s);
  pool[leader].cut_from_etcd = true;
  pool[(leader + 2) % 3].cut_from_etcd = true;
  pool.Cut(leader, learner);
  pool.Run(2s);
  pool.LandHeldSwaps();
  ASSERT_EQ(pool.Holds(learner), 1);
  pool.Kill(leader);
  pool.Kill((leader + 2) % 3);
  EXPECT_LT(pool.RunUntilServing(), 2s);
  EXPECT_EQ(pool.ledger.rebuilds, 0);
}

TEST(Failover, ASpoiledCopyIsMadeAgain) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  pool[1].index->Spoil();
  EXPECT_TRUE(pool.Settle());
  EXPECT_EQ(pool.ledger.rebuilds, 0);
}

TEST(Rebuild, FollowsARestartOfEveryServer) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  for (int server = 0; server < 3; ++server) pool.Start(server);
  EXPECT_LT(pool.RunUntilServing(), 600ms);
  EXPECT_EQ(pool.ledger.rebuilds, 12);
  EXPECT_TRUE(pool.Settle());
}

TEST(Rebuild, WaitsForAFenceWhileTheOldSetServesWithoutEtcd) {
  TestPool pool(5, 1);
  ASSERT_TRUE(pool.Settle());
  std::vector<int> members, outsiders;
  for (int server = 0; server < 5; ++server) (pool.Holds(server) ? members : outsiders).push_back(server);
  for (const int member : members) {
    pool[member].cut_from_etcd = true;
    for (const int outsider : outsiders) pool.Cut(member, outsider);
  }
  pool.Run(10s);
  EXPECT_LT(pool.RunUntilServing(), 100ms);
  EXPECT_EQ(pool.ledger.rebuilds, 0);

  pool.Kill(members[0]);
  wire::Retire retire;
  retire.set_server("meta-" + std::to_string(members[0]));
  retire.set_dead(true);
  EXPECT_EQ(pool[outsiders[0]].replicator->Retire("operator", retire), "");
  pool.Run(100ms);
  EXPECT_LT(pool.RunUntilServing(), 5s);
  EXPECT_EQ(pool.ledger.rebuilds, 1);
}

TEST(Rebuild, ALoneLeaderThatCountsALearnerStillReadsEtcd) {
  TestPool pool(1, 1);
  ASSERT_TRUE(pool.Settle());
  pool.Start(1);  // It stays listed, so the leader is not the pool's sole server.
  ASSERT_TRUE(pool.Settle());
  pool.Kill(1);
  ASSERT_TRUE(pool.Settle());
  pool[0].swaps_are_held = true;
  pool.Start(1);
  ASSERT_LT(pool.RunUntil([&] { return !pool.held_swaps.empty(); }), 1s);
  pool[0].cut_from_etcd = pool[1].cut_from_etcd = true;
  pool.Start(2);
  pool.Isolate(2);
  pool.Run(6s);
  EXPECT_EQ(pool.LeaderOf(kShard), 2);
}

TEST(Rebuild, DoesNotHappenWhileALoneLeaderAnswersChallenges) {
  TestPool pool(2);
  ASSERT_TRUE(pool.Settle());
  pool.Isolate(0);
  pool.Run(15s);
  EXPECT_EQ(pool.ledger.rebuilds, 0);
}

TEST(Rebuild, ItsGracePeriodOutlivesItsFirstLeader) {
  for (const Duration lifetime : {0ms, 2ms, 1000ms}) {
    TestPool pool(3, 1);
    ASSERT_TRUE(pool.Settle());
    for (int server = 0; server < 3; ++server) pool.Start(server);
    pool.RunUntil([&] { return pool.record().shards[0].emptied_in > Epoch{1}; });
    pool.Run(lifetime);
    pool.Kill(pool.LeaderOf(kShard));
    EXPECT_LT(pool.RunUntilServing(), 1s);
  }
}

}  // namespace
}  // namespace kvtarn::meta
