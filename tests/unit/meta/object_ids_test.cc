#include "meta/leader/object_ids.h"

#include <gtest/gtest.h>

namespace kvtarn::meta {
namespace {

TEST(ObjectIds, TellWhichIsTheYounger) {
  constexpr uint64_t kEra = kEpochsPerEra;
  const struct {
    std::string_view claim;
    uint64_t older_epoch, younger_epoch;
  } cases[] = {
      {"under one leader", 5, 5},
      {"across a failover", 5, 6},
      {"where the epoch's end wraps round", 4095, 4097},
      {"across a first recovery", 5, 13'725 * kEra + 1},
      {"across a first recovery of any size", 5, 3000 * kEra + 1},
      {"across a later recovery", 13'725 * kEra + 900, 13'726 * kEra + 1},
      {"where the era wraps round", 4094 * kEra + 900, 4096 * kEra + 1},
  };
  Random random(1);
  for (const auto& each : cases) {
    SCOPED_TRACE(each.claim);
    ObjectIds ids, successors;
    const ObjectId older = ids.Next(Epoch{each.older_epoch}, random);
    ObjectIds& issuer = each.older_epoch == each.younger_epoch ? ids : successors;
    const ObjectId younger = issuer.Next(Epoch{each.younger_epoch}, random);
    EXPECT_TRUE(ObjectIds::IsYounger(younger, older));
    EXPECT_FALSE(ObjectIds::IsYounger(older, younger));
    EXPECT_FALSE(ObjectIds::IsYounger(older, older));
  }
}

}  // namespace
}  // namespace kvtarn::meta
