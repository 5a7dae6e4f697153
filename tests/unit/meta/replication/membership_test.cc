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
  return pool[asked].replicator->petitions().Retire("operator", request);
}

// Returns once the request is answered.
Duration Clear(TestPool& pool, NamespaceId name_space, uint64_t clear_id) {
  wire::ClearNamespace request;
  request.set_name_space(Raw(name_space));
  request.set_clear_id(clear_id);
  pool[0].told.clear();
  pool[0].replicator->petitions().Clear("client", request);
  return pool.RunUntil([&] { return !pool[0].told.empty() && pool[0].told[0].dones_size() == 1; }, 3s);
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
  ASSERT_LT(Clear(pool, kSpace, 11), 1s);
  EXPECT_EQ(pool.Leads(2), 0);
  const Generation first = pool[1].index->log().CurrentGeneration(kSpace);
  EXPECT_NE(first, Generation{});

  ASSERT_LT(Clear(pool, kSpace, 22), 1s);
  const Generation second = pool[1].index->log().CurrentGeneration(kSpace);
  EXPECT_NE(second, first);
  ASSERT_LT(Clear(pool, kSpace, 11), 1s);  // A late repeat changes nothing.

  for (int server = 0; server < 3; ++server) pool.Start(server);
  ASSERT_TRUE(pool.Settle());
  EXPECT_EQ(pool[2].index->log().CurrentGeneration(kSpace), second);
  EXPECT_EQ(pool[2].index->log().CurrentGeneration(NamespaceId{8}), Generation{});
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
  EXPECT_GT(pool.record().version, lost.version);
  for (size_t i = 0; i < lost.shards.size(); ++i)
    EXPECT_GT(pool.record().shards[i].epoch, lost.shards[i].epoch);
}

}  // namespace
}  // namespace kvtarn::meta
