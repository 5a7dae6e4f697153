// Pools whose drives are nearly empty, in which no eviction has a cause
// (docs/pieces.md#what-may-cause-an-eviction). Each test draws many shapes of pool.
#include <gtest/gtest.h>

#include "sim/ailing_drives.h"
#include "sim/world.h"

namespace kvtarn::sim {
namespace {

constexpr uint32_t kObjectBytes = 4 * node::kSectorBytes;
constexpr uint64_t kSeeds = 12;

Settings DrawPool(uint64_t seed) {
  Scheduler dice(~seed, false);
  Settings settings{.metas = 1, .racks = 0, .clients = 4, .object_bytes = kObjectBytes};
  settings.nodes = dice.Between(3, 6);
  settings.replicas = dice.Chance(0.7) ? 0 : 2;
  settings.memory_bytes = dice.Between(12, 24) * kObjectBytes;
  settings.drives = dice.Between(2, 4);
  return settings;
}

void Start(World& world) {
  world.Heal();
  ASSERT_TRUE(world.Await(60s, [&] { return world.Ready(); }));
}

std::vector<Item> Save(World& world, size_t count) {
  std::vector<Item> items;
  while (items.size() < count)
    EXPECT_EQ(world.Put(world.clients[0], items.emplace_back(world.NewItem())), PutResult::kStored);
  return items;
}

void ReadTogether(World& world, const std::vector<Item>& prompt) {
  const auto served = std::make_shared<size_t>();
  for (ClientHost& client : world.clients)
    client.Restore(prompt, 5s,
                   [served](const ReadResult& result) { *served += result.stopped_by == StopReason::kNone; });
  EXPECT_TRUE(world.Await(5s, [&] { return *served == world.clients.size(); }));
}

Settings DrawBudgetedPool(uint64_t seed) {
  Settings settings = DrawPool(seed);
  settings.ssd_bytes = 12 * settings.memory_bytes / settings.drives;
  settings.drive_writes_per_day = node::kDefaultDriveWritesPerDay;
  settings.link_bytes_per_s = 10 * kObjectBytes;  // So that a few readers are a crowd.
  return settings;
}

TEST(BesideRoom, OneDriveOfSeveralHangsUnderAStreamOfPuts) {
  constexpr uint64_t kPuts = 700;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Settings settings = DrawPool(seed);
    settings.ssd_bytes = kPuts * kObjectBytes;
    World world(seed, settings, false);
    Start(world);
    ForbidEvictions(world);
    uint64_t stored = 0;
    for (uint64_t i = 0; i < kPuts; ++i) {
      if (i == kPuts / 5) world.nodes[0].disks()[0].Lag(world.scheduler.Between(2s, 5s));
      world.clients[0].Publish({world.NewItem()}, 10s,
                               [&](const auto& results) { stored += results[0] == PutResult::kStored; });
      world.RunFor(10ms);
    }
    world.RunFor(10s);
    EXPECT_EQ(world.scheduler.failure(), "");
    EXPECT_EQ(stored, kPuts);
  }
}

TEST(BesideRoom, CrowdsReadUnderTheDefaultBudget) {
  for (uint64_t seed = 1; seed <= 10 * kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, DrawBudgetedPool(seed), false);
    for (ClientHost& client : world.clients)
      client.settings.local_node = world.nodes[client.index() % 2].name();
    Start(world);
    Save(world, world.scheduler.Between(10, 80));  // These may outrun the budget.
    const std::vector<Item> prompt = Save(world, 10);
    world.RunFor(3s);
    ForbidEvictions(world);
    for (int round = 0; round < 4; ++round) {
      ReadTogether(world, prompt);
      world.RunFor(world.scheduler.Spread(10ms, 20s));
    }
    EXPECT_EQ(world.scheduler.failure(), "");
  }
}

TEST(BesideRoom, PutsThatTakeTurnsWithCrowdsStillMeetTheBudget) {
  Settings settings = DrawBudgetedPool(1);
  settings.nodes = 3;
  settings.replicas = 1;  // So that no node makes room on another.
  World world(1, settings, false);
  for (ClientHost& client : world.clients) client.settings.local_node = world.nodes[0].name();
  Start(world);
  uint64_t settled_loan = 0;
  for (int round = 0; round < 12; ++round) {
    if (round == 8) settled_loan = world.nodes[0].Stats().ssd_loan_bytes();
    Save(world, 40);
    ReadTogether(world, Save(world, 10));
    world.RunFor(20s);
  }
  EXPECT_EQ(world.scheduler.failure(), "");
  // Beyond half of the memory, what copies have emptied is kept for them, so they borrow no more.
  EXPECT_GT(world.nodes[0].Stats().ssd_loan_bytes(), world.settings.memory_bytes / 2);
  EXPECT_LE(world.nodes[0].Stats().ssd_loan_bytes(), settled_loan);
  EXPECT_LT(world.nodes[0].Stats().ssd_loan_bytes(), world.settings.memory_bytes * 3 / 2);
}

}  // namespace
}  // namespace kvtarn::sim
