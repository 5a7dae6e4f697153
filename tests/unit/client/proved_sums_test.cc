#include "client/proved_sums.h"

#include <gtest/gtest.h>

namespace kvtarn::client {
namespace {

TEST(ProvedSums, KnowsOnlyTheVeryThreeAndForgetsTheOldest) {
  ProvedSums proved;
  for (uint64_t n = 0; n <= 2 * ProvedSums::kLeast; ++n) proved.Add({.low = n}, {.low = 1}, {.low = 2});
  EXPECT_FALSE(proved.Has({.low = 0}, {.low = 1}, {.low = 2}));
  const Checksum kept{.low = ProvedSums::kLeast};
  EXPECT_TRUE(proved.Has(kept, {.low = 1}, {.low = 2}));
  EXPECT_FALSE(proved.Has(kept, {.low = 3}, {.low = 2}));
  EXPECT_FALSE(proved.Has(kept, {.low = 1}, {.low = 3}));
}

}  // namespace
}  // namespace kvtarn::client
