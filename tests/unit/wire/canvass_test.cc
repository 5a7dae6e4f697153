#include "wire/canvass.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "wire/pinned.h"

namespace kvtarn {
namespace {

using Addresses = std::vector<std::string>;

wire::ShardMap MapOf(uint64_t pool, const Addresses& servers) {
  wire::ShardMap map;
  map.set_pool(pool);
  map.set_has_nodes(true);
  for (const std::string& server : servers) map.add_servers()->set_address(server);
  return map;
}

bool Lists(const wire::ShardMap& map, const std::string& address) {
  return std::ranges::count(map.servers(), address, &wire::ShardMap::Server::address) > 0;
}

// Two pools, and for each of a caller's addresses: which of them answers there, and which list it.
struct World {
  static constexpr int kSilent = 2;
  static constexpr int kStatesOfAddress = 3 * 2 * 2;

  World(size_t size, int number) {
    for (size_t i = 0; i < size; ++i, number /= kStatesOfAddress) {
      const int state = number % kStatesOfAddress;
      addresses.push_back(std::to_string(i) + ":1");
      answerer.push_back(state / 4);
      for (const int pool : {0, 1}) {
        if ((state >> pool & 1) != 0) maps[pool].add_servers()->set_address(addresses.back());
      }
    }
  }

  // By a caller that has the outcomes of these addresses, as bits. It knows only the pools that have
  // answered.
  bool Allows(int pool, unsigned heard) const {
    Canvass canvass(addresses);
    bool known = false;
    for (size_t i = 0; i < addresses.size(); ++i) {
      if ((heard >> i & 1) == 0) continue;
      canvass.answers()[addresses[i]] = answerer[i] == kSilent ? wire::ShardMap() : maps[answerer[i]];
      known |= answerer[i] == pool;
    }
    return known && canvass.Means(maps[pool].pool());
  }

  size_t Count(const auto& holds) const {
    size_t count = 0;
    for (size_t i = 0; i < addresses.size(); ++i) count += holds(answerer[i], addresses[i]) ? 1 : 0;
    return count;
  }

  Addresses addresses;
  std::vector<int> answerer;
  std::array<wire::ShardMap, 2> maps = {MapOf(1, {}), MapOf(2, {})};
};

void Check(const World& world) {
  const size_t size = world.addresses.size();
  const unsigned all = (1U << size) - 1;
  const bool allowed = world.Allows(0, all);
  ASSERT_FALSE(allowed && world.Allows(1, all)) << "both pools may be changed";
  for (unsigned heard = 0; heard < all; ++heard)
    ASSERT_TRUE(allowed || !world.Allows(0, heard)) << "the order of the answers decides";

  const size_t foreign = world.Count([&](int answerer, const std::string& address) {
    return answerer == 1 || (answerer == World::kSilent && !Lists(world.maps[0], address));
  });
  ASSERT_FALSE(allowed && 2 * foreign >= size) << "a neighbour is changed";

  const size_t own = world.Count([&](int answerer, const std::string& address) {
    return answerer == 0 ||
           (answerer == World::kSilent && Lists(world.maps[0], address) && !Lists(world.maps[1], address));
  });
  const bool answers = std::ranges::count(world.answerer, 0) > 0;
  ASSERT_TRUE(allowed || !answers || 2 * own <= size) << "a sound pool is refused";
}

TEST(Canvass, EveryArrangementOfTwoPoolsAtUpToFourAddresses) {
  int worlds = 1;
  for (size_t size = 1; size <= 4; ++size) {
    worlds *= World::kStatesOfAddress;
    for (int number = 0; number < worlds; ++number)
      ASSERT_NO_FATAL_FAILURE(Check(World(size, number))) << size << " addresses, world " << number;
  }
}

TEST(Canvass, HungServersCountOnceTheyHaveHadTheirChance) {
  const Addresses all = {"a:1", "b:1", "c:1"};
  const wire::ShardMap pool = MapOf(1, all);
  Canvass canvass(all);
  canvass.answers()["c:1"] = pool;
  EXPECT_FALSE(canvass.Means(pool.pool()));
  EXPECT_TRUE(canvass.Means(pool.pool(), /*waited=*/true));
  canvass.answers()["a:1"] = pool;
  EXPECT_TRUE(canvass.Means(pool.pool()));
}

TEST(Canvass, ADeadServerCountsUnderAnyOfItsNames) {
  const wire::ShardMap pool = MapOf(1, {"a:1", "b:1", "10.0.0.3:1"});
  Canvass canvass({"a:1", "10.0.0.2:1", "c:1", "stale:1", "10.0.0.9:1"});
  canvass.answers()["a:1"] = pool;
  EXPECT_FALSE(canvass.Means(pool.pool(), /*waited=*/true));
  EXPECT_TRUE(canvass.ToResolve().contains("b:1") && canvass.ToResolve().contains("c:1"));
  canvass.Resolved({{"b:1", {"10.0.0.2:1"}}, {"c:1", {"10.0.0.3:1"}}, {"stale:1", {"10.0.0.4:1"}}});
  EXPECT_TRUE(canvass.Means(pool.pool(), /*waited=*/true));
}

TEST(Canvass, AServerWithTheWrongEtcdHasNoAddress) {
  wire::ShardMap stranger = MapOf(2, {"a:1"});
  stranger.set_has_nodes(false);
  stranger.set_rival(wire::ShardMap::HAS_RIVAL);
  Canvass canvass({"a:1"});
  canvass.answers()["a:1"] = stranger;
  EXPECT_FALSE(canvass.Means(stranger.pool()));
}

TEST(Canvass, ARetiredAddressCountsUnlessAnotherPoolHasAServerThere) {
  wire::ShardMap pool = MapOf(1, {"a:1"});
  Canvass canvass({"a:1", "b:1", "c:1", "d:1"});
  canvass.answers()["a:1"] = pool;
  EXPECT_FALSE(canvass.Means(1, /*waited=*/true));
  for (const char* former : {"b:1", "c:1"}) pool.add_former_addresses(former);
  canvass.answers()["a:1"] = pool;
  EXPECT_FALSE(canvass.Means(1));
  EXPECT_TRUE(canvass.Means(1, /*waited=*/true));
  canvass.answers()["d:1"] = MapOf(2, {"b:1", "c:1", "d:1"});
  EXPECT_FALSE(canvass.Means(1, /*waited=*/true));
  EXPECT_TRUE(canvass.Means(2, /*waited=*/true));
}

TEST(Canvass, AnAddressCountsOnceHoweverItIsGiven) {
  const wire::ShardMap neighbour = MapOf(2, {"10.0.0.1:1"});
  Canvass canvass({"10.0.0.1:1", "10.0.0.1:1", "name:1", "10.0.0.2:1"});
  canvass.Dialled("name:1", {Pinned("10.0.0.1", "name:1")});
  canvass.answers() = {{"10.0.0.1:1", neighbour}, {"name:1", neighbour}, {"10.0.0.2:1", {}}};
  EXPECT_FALSE(canvass.Means(neighbour.pool()));
}

}  // namespace
}  // namespace kvtarn
