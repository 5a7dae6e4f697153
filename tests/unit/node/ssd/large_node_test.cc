// A node with more replicas than it may touch in one turn, since it sends no heartbeat meanwhile.
#include <gtest/gtest.h>

#include "node/storage_node.h"
#include "unit/node/node_fixture.h"
#include "unit/node/ssd/fake_disk.h"

namespace kvtarn::node {
namespace {

constexpr uint64_t kCount = 3 * kReplicasPerStep + 1;

class LargeNodeTest : public testing::Test {
 protected:
  static CatalogueEntry EntryOf(uint64_t n, uint64_t granule_bytes) {
    const std::byte zero[1] = {};
    return {ReplicaId{n + 1},
            {.key = {.high = n}, .id = ObjectId{n + 1}, .size_bytes = 1},
            PayloadSum({std::span(zero)}),
            {{n % kCount * granule_bytes, granule_bytes}}};
  }

  LargeNodeTest() {
    for (uint64_t n = 0; n < kCount; ++n) disk_.catalogue.push_back(EntryOf(n, kSectorBytes));
  }

  void Join() {
    wire::Message message;
    message.mutable_map()->set_pool(1);
    message.mutable_map()->add_servers()->set_address("meta:1");
    message.mutable_map()->add_shards()->set_leader("meta:1");
    node_.Receive(now_, "meta:1", message);
  }

  // Takes turns for as long as the node asks for one at once. Returns the most that `count` changed in one.
  uint64_t Settle(const std::function<uint64_t()>& count) {
    uint64_t most = 0;
    for (bool more = true; more;) {
      const uint64_t before = count();
      more = node_.Poll(now_) <= now_;
      most = std::max(most, std::max(before, count()) - std::min(before, count()));
    }
    return most;
  }
  uint64_t Settle() {
    return Settle([&] { return node_.table().size(); });
  }

  void Start() {
    Join();
    disk_.Finish(now_);
    Settle();
  }
  wire::NodeStats Stats() { return node_.Status(now_).stats(); }

