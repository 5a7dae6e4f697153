#include "meta/leader/nodes/fullness.h"

#include <gtest/gtest.h>

#include <initializer_list>

namespace kvtarn::meta {
namespace {

class FullnessTest : public testing::Test {
 protected:
  // Each node has 100 bytes, of which it uses so many.
  bool FilledAt(std::initializer_list<uint64_t> used, uint64_t relay_bytes = 0,
                bool room_may_return = false) {
    Fullness::Census census;
    for (const uint64_t bytes : used) {
      wire::NodeStats stats;
      stats.set_memory_bytes(100);
      stats.set_memory_used_bytes(bytes);
      stats.set_relay_bytes(relay_bytes);
      census.Add(stats);
    }
    fullness_.Update(census, room_may_return);
    return fullness_.filled();
  }

  Fullness fullness_;
};

TEST_F(FullnessTest, APoolFillsAtSevenEighthsUnlessAFifthOfItHasRoom) {
  EXPECT_FALSE(FilledAt({}));
  EXPECT_FALSE(FilledAt({87, 87, 87, 87, 87}));
  EXPECT_FALSE(FilledAt({99, 99, 99, 99, 75}));
  EXPECT_FALSE(FilledAt({99, 99, 99, 99, 99}, /*relay_bytes=*/15));
  EXPECT_FALSE(FilledAt({99, 99, 99, 99}, 0, /*room_may_return=*/true));
  EXPECT_TRUE(FilledAt({99, 97, 95, 86, 82}));
}

TEST_F(FullnessTest, GapsAreNoRoomUntilAQuarterIsFree) {
  ASSERT_TRUE(FilledAt({99, 99, 99, 99, 99}));
  EXPECT_TRUE(FilledAt({99, 90, 80, 70, 60}));
  EXPECT_FALSE(FilledAt({99, 75, 70, 70, 60}));
  EXPECT_FALSE(FilledAt({99, 90, 80, 70, 60}));
}

TEST_F(FullnessTest, NewNodesAreRoomUntilTheyAreNearlyFull) {
  ASSERT_TRUE(FilledAt({99, 99, 99, 99}));
  for (const uint64_t used : {0, 50, 75}) EXPECT_FALSE(FilledAt({99, 99, 99, 99, used}));
}

}  // namespace
}  // namespace kvtarn::meta
