#include <gmock/gmock.h>

#include "meta/control/recovery.h"
#include "unit/meta/replication/test_pool.h"

namespace kvtarn::meta {
namespace {

using ::testing::HasSubstr;

std::string Retire(TestPool& pool, int asked, int server, bool dead = false) {
  wire::Retire request;
  request.set_server("meta-" + std::to_string(server));
  request.set_dead(dead);
  return pool[asked].replicator->Retire("operator", request);
}

// Sends one of a Clear's two requests, and returns the answer.
wire::Message Clear(TestPool& pool, NamespaceId name_space, uint64_t cutoff = 0) {
  wire::ClearNamespace request;
  request.set_name_space(Raw(name_space));
  request.set_cutoff(cutoff);
  pool[0].told.clear();
  pool[0].replicator->Clear("client", request);
  pool.RunUntil([&] { return !pool[0].told.empty(); }, 1s);
  return pool[0].told.empty() ? wire::Message() : pool[0].told[0];
}

TEST(Membership, ShardsSpreadAsServersComeAndGo) {
  TestPool pool(1, 64);
  pool.write_chance = 0.02;
  for (int server = 1; server < 9; ++server) {
    pool.Start(server);
    ASSERT_TRUE(pool.Settle()) << server;
  }
  for (int server = 0; server < 8; ++server) {
    ASSERT_EQ(Retire(pool, 8, server), "");
    const size_t copies = std::min(kCopies, size_t{8} - server);
    const auto retired = [&] {
      for (const ShardRecord& shard : pool.record().shards) EXPECT_GE(shard.backups.size() + 1, copies);
      return pool[server].outcome.has_value();
    };
    ASSERT_LT(pool.RunUntil(retired), 5s) << server;
    EXPECT_TRUE(pool[server].outcome->ok());
    ASSERT_TRUE(pool.Settle()) << server;
  }
  EXPECT_EQ(pool.ledger.rebuilds, 0);
}

TEST(Membership, EveryShardGetsASecondCopyBeforeAnyGetsAThird) {
  TestPool pool(3, 64);
  ASSERT_TRUE(pool.Settle());
  const auto with_backups = [&](size_t count) {
    return std::ranges::count(pool.record().shards, count, [](auto& shard) { return shard.backups.size(); });
  };
  pool.Kill(1);
  pool.Kill(2);
  ASSERT_LT(pool.RunUntil([&] { return with_backups(0) == 64; }), 5s);
  pool.Start(1);
  pool.Start(2);
  ASSERT_LT(pool.RunUntil([&] { return with_backups(2) > 0; }), 20s);
  EXPECT_LE(with_backups(0), 4);  // Those are under way.
  EXPECT_TRUE(pool.Settle());
}

TEST(Membership, ASlowEtcdDoesNotSetThePaceOfCopying) {
  TestPool pool(3, 64);
  ASSERT_TRUE(pool.Settle());
  const auto every_shard_has = [&](size_t least, size_t most) {
    return [&pool, least, most] {
      return std::ranges::all_of(pool.record().shards, [&](const ShardRecord& shard) {
        return shard.backups.size() + 1 >= least && shard.backups.size() + 1 <= most;
      });
    };
  };
  pool[1].paused = pool[2].paused = true;
  ASSERT_LT(pool.RunUntil(every_shard_has(1, 1)), 5s);
  pool.etcd_delay = 150ms;
  pool.Heal();
  EXPECT_LT(pool.RunUntil(every_shard_has(2, 3)) / 1ms, 1500);
  EXPECT_LT(pool.RunUntil(every_shard_has(3, 3)) / 1ms, 1500);
  EXPECT_TRUE(pool.Settle());
}

TEST(Membership, ARetirementThatWouldDoHarmIsRefused) {
  TestPool pool(2);
  ASSERT_TRUE(pool.Settle());
  EXPECT_THAT(Retire(pool, 0, 7), HasSubstr("no metadata server is called"));
  EXPECT_THAT(Retire(pool, 0, 1, true), HasSubstr("still running"));
  pool.Kill(1);
  pool.Run(1s);
  EXPECT_THAT(Retire(pool, 0, 0), HasSubstr("no other"));
}

TEST(Membership, RetirementsThatAreAskedForTogetherLeaveOneServer) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  for (int server = 0; server < 3; ++server) ASSERT_EQ(Retire(pool, server, server), "");
  pool.Run(1s);
  EXPECT_EQ(std::ranges::count(pool.record().servers, false, &ServerRecord::retiring), 1);
}

TEST(Membership, ANameMovesOnlyFromAServerThatHasStopped) {
  TestPool pool(2);
  ASSERT_TRUE(pool.Settle());
  pool.Start(2, "meta-1");
  pool.Run(1s);
  ASSERT_TRUE(pool[2].outcome);
  EXPECT_THAT(std::string(pool[2].outcome->message()), HasSubstr("already called meta-1"));

  pool.Kill(1);
  pool.Start(2, "meta-1");
  pool.Run(4s);
  EXPECT_EQ(pool.Holds(2), 12);
}

TEST(Membership, ANameFencesNothing) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  for (int server = 0; server < 3; ++server) pool[server].paused = true;
  pool.Start(3, "meta-0");
  pool.Run(30s);
  ASSERT_FALSE(pool[3].outcome);
  EXPECT_EQ(pool.ledger.rebuilds, 0);

