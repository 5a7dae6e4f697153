#include "meta/control/record.h"

#include <gmock/gmock.h>

#include "meta/control/record.pb.h"
#include "meta/control/recovery.h"

namespace kvtarn::meta {
namespace {

TEST(PoolRecord, KeepsWhatALaterReleaseAdded) {
  const PoolRecord known = {.id = PoolId{1}, .version = 1, .default_replicas = 2, .shards = {ShardRecord{}}};
  const std::string added = "\xC2\x3E\x05later";  // Field 1000, a string.

  PoolRecord changed = ParseRecord(Serialize(known) + added).value();
  ++changed.version;

  EXPECT_THAT(Serialize(changed), testing::EndsWith(added));
  EXPECT_EQ(ParseRecord(Serialize(changed)), changed);
}

stored::Pool OfFormat1() {
  stored::Pool pool;
  pool.set_id_in_format_1(1);
  pool.set_version(2500);
  pool.add_shards()->set_epoch(2001);
  return pool;
}

TEST(PoolRecord, CountsAnObjectAsOfTheFirstClockRecoveryAfterItsEpochAtTheLatest) {
  constexpr Generation kFast{uint64_t{1} << 39};
  stored::Pool pool = OfFormat1();
  for (const uint64_t clock : {1000, 2000}) {
    auto& recovery = *pool.add_clock_recoveries();
    recovery.set_version(clock);
    recovery.set_epoch(clock);
  }
  const PoolRecord record =
      *ParseRecord(Serialize(Recovered(ParseRecord(pool.SerializeAsString()).value(), 1)));

  EXPECT_EQ(record.GenerationForClears(Generation{5}, Epoch{3}), Generation{5});
  EXPECT_EQ(record.GenerationForClears(kFast, Epoch{999}), Generation{1000});
  EXPECT_EQ(record.GenerationForClears(kFast, Epoch{1000}), Generation{2000});
  EXPECT_EQ(record.GenerationForClears(kFast, Epoch{2000}), kFast);
  EXPECT_TRUE(record.Contains(2500));
  EXPECT_FALSE(record.Contains(2501));
}

TEST(PoolRecord, LacksTheIdWithoutWhichProgramsOfFormat1RefuseIt) {
  stored::Pool written;
  ASSERT_TRUE(written.ParseFromString(Serialize(ParseRecord(OfFormat1().SerializeAsString()).value())));
  EXPECT_EQ(written.id_in_format_1(), 0);
  EXPECT_EQ(written.id(), 1);
}

TEST(PoolRecord, RefusesTheFirstReleaseAndLaterFormatsByName) {
  stored::Pool first = OfFormat1(), later = OfFormat1();
  first.add_namespaces()->set_random_generation(77);
  later.set_format(3);
  for (const auto& [pool, name] : {std::pair(first, "release 0.1.0"), std::pair(later, "format 3")}) {
    EXPECT_FALSE(ParseRecord(pool.SerializeAsString()));
    EXPECT_THAT(std::string(WhyNotARecord(pool.SerializeAsString()).message()), testing::HasSubstr(name));
  }
}

}  // namespace
}  // namespace kvtarn::meta
