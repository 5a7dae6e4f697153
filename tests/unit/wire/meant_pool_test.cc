#include "wire/meant_pool.h"

#include <gtest/gtest.h>

#include "wire/pinned.h"

namespace kvtarn {
namespace {

using Addresses = std::vector<std::string>;

constexpr Instant kStart = Instant{} + 1h;

wire::ShardMap MapOf(uint64_t pool, const Addresses& servers, bool has_nodes = true) {
  wire::ShardMap map;
  map.set_pool(pool);
  map.add_shards();
  map.set_has_nodes(has_nodes);
  for (const std::string& server : servers) map.add_servers()->set_address(server);
  return map;
}

TEST(PoolChoice, TakesAtOnceAPoolThatListsMostAddresses) {
  PoolChoice choice({"a:1", "b:1", "stale:1"});
  EXPECT_TRUE(choice.Takes(kStart, "a:1", MapOf(1, {"a:1", "b:1", "c:1"})));
  EXPECT_EQ(choice.due(), kNever);
}

TEST(PoolChoice, DoesNotWaitForOneSilentAliasOfThree) {
  PoolChoice choice({"x:1", "y:1", "z:1"});
  const wire::ShardMap map = MapOf(1, {"a:1", "b:1", "c:1"});
  EXPECT_FALSE(choice.Takes(kStart, "x:1", map));
  EXPECT_EQ(choice.TakeDue(kStart), (Addresses{"x:1", "y:1", "z:1"}));
  EXPECT_TRUE(choice.TakeDue(kStart).empty());
  EXPECT_TRUE(choice.Takes(kStart, "y:1", map));
}

TEST(PoolChoice, WaitsForStaleAddressesOnlyUntilTheyFailOrHaveHadTheirTime) {
  PoolChoice silent({"a:1", "b:1", "c:1"});
  const wire::ShardMap map = MapOf(1, {"a:1"});
  EXPECT_FALSE(silent.Takes(kStart, "a:1", map));
  EXPECT_EQ(silent.TakeDue(kStart).size(), 3U);
  PoolChoice refused = silent;
  refused.Failed("b:1");
  EXPECT_FALSE(refused.Takes(kStart, "a:1", map));
  refused.Failed("c:1");
  EXPECT_TRUE(refused.Takes(kStart, "a:1", map));
  EXPECT_TRUE(silent.Takes(kStart + PoolChoice::kBriefPatience, "a:1", map));
}

TEST(PoolChoice, OnlyANodeTakesAPoolWithNoNodesAndFewOfItsAddresses) {
  for (const auto caller : {PoolChoice::Caller::kClient, PoolChoice::Caller::kNode}) {
    PoolChoice choice({"a:1", "b:1", "c:1"}, caller);
    const wire::ShardMap map = MapOf(1, {"a:1"}, /*has_nodes=*/false);
    EXPECT_FALSE(choice.Takes(kStart, "a:1", map));
    EXPECT_EQ(choice.TakeDue(kStart).size(), 3U);
    EXPECT_EQ(choice.Takes(kStart + PoolChoice::kPatience, "a:1", map), caller == PoolChoice::Caller::kNode);
  }
}

TEST(PoolChoice, NeverTakesTheWorseOfTwoClaims) {
  const Addresses all = {"a:1", "b:1", "c:1"};
  PoolChoice choice(all);
  const wire::ShardMap former = MapOf(2, all, /*has_nodes=*/false);
  const wire::ShardMap real = MapOf(1, {"x:1", "y:1", "z:1"});
  EXPECT_FALSE(choice.Takes(kStart, "a:1", former));
  EXPECT_EQ(choice.TakeDue(kStart), all);
  EXPECT_FALSE(choice.Takes(kStart, "b:1", real));
  EXPECT_FALSE(choice.Takes(kStart + 1min, "a:1", former));
  EXPECT_TRUE(choice.Takes(kStart + 1min, "b:1", real));
  EXPECT_EQ(choice.Best(), 1U);
}

TEST(PoolChoice, AsksTheOtherAddressesOfAName) {
  PoolChoice choice({"name:1"});
  const Addresses pinned = {Pinned("fd::1", "name:1"), Pinned("fd::2", "name:1"), Pinned("fd::3", "name:1")};
  choice.Dialled(kStart, "name:1", pinned);
  EXPECT_TRUE(choice.TakeDue(kStart).empty());
  EXPECT_EQ(choice.TakeDue(kStart + 1s), (Addresses{"name:1", pinned[1], pinned[2]}));
  wire::ShardMap neighbour = MapOf(2, {"[fd::1]:1"});
  neighbour.set_rival(wire::ShardMap::HAS_RIVAL);
  EXPECT_FALSE(choice.Takes(kStart + 1s, "name:1", neighbour));
  EXPECT_TRUE(choice.Takes(kStart + 1s, pinned[1], MapOf(1, {"[fd::1]:1", "[fd::2]:1", "[fd::3]:1"})));
}

TEST(PoolChoice, GivesATieToTheAddressListedFirst) {
  const Addresses seeds = {"z:1", "a:1"};
  for (const uint64_t pool : {1U, 3U}) {
    for (const char* listed_as : {"z:1", "alias:1"}) {
      for (const size_t first : {0U, 1U}) {
        const std::vector maps = {MapOf(pool, {listed_as}), MapOf(2, {"a:1"})};
        PoolChoice choice(seeds);
        EXPECT_FALSE(choice.Takes(kStart, seeds[first], maps[first]));
        EXPECT_FALSE(choice.Takes(kStart, seeds[1], maps[1]));
        EXPECT_TRUE(choice.Takes(kStart, seeds[0], maps[0]));
        EXPECT_EQ(choice.Best(), pool);
      }
    }
  }
}

TEST(PoolChoice, CountsAnAddressesTimeFromWhenItWasAsked) {
  PoolChoice choice({"a:1", "b:1"});
  const wire::ShardMap map = MapOf(1, {"a:1"});
  choice.Asked(kStart, "b:1");
  EXPECT_FALSE(choice.Takes(kStart, "a:1", map));
  const Instant later = kStart + 1min;
  EXPECT_FALSE(choice.Takes(later, "a:1", map));
  choice.Asked(later, "b:1");
  EXPECT_FALSE(choice.Takes(later + PoolChoice::kBriefPatience - 1ms, "a:1", map));
  choice.Asked(later + PoolChoice::kBriefPatience, "b:1");
  EXPECT_TRUE(choice.Takes(later + PoolChoice::kBriefPatience, "a:1", map));
}

TEST(PoolChoice, ForgetsTheFailuresOfAnOutage) {
  const Addresses all = {"stale:1", "a:1", "b:1"};
  const wire::ShardMap neighbour = MapOf(2, {"stale:1"});
  PoolChoice choice(all);
  for (const Instant end : {kStart, kStart + 1min}) {
    for (const std::string& address : all) choice.Failed(address);
    EXPECT_FALSE(choice.Takes(end, "stale:1", neighbour));
    choice.Failed("a:1");
    choice.Failed("b:1");
    EXPECT_FALSE(choice.Takes(end, "stale:1", neighbour));
    EXPECT_EQ(choice.TakeDue(end), all);
  }
  EXPECT_TRUE(choice.Takes(kStart + 1min, "a:1", MapOf(1, {"a:1", "b:1"})));
}

}  // namespace
}  // namespace kvtarn
