#include <gtest/gtest.h>

#include "unit/meta/replication/test_pool.h"

namespace kvtarn::meta {
namespace {

void InjectFault(TestPool& pool) {
  const int number = static_cast<int>(pool.random.Below(pool.size()));
  const int other = static_cast<int>(pool.random.Below(pool.size()));
  TestPool::Server& server = pool[number];
  const std::function<void()> faults[] = {
      [&] { pool.Kill(number); },
      [&] { pool.Start(number); },
      [&] { pool.Start(number); },
      [&] { server.replicator ? server.replicator->Stop(pool.now()) : void(); },
      [&] { server.index ? server.index->Spoil() : void(); },
      [&] { server.paused = !server.paused; },
      [&] { server.cut_from_etcd = !server.cut_from_etcd; },
      [&] { server.swaps_are_held = !server.swaps_are_held; },
      [&] { server.unheard_by.insert(other); },
      [&] { server.extra_delay = pool.random.Below(400) * 1ms; },
      [&] { pool.Cut(number, other); },
      [&] { pool.Isolate(number); },
      [&] { pool.LandHeldSwaps(); },
      [&] { pool.Heal(); },
      [&] { pool.Heal(); },
  };
  faults[pool.random.Below(std::size(faults))]();
}

// Each seed of GoogleTest's chooses 60 of ours. For a campaign: --gtest_shuffle --gtest_repeat=100.
TEST(RandomFaults, NoAnswerIsWrongAndThePoolRecovers) {
  const int first = GTEST_FLAG_GET(shuffle) ? 60 * testing::UnitTest::GetInstance()->random_seed() : 0;
  for (int seed = first; seed < first + 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    TestPool pool(1 + seed % 5, 1 + seed % 7, seed);
    pool.loss = seed % 3 * 0.1;
    pool.jitter = seed % 4 * 8ms;
    for (int fault = 0; fault < 40; ++fault) {
      InjectFault(pool);
      pool.Run(Duration(pool.random.Below(Duration(10ms).count() << pool.random.Below(10))));
    }
    pool.Heal();
    pool.loss = 0;
    pool.Run(3s);
    for (int server = 0; server < pool.size(); ++server) {
      if (!pool[server].replicator) pool.Start(server);
    }
    EXPECT_TRUE(pool.Settle());
  }
}

}  // namespace
}  // namespace kvtarn::meta
