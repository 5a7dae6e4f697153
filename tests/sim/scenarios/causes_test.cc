// Full nodes, on which readers and impatient writers are no cause to evict while there is other room
// (docs/pieces.md#what-may-cause-an-eviction).
#include "base/fan_out_room.h"
#include "sim/ailing_drives.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Causes : public Scenario {
 protected:
  static constexpr uint32_t kBytes = 4 * node::kSectorBytes;
  static constexpr uint64_t kReplicasOfANode = 64;

  void BootNodes(uint32_t nodes, uint64_t ssd_bytes = 0) {
    Boot({.metas = 1,
          .nodes = nodes,
          .racks = 0,
          .clients = 4,
          .replicas = 1,
          .object_bytes = kBytes,
          .memory_bytes = kReplicasOfANode * kBytes,
          .ssd_bytes = ssd_bytes,
          .link_bytes_per_s = 10 * kBytes});  // So that a few readers are a crowd.
  }

  std::vector<Item> Save(size_t count) {
    std::vector<Item> items;
    while (items.size() < count) {
      EXPECT_EQ(Put(items.emplace_back(world().NewItem())), PutResult::kStored);
      RunFor(10ms);
    }
    return items;
  }

  // A prompt is relayed only if its holders are busier than the rest.
  std::vector<Item> OnFirstNode(std::vector<Item> items) {
    std::erase_if(items,
                  [&](const Item& item) { return HoldersOf(item) != Processes{&world().nodes.front()}; });
    return items;
  }

  // Each client is beside a node.
  void ReadInCrowd(const std::vector<Item>& prompt) {
    constexpr size_t kRestores = 4;
    for (size_t i = 0; i < world().clients.size(); ++i)
      client(i).settings.local_node = world().nodes[i].name();
    for (const Item& item : prompt) {
      size_t restored = 0;
      for (size_t i = 0; i < kRestores * world().clients.size(); ++i)
        client(i / kRestores).Restore({item}, 20s, [&](const ReadResult& result) {
          restored += result.count;
        });
      ASSERT_TRUE(RunUntil([&] { return restored == kRestores * world().clients.size(); }));
    }
  }

  // Each is larger than a node's headroom.
  std::vector<Item> SaveLargeOnFirstNode() {
    std::vector<Item> prompt;
    while (prompt.size() < 3) {
      Item item = world().NewItem();
      item.size_bytes = 6 * kBytes;
      EXPECT_EQ(Put(item), PutResult::kStored);
      if (!OnFirstNode({item}).empty()) prompt.push_back(item);
    }
    RunFor(2 * kTiming.claim_term);
    return prompt;
  }

  uint64_t Total(uint64_t (wire::NodeStats::*figure)() const) {
    uint64_t total = 0;
    for (const NodeHost& node : world().nodes) total += (node.Stats().*figure)();
    return total;
  }
  uint64_t Evictions() { return Total(&wire::NodeStats::evictions); }
  uint64_t BytesReceived() { return Total(&wire::NodeStats::payload_bytes_received); }

  void CrowdEvictsNothing(uint64_t ssd_bytes) {
    BootNodes(4, ssd_bytes);
    Save(5 * (kReplicasOfANode + ssd_bytes / kBytes));
    const std::vector<Item> prompt = OnFirstNode(Save(60));
    ASSERT_GT(Evictions(), 0);
    RunFor(100ms);  // So the nodes may still evict for those Puts.
    const uint64_t received = BytesReceived();
    ForbidEvictions(world());
    ReadInCrowd(prompt);
    EXPECT_GT(BytesReceived(), received) << "nothing was relayed";
    world().network.on_sent.pop_back();
  }
};

TEST_F(Causes, ACrowdIsRelayedThroughFullNodesAndEvictsNothing) { CrowdEvictsNothing(0); }

TEST_F(Causes, ACrowdEvictsNothingFromFullDrives) { CrowdEvictsNothing(kReplicasOfANode * kBytes); }

TEST_F(Causes, CrowdsEvictOnlyUntilThePoolIsNoLongerFull) {
  BootNodes(4);
  Save(5 * kReplicasOfANode);
  const std::vector<Item> prompt = SaveLargeOnFirstNode();
  const uint64_t evictions = Evictions();
  for (int crowd = 0; crowd < 8; ++crowd) {
    const uint64_t received = BytesReceived();
    ReadInCrowd(prompt);
    EXPECT_GT(BytesReceived(), received) << "nothing was relayed";
    RunFor(2 * LongestCopyLife(kTiming));
  }
  EXPECT_GT(Evictions(), evictions);
  for (const NodeHost& node : world().nodes)
    EXPECT_GE(node.Stats().memory_used_bytes(), (kReplicasOfANode * 2 / 3 - 2) * kBytes);
}

