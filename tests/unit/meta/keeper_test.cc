#include "meta/control/keeper.h"

#include <gtest/gtest.h>

namespace kvtarn::meta {
namespace {

// Reads and swaps are answered separately, as a starved member and etcd's log might answer them.
struct TwoFacedEtcd : Etcd {
  void Read(Done done) override { read = std::move(done); }
  void Swap(std::string expected, std::string desired, Done done) override {
    EXPECT_EQ(expected, desired);
    swap = std::move(done);
  }
  Done read;
  Done swap;
};

std::string Version(uint64_t version) {
  return Serialize({.id = PoolId{1}, .version = version, .default_replicas = 2, .shards = {ShardRecord{}}});
}

TEST(Keeper, OnlyEtcdsLogCanShowThatItIsBehind) {
  for (const uint64_t logged : {74, 75, 76}) {
    TwoFacedEtcd etcd;
    int answers = 0;
    Keeper keeper(etcd, Timing(), {[](Instant, const PoolRecord&) {}, [&](Instant) { ++answers; }});
    keeper.Overhear(Instant(), Version(75));
    keeper.Read();
    etcd.read(Instant(), Version(74));
    ASSERT_TRUE(keeper.verdict().ok() && keeper.busy());
    EXPECT_EQ(answers, 0);

    etcd.swap(Instant(), Version(logged));
    EXPECT_EQ(keeper.verdict().ok(), logged >= 75);
    EXPECT_EQ(answers, logged >= 75);
    EXPECT_EQ(keeper.record().version, std::max<uint64_t>(logged, 75));
  }
}

TEST(Keeper, APeerIsNotBelievedThatAnEpochHasASecondLeader) {
  TwoFacedEtcd etcd;
  Keeper keeper(etcd, Timing(), {[](Instant, const PoolRecord&) {}, [](Instant) {}});
  keeper.Overhear(Instant(), Version(1));
  PoolRecord next = keeper.record();
  next.version = 2;
  next.shards[0].leader = Incarnation{7};
  keeper.Overhear(Instant(), Serialize(next));
  EXPECT_EQ(keeper.record().version, 1);
  next.shards[0].epoch = Epoch{1};
  keeper.Overhear(Instant(), Serialize(next));
  EXPECT_EQ(keeper.record().version, 2);
}

}  // namespace
}  // namespace kvtarn::meta
