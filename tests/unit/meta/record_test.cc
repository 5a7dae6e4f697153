#include "meta/control/record.h"

#include <gmock/gmock.h>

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

TEST(PoolRecord, CountsAnObjectAsOfTheFirstRecoveryAfterItsEpochAtTheLatest) {
  constexpr Generation kFast{uint64_t{1} << 50};
  const PoolRecord before = {.id = PoolId{1}, .version = 9, .shards = {{.epoch = Epoch{3}}}};
  const PoolRecord first = Recovered(before, 1000);
  PoolRecord record = ParseRecord(Serialize(Recovered(first, 2000))).value();

  EXPECT_EQ(record.GenerationForClears(Generation{5}, Epoch{3}), Generation{5});
  EXPECT_EQ(record.GenerationForClears(kFast, Epoch{999}), Generation{first.version});
  EXPECT_EQ(record.GenerationForClears(kFast, Epoch{1000}), Generation{record.version});
  EXPECT_EQ(record.GenerationForClears(kFast, Epoch{2000}), kFast);

  for (uint64_t floor = 3000; floor < 3100; ++floor) record = Recovered(record, floor);
  EXPECT_EQ(record.recoveries.size(), 16);
  EXPECT_EQ(record.recoveries.back().version, record.version);
}

}  // namespace
}  // namespace kvtarn::meta