TEST_F(Causes, ACrowdEvictsNothingWhereQuotasMayTakeNineTenths) {
  BootNodes(4);
  world().SetQuota(leader(), kBytes);
  const std::vector<Item> prompt = SaveLargeOnFirstNode();
  while (Total(&wire::NodeStats::memory_used_bytes) < 4 * kReplicasOfANode * kBytes * 9 / 10) Save(1);
  RunFor(2 * kTiming.claim_term);
  ForbidEvictions(world());
  ReadInCrowd(prompt);
  world().network.on_sent.pop_back();
}

TEST_F(Causes, IdleCopiesGiveWayToPuts) {
  BootNodes(4);
  ReadInCrowd(OnFirstNode(Save(120)));
  ASSERT_GT(Total(&wire::NodeStats::memory_used_bytes), 160 * kBytes);
  Save(110);
  EXPECT_EQ(Evictions(), 0);
}

TEST_F(Causes, AFullDriveEvictsNothingBesideOneThatWasSwapped) {
  constexpr size_t kOnADrive = 512;  // So that a replica is smaller than what a drive keeps free.
  constexpr size_t kInMemory = 16;
  Boot({.metas = 1,
        .nodes = 1,
        .racks = 0,
        .replicas = 1,
        .object_bytes = node::kSectorBytes,
        .memory_bytes = kInMemory * node::kSectorBytes,
        .ssd_bytes = kOnADrive * node::kSectorBytes,
        .drives = 2});
  // A prompt is larger than the memory, so its Puts wait for demotions.
  const auto publish_until = [&](size_t replicas) {
    while (world().nodes[0].held().size() < replicas && Evictions() == 0) {
      std::vector<Item> prompt;
      while (prompt.size() < 2 * kInMemory) prompt.push_back(world().NewItem());
      std::optional<size_t> stored;
      client().Publish(prompt, 20s, [&](const auto& results) {
        stored = std::ranges::count(results, PutResult::kStored);
      });
      ASSERT_TRUE(RunUntil([&] { return stored.has_value(); }));
      ASSERT_EQ(stored, prompt.size());
    }
  };
  publish_until(kOnADrive * 3 / 2);
  world().nodes[0].Terminate();
  world().nodes[0].disks()[1].Wipe();
  world().Heal();
  ASSERT_TRUE(AwaitReady());

  publish_until(kOnADrive * 15 / 8);
  EXPECT_EQ(Evictions(), 0);
  publish_until(3 * kOnADrive);
  EXPECT_GT(Evictions(), 0);
}

class TwoOfFiveFull : public Causes {
 protected:
  // `last` is called once the two are full.
  void Fill(const std::function<void()>& last = [] {}) {
    BootNodes(5);
    for (size_t i = 2; i < 5; ++i) {
      world().nodes[i].SetDraining(true);
      empty_.push_back(&world().nodes[i]);
    }
    RunFor(1s);
    Save(3 * kReplicasOfANode);
    last();
    for (size_t i = 2; i < 5; ++i) world().nodes[i].SetDraining(false);
    RunFor(2s);
    ASSERT_GT(Evictions(), 0);
  }

  Processes empty_;
};

TEST_F(TwoOfFiveFull, ACrowdEvictsNothing) {
  std::vector<Item> prompt;
  Fill([&] { prompt = SaveLargeOnFirstNode(); });
  const uint64_t received = BytesReceived();
  ForbidEvictions(world());
  ReadInCrowd(prompt);
  EXPECT_GT(BytesReceived(), received) << "nothing was relayed";
  world().network.on_sent.pop_back();
}

TEST_F(TwoOfFiveFull, AWriterThatTheNodesWithRoomHaveJustFailedEvictsNothing) {
  Fill();
  const uint64_t before = Evictions();
  Separate({&client()}, empty_);
  for (int i = 0; i < 10; ++i) BeginPut(world().NewItem());
  RunFor(2500ms);  // Its transfers have failed, and no probe has yet.
  world().Heal();
  RunFor(5s);
  Save(20);
  EXPECT_EQ(Evictions(), before);
}

TEST_F(TwoOfFiveFull, AWriterThatStaysCutOffFromTheNodesWithRoomUsesTheOthers) {
  Fill();
  Separate({&client()}, empty_);
  for (int i = 0; i < 10; ++i) BeginPut(world().NewItem());
  RunFor(6s);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(Put(world().NewItem()), PutResult::kStored);

  world().Heal();
  RunFor(5s);
  const uint64_t healed = Evictions();
  Save(20);
  EXPECT_EQ(Evictions(), healed);
}

}  // namespace
}  // namespace kvtarn::sim
