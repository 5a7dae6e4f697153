// Objects with two parities (R13).
#include <gmock/gmock.h>

#include "sim/scenarios/pieces_scenario.h"

namespace kvtarn::sim {
namespace {

using testing::Each;

constexpr Shape kEightAndTwo{.parities = 2};
constexpr Shape kFourAndTwo{.parities = 2, .most_data_pieces = 4};

class TwoParities : public PiecesScenario {
 protected:
  // Each piece has several blocks, and the last has padding.
  void BootWith(Shape shape, uint32_t nodes, uint32_t racks = 0) {
    Boot({.nodes = nodes,
          .racks = racks,
          .replicas = 0,
          .least_piece_bytes = 20,
          .object_bytes = 999,
          .block_bytes = 50,
          .memory_bytes = 100'000,
          .shape = shape});
  }
  const ObjectFacts& ObjectOf(const Item& item) { return *world().ledger.ObjectsOf(item.key.key).back(); }
  std::pair<uint32_t, uint32_t> ShapeOf(const Item& item) {
    return {ObjectOf(item).data_pieces, ObjectOf(item).wanted_replicas - ObjectOf(item).data_pieces};
  }
  bool AwaitAllPieces(const Item& item) {
    return world().Await(2 * kUntilGone, [&] {
      for (uint32_t piece = 0; piece < ObjectOf(item).wanted_replicas; ++piece) {
        if (PieceOf(item, piece) == nullptr) return false;
      }
      return world().Ready() && world().UnderReplicated() == 0;
    });
  }

