#include "node/ssd/read_places.h"

#include <gtest/gtest.h>

namespace kvtarn::node {
namespace {

using Need = ReadPlaces::Need;

TEST(ReadPlaces, PartiesThatHaveTheirShareHoldUpNoneThatLacksIts) {
  for (const bool one_tenant : {false, true}) {
    ReadPlaces places(100ms, 16);
    for (uint64_t name = 1; name <= 9; ++name)
      places.Add(name, {.tenant = one_tenant ? 1 : name, .token = name});
    for (uint64_t name = 1; name <= 8; ++name) {
      for (int place = 0; place < 2; ++place) {
        places.Want(name, Need::kOpened);
        ASSERT_TRUE(places.Next(Instant(), Need::kOpened));
      }
    }
    for (uint64_t name = 1; name <= 8; ++name) places.Want(name, Need::kOpened);
    ASSERT_FALSE(places.Next(Instant(), Need::kOpened));

    places.Want(9, Need::kOpened);
    EXPECT_EQ(places.Next(Instant(), Need::kOpened).value_or(ReadPlaces::Turn{}).name, 9);
  }
}

}  // namespace
}  // namespace kvtarn::node