  Instant now_ = Instant() + 1h;
  std::vector<std::byte> memory_{1 << 20};
  HandMover mover_{now_};
  FakeDisk disk_{kCount * kSectorBytes};
  StorageNode node_{
      {.name = "node", .address = "node:1", .meta_servers = {"meta:1"}}, memory_, mover_, {&disk_}};
};

TEST_F(LargeNodeTest, TakesUpItsMemoryAndItsCatalogueInSteps) {
  KeptMemory kept{PoolId{1}};
  for (uint64_t n = kCount; n < 2 * kCount; ++n)
    kept.replicas.push_back({EntryOf(n, LimitsFor(memory_.size(), 1).granule_bytes)});
  node_.RestoreMemory(kept);
  Join();
  EXPECT_EQ(node_.table().size(), kReplicasPerStep);
  EXPECT_EQ(node_.KeepMemory(now_).replicas.size(), kCount);  // A stop just now would lose none.
  EXPECT_LE(Settle(), kReplicasPerStep);

  disk_.Finish(now_);
  EXPECT_EQ(node_.table().size(), kCount + kReplicasPerStep);
  EXPECT_TRUE(node_.drive(0).opening());
  EXPECT_LE(Settle(), kReplicasPerStep);
  EXPECT_TRUE(node_.drive(0).sound());
  EXPECT_EQ(node_.table().size(), 2 * kCount);
}

TEST_F(LargeNodeTest, GivesUpADriveInStepsAndIsInDoubtUntilThen) {
  disk_.closed_cleanly = false;  // So the scrubber asks something of it, which it never answers.
  Start();
  const uint64_t incarnation = node_.Status(now_).incarnation();
  while (!node_.drive(0).failed()) node_.Poll(now_ += 100ms);
  EXPECT_GT(Stats().replicas(), 0);
  EXPECT_EQ(Stats().ssd_drives_in_doubt(), 1);
  EXPECT_EQ(node_.Status(now_).incarnation(), incarnation);

  EXPECT_LE(Settle(), kReplicasPerStep);
  EXPECT_EQ(Stats().replicas(), 0);
  EXPECT_EQ(Stats().ssd_drives_in_doubt(), 0);
  EXPECT_NE(node_.Status(now_).incarnation(), incarnation);
}

TEST_F(LargeNodeTest, DoubtsADriveInSteps) {
  Start();
  std::ranges::fill(disk_.bytes, std::byte{1});
  node_.Poll(now_ += 1h);
  ASSERT_EQ(disk_.pending.size(), 1);  // The routine round has begun.
  disk_.Finish(now_);
  EXPECT_LE(Stats().unchecked_replicas(), kReplicasPerStep + 1);
  EXPECT_LE(Settle([&] { return Stats().unchecked_replicas(); }), kReplicasPerStep);
  EXPECT_EQ(Stats().unchecked_replicas(), kCount);
}

TEST_F(LargeNodeTest, ChecksAnIdleDriveWithoutResting) {
  disk_.closed_cleanly = false;
  Start();
  for (uint64_t batch = 0; batch <= kCount / 256; ++batch) {
    disk_.Finish(now_ += 100ms);
    Settle();
  }
  EXPECT_EQ(Stats().unchecked_replicas(), 0);
}

TEST(ReplicaTable, DrivesShareTheRecordsAndTheFullestGivesWay) {
  ReplicaTable table({}, {.drives = 2, .ssd_replicas = 1000}, /*secret=*/1);
  const DriveId old_drive{0}, new_drive{1};
  for (const DriveId drive : {old_drive, new_drive}) table.OpenDrive(drive, 1 << 30, kSectorBytes);
  for (uint64_t n = 0; n <= 1000; ++n) {
    const Replica* restored =
        table.Restore(wire::SSD, ReplicaId{n + 1}, {.size_bytes = 1}, {}, {{n * kSectorBytes, kSectorBytes}},
                      n < 900 ? old_drive : new_drive);
    ASSERT_NE(restored, nullptr);
  }
  // What the drives hold is kept beyond the limit, but nothing new is taken until they are below it.
  Replica& fresh = *table.Add(ReplicaId{2000}, {.size_bytes = 1}, wire::SSD, new_drive);
  EXPECT_FALSE(table.Reserve(fresh));
  EXPECT_EQ(table.CapacityOf(new_drive), 101 * kSectorBytes);
  table.Drop(*table.Find(ReplicaId{1001}));
  EXPECT_FALSE(table.Reserve(fresh));
  table.Drop(*table.Find(ReplicaId{1}));
  EXPECT_EQ(table.CapacityOf(old_drive), 900 * kSectorBytes);
  EXPECT_EQ(table.CapacityOf(new_drive), 101 * kSectorBytes);
  EXPECT_TRUE(table.Reserve(fresh));
}

Object RunOf(uint64_t group, uint32_t members) {
  std::vector<RunMember> list(members);
  for (uint64_t i = 0; i < members; ++i) list[i] = {.high = group + i * (kShardBits + 1), .low = i};
  return {.key = {.high = group, .low = UINT64_MAX},
          .size_bytes = members,
          .member_count = members,
          .members = RunMembers(list)};
}

TEST(ReplicaTable, MemoryLendsItsPagesToRecordsBeyondTheirShare) {
  constexpr uint64_t kRuns = 10'000;  // Each counts as three records, of 320 bytes.
  std::vector<std::byte> memory(16 << 20);
  ReplicaTable table(memory, {.drives = 1, .ssd_replicas = 3000, .lendable_replicas = 3 * kRuns - 3000},
                     /*secret=*/1);
  uint64_t released_bytes = 0;
  table.OnExposedSpaceFreed([&](std::span<std::byte> pages) { released_bytes += pages.size(); });
  table.OpenDrive({}, 1 << 30, kSectorBytes);
  for (uint64_t n = 1; n <= kRuns + 1; ++n) {
    ASSERT_EQ(table.Reserve(*table.Add(ReplicaId{n}, RunOf(n, 16), wire::SSD)), n <= kRuns);
    table.SettleLoan();
  }
  EXPECT_EQ(released_bytes, 8 << 20);
  EXPECT_EQ(table.memory().free_bytes(), memory.size() - released_bytes);

  for (uint64_t n = 1001; n <= kRuns; ++n) table.Drop(*table.Find(ReplicaId{n}));
  table.SettleLoan();
  EXPECT_EQ(table.memory().free_bytes(), memory.size());
}

TEST(ReplicaTable, HoldsTheMembersOfARun) {
  ReplicaTable table({}, {}, /*secret=*/1);
  const Object run = RunOf(7, 3);
  table.Add(ReplicaId{1}, run, wire::MEMORY);
  table.SetShardCount(64);
  EXPECT_TRUE(table.Holds(run.KeyAt(2)));
  EXPECT_FALSE(table.Holds(RunOf(7, 4).KeyAt(3)));
  table.Drop(*table.Find(ReplicaId{1}));
  EXPECT_FALSE(table.Holds(run.KeyAt(2)));
}

}  // namespace
}  // namespace kvtarn::node