  pool.Kill(0);
  wire::Retire request;
  request.set_server(pool.record().servers[1].name);
  request.set_dead(true);
  EXPECT_THAT(request.server(), HasSubstr("meta-0@"));
  ASSERT_EQ(pool[3].replicator->Retire("operator", request), "");
  pool.Run(10s);
  EXPECT_EQ(pool.Leads(3), 12);
}

TEST(Membership, AServerThatHasLostItsNameHandsOverAndStops) {
  TestPool pool(1);
  ASSERT_TRUE(pool.Settle());
  pool[0].paused = true;
  pool.Start(1, "meta-0");
  pool.Run(10s);
  pool[0].paused = false;
  ASSERT_LT(pool.RunUntil([&] { return pool[0].outcome.has_value(); }), 10s);
  EXPECT_THAT(std::string(pool[0].outcome->message()), HasSubstr("taken the name"));
  EXPECT_EQ(pool.Leads(1), 12);
  EXPECT_EQ(pool.ledger.rebuilds, 0);
}

TEST(Membership, StoppingEveryServerAtOnceWaitsForNobody) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  for (int server = 0; server < 3; ++server) pool[server].replicator->Stop(pool.now());
  EXPECT_LT(pool.RunUntil([&] { return pool[0].outcome && pool[1].outcome && pool[2].outcome; }), 100ms);
}

TEST(Clear, IsAnsweredOnlyOnceEveryLeaderKnows) {
  constexpr NamespaceId kSpace{7};
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  pool[2].paused = true;
  const uint64_t first = Clear(pool, kSpace).cutoffs().at(0).generation();
  EXPECT_EQ(pool.Leads(2), 0);
  EXPECT_EQ(pool[1].index->log().CurrentGeneration(kSpace), Generation{first});
  EXPECT_FALSE(pool[1].index->log().IsCleared(kSpace, Generation{}));
  ASSERT_EQ(Clear(pool, kSpace, first).dones_size(), 1);
  EXPECT_TRUE(pool[1].index->log().IsCleared(kSpace, Generation{}));
  EXPECT_FALSE(pool[1].index->log().IsCleared(kSpace, Generation{first}));

  const uint64_t second = Clear(pool, kSpace).cutoffs().at(0).generation();
  ASSERT_EQ(Clear(pool, kSpace, second).dones_size(), 1);
  ASSERT_EQ(Clear(pool, kSpace, first).dones_size(), 1);       // A late repeat changes nothing.
  EXPECT_EQ(Clear(pool, kSpace, UINT64_MAX).dones_size(), 0);  // Nor does a cutoff that nobody gave.

  for (int server = 0; server < 3; ++server) pool.Start(server);
  ASSERT_TRUE(pool.Settle());
  const ShardLog& log = pool[2].index->log();
  EXPECT_EQ(log.CurrentGeneration(kSpace), Generation{second});
  EXPECT_TRUE(log.IsCleared(kSpace, Generation{first}));
  EXPECT_FALSE(log.IsCleared(kSpace, Generation{second}));
  EXPECT_FALSE(log.IsCleared(NamespaceId{8}, Generation{}));
}

// No node says anything here. The server is started after the loss, or sleeps through it, or is cut off.
TEST(Clear, TakesTheGenerationsThatEtcdHasLost) {
  constexpr NamespaceId kSpace{7};
  for (const std::string_view way : {"started", "paused", "cut"}) {
    TestPool pool(1);
    ASSERT_TRUE(pool.Settle());
    ASSERT_EQ(Clear(pool, kSpace).cutoffs_size(), 1);
    pool.Run(100ms);
    const uint64_t lost = pool.record().version + 250;

    pool[0].paused = way == "paused";
    pool[0].cut_from_etcd = way == "cut";
    pool.Run(2s);
    pool[0].paused = pool[0].cut_from_etcd = false;
    if (way == "started") pool.Start(0);
    ASSERT_TRUE(pool.Settle());
    const uint64_t cutoff = Clear(pool, kSpace).cutoffs().at(0).generation();
    ASSERT_EQ(Clear(pool, kSpace, cutoff).dones_size(), 1);
    EXPECT_TRUE(pool[0].index->log().IsCleared(kSpace, Generation{lost})) << way;
    EXPECT_FALSE(pool.record().Contains(lost)) << way;
    EXPECT_TRUE(pool.record().eras.Before(Epoch{lost}, pool.record().shards[0].epoch)) << way;
  }
}