  std::vector<Item> SavedRun() {
    std::vector<Item> run = world().NewGroup(4, 203);
    std::vector<PutResult> results;
    client().Publish(run, 5s, [&](std::vector<PutResult> given) { results = std::move(given); });
    EXPECT_TRUE(RunUntil([&] { return !results.empty(); }));
    EXPECT_THAT(results, Each(PutResult::kStored));
    return run;
  }
  size_t Restore(const std::vector<Item>& items) {
    std::optional<ReadResult> result;
    client().Restore(items, 5s, [&](ReadResult given) { result = std::move(given); });
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    return result.value_or(ReadResult{}).count;
  }
  void DamageMember(const Item& item, uint32_t piece, uint64_t member) {
    ReplicaFacts& facts = *PieceOf(item, piece);
    facts.lost = facts.object->garbled = true;
    node::ReplicaTable& table = HolderOf(item, piece).node().table();
    const node::Pin pin(table, *table.Find(facts.id));
    pin.bytes(member * pin.replica().object.stride(), 1).front()[0] ^= std::byte{1};
  }
};

TEST_F(TwoParities, EveryPairOfPiecesIsLostTogetherAndRepaired) {
  BootWith(kEightAndTwo, 11);
  const Item item = Saved();
  ASSERT_EQ(ShapeOf(item), std::pair(8U, 2U));
  for (uint32_t one = 0; one < 10; ++one) {
    for (uint32_t other = 0; other < one; ++other) {
      const std::array nodes = {&HolderOf(item, one), &HolderOf(item, other)};
      for (NodeHost* node : nodes) node->Kill();
      ASSERT_EQ(Get(item), StopReason::kNone) << one << " " << other;
      for (NodeHost* node : nodes) node->Start();
      ASSERT_TRUE(AwaitAllPieces(item)) << one << " " << other;
    }
  }
  EXPECT_TRUE(Reached("client_rebuilt_two_pieces"));
  EXPECT_TRUE(Reached("piece_rebuilt_for_its_sum"));
  EXPECT_FALSE(Reached("client_checksum_failed"));
}

TEST_F(TwoParities, AReaderWaitsForNeitherOfTwoSilentNodes) {
  BootWith(kFourAndTwo, 7);
  const Item item = Saved();
  ASSERT_EQ(Get(item), StopReason::kNone);
  for (const uint32_t piece : {1, 3}) HolderOf(item, piece).Pause();
  EXPECT_EQ(world().Get(client(), item, kTiming.node_absent / 2), StopReason::kNone);
}

// Such a reader has no pace to go by, and gives each node half a second. That is longer than a node stays
// late.
TEST_F(TwoParities, ANewReaderDoesNotGoBackToASilentNode) {
  BootWith({.parities = 2, .most_data_pieces = 2}, 5);
  const Item item = Saved();
  for (uint32_t first = 0; first < 4; ++first) {
    for (uint32_t second = 0; second < first; ++second) {
      client().Kill();
      client().Start();
      RunFor(1s);
      for (const uint32_t piece : {first, second}) HolderOf(item, piece).Pause();
      EXPECT_EQ(world().Get(client(), item, 1300ms), StopReason::kNone) << first << " and " << second;
      for (const uint32_t piece : {first, second}) HolderOf(item, piece).Resume();
      ASSERT_TRUE(AwaitReady());
    }
  }
}

TEST_F(TwoParities, TwoRottenPiecesAreReadAroundAndRebuilt) {
  BootWith(kEightAndTwo, 11);
  const Item item = Saved();
  for (const uint32_t piece : {2, 7}) HolderOf(item, piece).Damage(*PieceOf(item, piece));
  EXPECT_EQ(Get(item), StopReason::kNone);
  RunFor(5s);
  for (const uint32_t piece : {0, 1}) HolderOf(item, piece).Kill();
  EXPECT_EQ(Get(item), StopReason::kNone);
}

// The reader has only part of each replica, so no node's sum tells it which is bad.
TEST_F(TwoParities, AReaderOfOneKeyFindsTheBadPieceByItselfThoughAnotherIsGone) {
  BootWith(kEightAndTwo, 11);
  std::vector<std::vector<Item>> runs;
  while (runs.size() < 8) runs.push_back(SavedRun());
  Hold([](const Packet& packet) { return !packet.message->complaints().empty(); });
  for (uint32_t piece = 0; piece < 8; ++piece) {
    DamageMember(runs[piece][0], piece, 2);
    NodeHost& away = HolderOf(runs[piece][0], (piece + 3) % 8);
    away.Pause();
    RunFor(2 * kTiming.node_absent);
    EXPECT_EQ(Restore({runs[piece][1], runs[piece][2]}), 2) << piece;
    away.Resume();
    ASSERT_TRUE(AwaitReady());
  }
  Release();
}

TEST_F(TwoParities, AKeyOfARunOutlivesAnyTwoRottenPieces) {
  BootWith(kEightAndTwo, 11);
  for (uint32_t one = 0; one < 8; ++one) {
    for (uint32_t other = 0; other < one; ++other) {
      const std::vector<Item> run = SavedRun();
      for (const uint32_t piece : {one, other}) DamageMember(run[0], piece, 2);
      EXPECT_EQ(Restore({run[2]}), 1) << one << " " << other;
      RunFor(2s);
    }
  }
}

TEST_F(TwoParities, AWrongParityIsReplacedByWayOfTheOther) {
  BootWith(kFourAndTwo, 7);
  const Item item = Saved();
  Falsify(*PieceOf(item, 4));
  Restart({&HolderOf(item, 2)});
  ASSERT_TRUE(RunUntil([&] { return Reached("rebuilt_piece_does_not_add_up"); }));
  ASSERT_TRUE(AwaitAllPieces(item));
  for (const uint32_t piece : {0, 1}) HolderOf(item, piece).Kill();
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(TwoParities, AWrongParityBecomesNeitherOfTwoLostPieces) {
  BootWith(kFourAndTwo, 7);
  const Item item = Saved();
  Falsify(*PieceOf(item, 5));
  Restart({&HolderOf(item, 0), &HolderOf(item, 2)});
  RunFor(3s);
  EXPECT_TRUE(Reached("piece_rebuilt_for_its_sum"));
  for (const ReplicaFacts* made : std::span(ObjectOf(item).replicas).subspan(6))
    EXPECT_EQ(made->confirmed_at, kNotYet);
  EXPECT_EQ(Get(item), StopReason::kMiss);
}

TEST_F(TwoParities, TheLostPieceIsRebuiltAndNotOneThatIsOnlyAbsent) {
  BootWith(kFourAndTwo, 7);
  const Item item = Saved();
  HolderOf(item, 1).Pause();
  RunFor(2 * kTiming.node_absent);
  Restart({&HolderOf(item, 5)});
  RunFor(3s);
  EXPECT_NE(PieceOf(item, 5), nullptr);
  EXPECT_EQ(ObjectOf(item).replicas.size(), 7);
}

TEST_F(TwoParities, ARackHoldsTwoPiecesAtMost) {
  BootWith(kEightAndTwo, 12, /*racks=*/3);
  std::vector<Item> items;
  while (items.size() < 10) items.push_back(Saved());
  ASSERT_EQ(ShapeOf(items[0]), std::pair(4U, 2U));
  Restart({&HolderOf(items[0], 0), &HolderOf(items[0], 1)});
  for (const Item& item : items) ASSERT_TRUE(AwaitAllPieces(item));
  for (const size_t node : {0, 3, 6, 9}) world().nodes[node].CutPower();
  for (const Item& item : items) EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(TwoParities, APieceInBothTiersLeavesRoomForAnotherInItsRack) {
  Boot({.nodes = 6, .replicas = 0, .memory_bytes = 2000, .ssd_bytes = 1'000'000, .shape = kFourAndTwo});
  const Item item = Saved();
  ASSERT_EQ(ShapeOf(item), std::pair(2U, 2U));
  const NodeHost& lone = HolderOf(item, 0);
  Processes neighbours;
  for (NodeHost& node : world().nodes) {
    if (&node != &lone && world().ledger.RackOf(node) == world().ledger.RackOf(lone))
      neighbours.push_back(&node);
  }
  for (Process* node : neighbours) node->Kill();
  ASSERT_TRUE(AwaitRepair());
  ASSERT_EQ(world().RackExposed(), 1);
  ASSERT_NO_FATAL_FAILURE(Demote(item));
  client().Lookup({item}, 1s, [](auto) {}, {wire::Lookup::PROBE, wire::Lookup::PREFETCH});
  RunFor(1s);
  ASSERT_EQ(
      std::ranges::count_if(ObjectOf(item).replicas,
                            [&](const ReplicaFacts* each) { return each->held && each->node == &lone; }),
      2);
  for (Process* node : neighbours) node->Start();
  ASSERT_TRUE(AwaitReady());
  EXPECT_TRUE(world().Await(kUntilGone, [&] { return world().RackExposed() == 0; }));
}

TEST_F(TwoParities, BothShapesAreRebuiltFromInventoriesWhileTwoNodesAreGone) {
  BootWith({}, 11);
  const Item usual = Saved();
  client().Kill();
  client().settings.parities = 2;
  client().Start();
  const Item item = Saved();
  EXPECT_EQ(ShapeOf(usual), std::pair(4U, 1U));
  EXPECT_EQ(ShapeOf(item), std::pair(8U, 2U));
  Restart(Metas());
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(usual), StopReason::kNone);
  for (const uint32_t piece : {3, 4}) HolderOf(item, piece).Kill();
  Restart(Metas());
  RunFor(2 * kUntilGone);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(TwoParities, CrowdIsRelayedThePiecesOfAnObjectThatHasLostTwo) {
  Boot(
      {.nodes = 12, .racks = 0, .clients = 1, .replicas = 0, .link_bytes_per_s = 2000, .shape = kFourAndTwo});
  const Item item = Saved();
  for (const uint32_t piece : {0, 2}) HolderOf(item, piece).Kill();
  RunFor(2 * kTiming.node_absent);
  size_t restored = 0;
  for (int reader = 0; reader < 30; ++reader)
    client().Restore({item}, 5s, [&](const ReadResult& result) { restored += result.count; });
  EXPECT_TRUE(RunUntil([&] { return restored == 30; }));
  EXPECT_TRUE(Reached("fan_out_began"));
}

}  // namespace
}  // namespace kvtarn::sim
