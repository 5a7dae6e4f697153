#include "meta/control/record.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace kvtarn::meta