TEST(Eras, AFullOneIsFollowedByAnother) {
  TestPool pool(1, 1);
  ASSERT_TRUE(pool.Settle());
  PoolRecord nearly_full = pool.record();
  nearly_full.version = Eras::BaseOf(nearly_full.version) + Eras::kMaxCount - 3;
  pool.etcd_value = Serialize(nearly_full);
  pool.Run(1s);
  for (int i = 0; i < 5; ++i) ASSERT_EQ(Clear(pool, NamespaceId{7}).cutoffs_size(), 1);
  EXPECT_EQ(Eras::NumberOf(pool.record().version), Eras::NumberOf(nearly_full.version) + 1);
  EXPECT_TRUE(pool.record().Contains(nearly_full.version + 1));
}

TEST(Clear, KeepsItsRoomHoweverManyQuotasComeAndGo) {
  TestPool pool(1, 1);
  ASSERT_TRUE(pool.Settle());
  const auto set = [&](int tenant, uint64_t limit_bytes) {
    wire::SetQuota request;
    request.set_pattern(std::to_string(tenant) + "/*");
    request.set_limit_bytes(limit_bytes);
    request.set_as_of(pool.record().version);
    pool[0].replicator->SetQuota("operator", request);
    pool.Run(20ms);
  };
  set(0, 1);
  set(0, 0);
  const Generation first = pool.record().prefixes.at("0/*").generation;
  for (int tenant = 1; tenant < 300; ++tenant) {
    set(tenant, 1);
    set(tenant, 0);
  }
  EXPECT_EQ(pool.record().prefixes.size(), 129);
  EXPECT_GT(pool.record().prefixes.at("*").generation, first);
  EXPECT_EQ(pool.record().prefixes.at("*").cleared_before, Generation{});
}

TEST(Recovery, AServerThatFindsEtcdBehindStops) {
  for (const bool wiped : {false, true}) {
    TestPool pool(3);
    ASSERT_TRUE(pool.Settle());
    const std::string old_disk = wiped ? "" : pool.etcd_value;
    pool.Kill(2);
    ASSERT_TRUE(pool.Settle());
    pool.etcd_value = old_disk;
    pool.Run(1s);
    for (int server = 0; server < 2; ++server) {
      ASSERT_TRUE(pool[server].outcome);
      EXPECT_THAT(std::string(pool[server].outcome->message()), HasSubstr("etcd is behind"));
    }
    EXPECT_EQ(pool.etcd_value, old_disk);
  }
}

TEST(Recovery, PassesEveryEpochThatWasUsedAndRebuildsEveryShard) {
  TestPool pool(3);
  ASSERT_TRUE(pool.Settle());
  const PoolRecord old_disk = pool.record();
  pool.Start(0);
  ASSERT_TRUE(pool.Settle());
  const PoolRecord lost = pool.record();

  for (int server = 0; server < 3; ++server) pool.Start(server);
  pool.etcd_value = Serialize(Recovered(old_disk, 0));
  ASSERT_TRUE(pool.Settle());
  EXPECT_EQ(pool.ledger.rebuilds, 12);
  const PoolRecord record = pool.record();
  EXPECT_TRUE(record.eras.Before(lost.version, record.version));
  for (size_t i = 0; i < lost.shards.size(); ++i) {
    EXPECT_TRUE(record.eras.Before(lost.shards[i].epoch, record.shards[i].epoch));
    EXPECT_TRUE(record.IsHeld(lost.shards[i].epoch) && record.IsHeld(old_disk.shards[i].epoch));
    EXPECT_FALSE(record.IsHeld(record.shards[i].epoch));
  }
}

TEST(Recovery, PassesEveryEarlierRecoveryFromWhicheverDisk) {
  const PoolRecord disk{.version = 7, .shards = {{.epoch = Epoch{3}}}};
  const PoolRecord twice = Recovered(Recovered(disk, 1), 2);
  const PoolRecord later = Recovered(disk, 3);
  EXPECT_TRUE(later.eras.Before(twice.version, later.version));
  EXPECT_TRUE(later.eras.Before(twice.shards[0].epoch, later.shards[0].epoch));
}

TEST(Recovery, AServerThatItOverlookedFailsSoThatItIsStartedAgain) {
  TestPool pool(2);
  ASSERT_TRUE(pool.Settle());
  pool.etcd_value = Serialize(Recovered(pool.record(), 0));
  pool.Run(2s);
  for (int server = 0; server < 2; ++server) {
    ASSERT_TRUE(pool[server].outcome);
    EXPECT_THAT(std::string(pool[server].outcome->message()), HasSubstr("recovered"));
  }
}

}  // namespace
}  // namespace kvtarn::meta
