#include "meta/control/record_store.h"

#include <gtest/gtest.h>

namespace kvtarn::meta {
namespace {

constexpr Timing kTiming;

// Glances and reads are answered separately, as a starved member and etcd's log might answer them.
struct TwoFacedEtcd : Etcd {
  void Glance(Done done) override { glance = std::move(done); }
  void Read(Done done) override { read = std::move(done); }
  void Swap(std::string, std::string, Done) override { ADD_FAILURE(); }
  Done glance;
  Done read;
};

std::string Version(uint64_t version) {
  return Serialize({.id = PoolId{1}, .version = version, .default_replicas = 2, .shards = {ShardRecord{}}});
}

TEST(RecordStore, OnlyEtcdsLogCanShowThatItIsBehind) {
  for (const uint64_t logged : {74, 75, 76}) {
    TwoFacedEtcd etcd;
    int answers = 0;
    RecordStore record_store(etcd, kTiming, {[](Instant, const PoolRecord&) {}, [&](Instant) { ++answers; }});
    record_store.Overhear(Instant(), Version(75));
    record_store.Glance();
    etcd.glance(Instant(), Version(74));
    ASSERT_TRUE(record_store.verdict().ok() && record_store.busy());
    EXPECT_EQ(answers, 0);

    etcd.read(Instant(), Version(logged));
    EXPECT_EQ(record_store.verdict().ok(), logged >= 75);
    EXPECT_EQ(answers, logged >= 75);
    EXPECT_EQ(record_store.record().version, std::max<uint64_t>(logged, 75));
  }
}

TEST(RecordStore, APeerIsNotBelievedThatAnEpochHasASecondLeader) {
  TwoFacedEtcd etcd;
  RecordStore record_store(etcd, kTiming, {[](Instant, const PoolRecord&) {}, [](Instant) {}});
  record_store.Overhear(Instant(), Version(1));
  PoolRecord next = record_store.record();
  next.version = 2;
  next.shards[0].leader = Incarnation{7};
  record_store.Overhear(Instant(), Serialize(next));
  EXPECT_EQ(record_store.record().version, 1);
  next.shards[0].epoch = Epoch{1};
  record_store.Overhear(Instant(), Serialize(next));
  EXPECT_EQ(record_store.record().version, 2);
}

TEST(RecordStore, APeersLostHistoryIsNotBelievedForHavingForgottenThisEra) {
  const PoolRecord backup = ParseRecord(Version(1)).value();
  const auto after_eras = [&](size_t count, uint64_t tag) {
    PoolRecord record = backup;
    for (size_t i = 0; i < count; ++i) {
      record.BeginEra(tag);
      ++record.version;
    }
    return record;
  };
  const PoolRecord own = after_eras(1, /*tag=*/1);
  TwoFacedEtcd etcd;
  RecordStore record_store(etcd, kTiming, {[](Instant, const PoolRecord&) {}, [](Instant) {}});
  record_store.Overhear(Instant(), Serialize(own));
  const PoolRecord lost = after_eras(Eras::kMostKept + 2, /*tag=*/2);
  ASSERT_TRUE(ParseRecord(Serialize(lost)).value().Contains(own.version));
  record_store.Overhear(Instant(), Serialize(lost));
  EXPECT_EQ(record_store.record().version, own.version);
}

}  // namespace
}  // namespace kvtarn::meta
