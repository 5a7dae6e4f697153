#include "wire/meant_pool.h"

#include <gtest/gtest.h>

#include "wire/pinned.h"

namespace kvtarn {
namespace {

using Addresses = std::vector<std::string>;

constexpr Instant kStart = Instant{} + 1h;
constexpr Instant kAfterChance = kStart + PoolChoice::kChance;
constexpr Instant kAfterPatience = kStart + PoolChoice::kPatience;

wire::ShardMap MapOf(uint64_t pool, const Addresses& servers, bool has_nodes = true) {
  wire::ShardMap map;
  map.set_pool(pool);
  map.add_shards();
  map.set_has_nodes(has_nodes);
  for (const std::string& server : servers) map.add_servers()->set_address(server);
  return map;
}

TEST(PoolChoice, AsksEveryAddressAndTakesAPoolAsSoonAsMostHaveAnsweredForIt) {
  const Addresses all = {"x:1", "y:1", "z:1"};
  PoolChoice choice(all);
  choice.Begin(kStart);
  EXPECT_EQ(choice.Poll(kStart), all);
  EXPECT_TRUE(choice.Poll(kStart).empty());
  const wire::ShardMap map = MapOf(1, {"a:1", "b:1", "c:1"});
  EXPECT_FALSE(choice.Takes(kStart, "x:1", map));
  EXPECT_TRUE(choice.Takes(kStart, "y:1", map));
  EXPECT_FALSE(choice.CannotTell(kAfterPatience)) << "though a node may still be loading its memory";
}

TEST(PoolChoice, CountsItsDeadServersOnceTheyHaveFailedOrHadTheirChance) {
  const Addresses all = {"a:1", "b:1", "c:1"};
  const wire::ShardMap map = MapOf(1, all);
  PoolChoice silent(all);
  EXPECT_FALSE(silent.Takes(kStart, "a:1", map));
  PoolChoice refused = silent;
  refused.Disconnected(kStart, "b:1");
  EXPECT_FALSE(refused.Takes(kStart, "a:1", map));
  refused.Disconnected(kStart, "c:1");
  EXPECT_EQ(refused.Poll(kStart), all);
  EXPECT_TRUE(refused.Takes(kStart, "a:1", map));
  EXPECT_FALSE(silent.Takes(kAfterChance - 1ms, "a:1", map));
  EXPECT_TRUE(silent.Takes(kAfterChance, "a:1", map));
}

TEST(PoolChoice, NeverTakesAPoolWithHalfOfTheAddressesOrFewer) {
  for (const auto& node : {std::optional<PoolChoice::Node>(), std::optional(PoolChoice::Node())}) {
    for (const Addresses& all : {Addresses{"stale:1", "a:1"}, Addresses{"stale:1", "a:1", "b:1"},
                                 Addresses{"stale:1", "stale:1", "stale:1", "a:1"}}) {
      PoolChoice choice(all, node);
      for (Instant now = kStart; now < kStart + 1min; now += 100ms) {
        ASSERT_FALSE(choice.Takes(now, "stale:1", MapOf(2, {"stale:1"})));
        for (const std::string& address : choice.Poll(now)) {
          if (address != "stale:1") choice.Disconnected(now, address);
        }
        ASSERT_EQ(choice.CannotTell(now), now >= kAfterPatience);
      }
    }
  }
}

TEST(PoolChoice, GoesOnAskingAndTakesItsPoolOnceThatIsBack) {
  const Addresses all = {"stale:1", "a:1", "b:1"};
  PoolChoice choice(all);
  EXPECT_FALSE(choice.Takes(kStart, "stale:1", MapOf(2, {"stale:1"})));
  for (const Instant now : {kAfterPatience, kStart + 1h}) {
    EXPECT_EQ(choice.Poll(now), all);
    EXPECT_LE(choice.due(), now + 1s);
  }
  EXPECT_TRUE(choice.Takes(kStart + 1h, "a:1", MapOf(1, {"a:1", "b:1"})));
}

TEST(PoolChoice, LooksNamesUpBeforeItSaysNo) {
  PoolChoice choice({"10.0.0.1:1", "10.0.0.2:1"});
  const wire::ShardMap map = MapOf(1, {"a:1", "b:1"});
  EXPECT_FALSE(choice.Takes(kStart, "10.0.0.1:1", map));
  EXPECT_TRUE(choice.TakeToResolve().empty());
  EXPECT_FALSE(choice.Takes(kAfterChance, "10.0.0.1:1", map));
  EXPECT_TRUE(choice.TakeToResolve().contains("b:1"));
  choice.Resolved(kAfterChance, {{"b:1", {"10.0.0.2:1"}}});
  EXPECT_TRUE(choice.Takes(kAfterChance, "10.0.0.1:1", map));
}

TEST(PoolChoice, OnlyANodeTakesAPoolWithARivalAndNoNodes) {
  wire::ShardMap map = MapOf(1, {"a:1"}, /*has_nodes=*/false);
  map.set_rival(wire::ShardMap::HAS_RIVAL);
  for (const auto& node : {std::optional<PoolChoice::Node>(), std::optional(PoolChoice::Node())}) {
    PoolChoice choice({"a:1"}, node);
    EXPECT_FALSE(choice.Takes(kStart, "a:1", map));
    EXPECT_FALSE(choice.Takes(kAfterPatience - 1ms, "a:1", map));
    EXPECT_EQ(choice.Takes(kAfterPatience, "a:1", map), node.has_value());
  }
}

TEST(PoolChoice, ANodeWaitsForThePoolWhoseDataItHoldsWhileAnyAddressMayBeThatOnes) {
  const PoolChoice::Node holds_first{{PoolId{1}}};
  const wire::ShardMap other = MapOf(2, {"b:1", "c:1"});
  PoolChoice waits({"a:1", "b:1", "c:1"}, holds_first), moved({"b:1", "c:1"}, holds_first);
  for (const Instant now : {kStart, kStart + 1h}) {
    for (const char* address : {"b:1", "c:1"}) EXPECT_FALSE(waits.Takes(now, address, other));
  }
  EXPECT_FALSE(moved.Takes(kStart, "b:1", other));
  EXPECT_TRUE(moved.Takes(kStart, "c:1", other));
}

TEST(PoolChoice, PassesOverAServerThatItsFormerPoolStillLists) {
  const Addresses all = {"a:1", "b:1", "c:1"};
  PoolChoice choice(all);
  const wire::ShardMap former = MapOf(2, all, /*has_nodes=*/false);
  const wire::ShardMap real = MapOf(1, {"x:1", "y:1", "z:1"});
  EXPECT_FALSE(choice.Takes(kStart, "a:1", former));
  EXPECT_FALSE(choice.Takes(kStart, "b:1", real));
  EXPECT_TRUE(choice.Takes(kStart, "c:1", real));
  EXPECT_FALSE(choice.Takes(kStart + 1min, "a:1", former));
}

TEST(PoolChoice, AsksTheOtherAddressesOfAName) {
  PoolChoice choice({"name:1"});
  const Addresses pinned = {Pinned("fd::1", "name:1"), Pinned("fd::2", "name:1"), Pinned("fd::3", "name:1")};
  choice.Dialled(kStart, "name:1", pinned);
  EXPECT_EQ(choice.Poll(kStart), (Addresses{"name:1", pinned[1], pinned[2]}));
  EXPECT_FALSE(choice.Takes(kStart, "name:1", MapOf(2, {"[fd::1]:1"})));
  const wire::ShardMap pool = MapOf(1, {"[fd::1]:1", "[fd::2]:1", "[fd::3]:1"});
  EXPECT_FALSE(choice.Takes(kStart, pinned[1], pool));
  EXPECT_TRUE(choice.Takes(kStart, pinned[2], pool));
}

TEST(PoolChoice, ForgetsTheFailuresOfAnOutage) {
  const Addresses all = {"stale:1", "a:1", "b:1"};
  PoolChoice choice(all);
  for (const Instant end : {kStart, kStart + 1min}) {
    for (const std::string& address : all) choice.Disconnected(end, address);
    EXPECT_FALSE(choice.Takes(end, "stale:1", MapOf(2, all)));
    EXPECT_EQ(choice.Poll(end + 100ms), all);
  }
  const wire::ShardMap pool = MapOf(1, {"a:1", "b:1"});
  EXPECT_FALSE(choice.Takes(kStart + 1min + 100ms, "a:1", pool));
  EXPECT_TRUE(choice.Takes(kStart + 1min + 100ms, "b:1", pool));
}

}  // namespace
}  // namespace kvtarn
