// Objects in pieces with parity (R13).
#include "sim/scenarios/pieces_scenario.h"

namespace kvtarn::sim {
namespace {

constexpr uint32_t kParity = 4;

class Parity : public PiecesScenario {
 protected:
  // A node rebuilds the parity, and its report arrives only after the key has been put again. By then that
  // node is draining.
  void OvertakeRepair(const Item& item) {
    Hold([](const Packet& packet) {
      return std::ranges::count(packet.message->copy_progress(), wire::CopyProgress::SEALED,
                                &wire::CopyProgress::state) > 0;
    });
    Restart({&HolderOf(item, kParity)});
    ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
    NodeHost& repairer = HolderOf(item, kParity);

    // Two more pieces go, which ends the object as an eviction would. Its successor keeps clear of the
    // repairer.
    Restart({&HolderOf(item, 0), &HolderOf(item, 1)});
    repairer.SetDraining(true);
    RunFor(100ms);
    ASSERT_EQ(Put(item), PutResult::kStored);
    HolderOf(item, kParity).Kill();
    Release();
  }
};

TEST_F(Parity, OneNodeAfterAnotherDiesWithARepairBetween) {
  Boot({.nodes = 10, .racks = 0, .replicas = 0, .object_bytes = 999});
  const Item item = Saved();
  for (uint32_t piece = 0; piece <= kParity; ++piece) {
    HolderOf(item, piece).Kill();
    EXPECT_EQ(Get(item), StopReason::kNone);
    ASSERT_TRUE(AwaitRepair());
  }
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Parity, AWholeRackLosesPower) {
  Boot({.nodes = 10, .racks = 5, .replicas = 0});
  std::vector<Item> items;
  for (int i = 0; i < 20; ++i) items.push_back(Saved());
  for (const size_t node : {0, 5}) world().nodes[node].CutPower();
  for (const Item& item : items) EXPECT_EQ(Get(item), StopReason::kNone);
  ASSERT_TRUE(AwaitRepair());
  Saved();  // In the four racks that are left.
  world().nodes[1].Kill();
  for (const Item& item : items) EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Parity, SoundNodesAreGivenUpWhileARackDiesAndBringBackEveryObject) {
  Boot({.nodes = 18, .racks = 6, .shards = 3, .replicas = 0, .memory_bytes = 1'000'000});
  std::vector<Item> items;
  for (int i = 0; i < 60; ++i) items.push_back(Saved());
  const auto count = [&](StopReason reason) {
    return std::ranges::count_if(items, [&](const Item& item) { return Get(item) == reason; });
  };
  auto& nodes = world().nodes;
  for (const size_t node : {0, 6, 12}) nodes[node].CutPower();
  Separate({&nodes[1], &nodes[2], &nodes[9], &nodes[16]}, Metas());
  RunFor(10 * kUntilGone);
  ASSERT_GT(count(StopReason::kMiss), 0);

  world().network.MendAll();
  ASSERT_TRUE(AwaitRepair());
  EXPECT_EQ(count(StopReason::kNone), std::ssize(items));
  for (const size_t node : {1, 7, 13}) nodes[node].CutPower();
  EXPECT_EQ(count(StopReason::kNone), std::ssize(items));
}

TEST_F(Parity, RebuildHearsOnePieceTooFewUntilAfterItsGracePeriod) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost& late = HolderOf(item, 0);
  HolderOf(item, 1).Kill();
  late.Pause();
  Restart(Metas());
  RunFor(3s);
  EXPECT_EQ(Get(item), StopReason::kUnavailable);
  RunFor(2 * kUntilGone);
  EXPECT_EQ(Get(item), StopReason::kMiss);
  late.Resume();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Parity, PieceOfAnEarlierPutReturnsWhileItsPlaceIsEmpty) {
  Boot({.nodes = 8, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost& away = HolderOf(item, 0);
  away.Pause();
  HolderOf(item, 1).Kill();
  RunFor(kUntilGone);
  ASSERT_EQ(Put(item), PutResult::kStored);

  Hold([](const Packet& packet) { return !packet.message->copy_orders().empty(); });
  Restart({&HolderOf(item, 0)});
  away.Resume();
  RunFor(3s);
  EXPECT_EQ(Get(item), StopReason::kNone);
  StopHolding();
}

TEST_F(Parity, RepairIsOvertakenByAnEvictionAndANewPut) {
  Boot({.nodes = 12, .racks = 0, .replicas = 0});
  const Item item = Saved();
  ASSERT_NO_FATAL_FAILURE(OvertakeRepair(item));
  // The reader comes before the drain. The next scenario has the other order.
  Hold([](const Packet& packet) { return !packet.message->copy_orders().empty(); });
  RunFor(10ms);
  EXPECT_EQ(Get(item), StopReason::kNone);
  StopHolding();
  EXPECT_TRUE(Reached("copy_of_unpublished_object"));
}

// Nobody reads until the repairer's drain has had time to move all that the index lists there.
TEST_F(Parity, DrainDoesNotPassOnThePieceOfAnOvertakenRepair) {
  Boot({.nodes = 12, .racks = 0, .replicas = 0});
  const Item item = Saved();
  ASSERT_NO_FATAL_FAILURE(OvertakeRepair(item));
  RunFor(3s);
  const ObjectFacts& earlier = *world().ledger.ObjectsOf(item.key.key).front();
  EXPECT_TRUE(std::ranges::none_of(earlier.replicas, &ReplicaFacts::held));
  EXPECT_EQ(Get(item), StopReason::kNone);
  EXPECT_TRUE(Reached("copy_of_unpublished_object"));
}

TEST_F(Parity, RepairEndsAfterItsObjectWasCalledAMiss) {
  Boot({.nodes = 8, .racks = 0, .replicas = 0});
  const Item item = Saved();
  Hold([](const Packet& packet) {
    return std::ranges::count(packet.message->copy_progress(), wire::CopyProgress::SEALED,
                              &wire::CopyProgress::state) > 0;
  });
  Restart({&HolderOf(item, kParity)});
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  Restart({&HolderOf(item, 0)});
  RunFor(100ms);
  ASSERT_EQ(Get(item), StopReason::kMiss);
  Release();
  RunFor(10ms);
  EXPECT_EQ(Get(item), StopReason::kMiss);
}

TEST_F(Parity, WrongParityBecomesNeitherBytesNorAPiece) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0});
  for (const bool reader_first : {true, false}) {
    const Item item = Saved();
    Falsify(*PieceOf(item, kParity));
    NodeHost& holder = HolderOf(item, 2);
    holder.Kill();
    if (reader_first) {
      EXPECT_NE(Get(item), StopReason::kNone);
    }
    holder.Start();
    RunFor(3s);
    EXPECT_EQ(PieceOf(item, 2), nullptr);
    EXPECT_EQ(Get(item), StopReason::kMiss);
    // A failed check stops the pool, and the next round would have no piece to falsify.
    ASSERT_EQ(Put(item), PutResult::kStored);
  }
  EXPECT_TRUE(Reached("rebuilt_piece_does_not_add_up"));
}

TEST_F(Parity, DataPiecesThatDoNotAddUpDoNotPoisonTheirKey) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0});
  const Item item = Saved();
  for (const uint32_t piece : {1u, kParity}) Falsify(*PieceOf(item, piece));
  EXPECT_NE(Get(item), StopReason::kNone);
  RunFor(1s);
  EXPECT_EQ(Get(item), StopReason::kMiss);
  EXPECT_EQ(Put(item), PutResult::kStored);
}

TEST_F(Parity, RottenPieceIsReadAroundAndRebuilt) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0});
  const Item item = Saved();
  ReplicaFacts& rotten = *PieceOf(item, 1);
  HolderOf(item, 1).Damage(rotten);
  EXPECT_EQ(Get(item), StopReason::kNone);
  RunFor(3s);
  EXPECT_FALSE(rotten.held);
  HolderOf(item, 3).Kill();
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Parity, NodeIsDrainedWhileAnotherPieceIsAbsent) {
  Boot({.nodes = 7, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost& leaving = HolderOf(item, 0);
  HolderOf(item, 1).Kill();
  leaving.SetDraining(true);
  ASSERT_TRUE(world().Await(kUntilGone / 2, [&] { return leaving.held().empty(); }));
  leaving.Kill();
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Parity, OnlyNodeToRepairOntoHoldsADuplicateThatIsStillNeeded) {
  Boot({.nodes = 6, .racks = 0, .replicas = 0});
  const Item item = Saved();
  NodeHost& unsteady = HolderOf(item, 0);
  unsteady.Pause();
  ASSERT_TRUE(AwaitRepair());
  unsteady.Resume();
  ASSERT_TRUE(AwaitReady());
  ASSERT_EQ(Get(item), StopReason::kNone);

  Hold([](const Packet& packet) { return !packet.message->copy_orders().empty(); });
  HolderOf(item, 1).Kill();
  RunFor(kUntilGone + 3s);
  for (NodeHost& node : world().nodes) EXPECT_EQ(node.up() ? node.Stats().replicas() : 1, 1);
  StopHolding();
  ASSERT_TRUE(world().Await(kUntilGone, [&] { return world().UnderReplicated() == 0; }));
  EXPECT_TRUE(Reached("repair_replaced_a_duplicate"));
  unsteady.Kill();
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Parity, ManyPromptsBranchFromOneChunk) {
  Boot({.nodes = 12, .racks = 0, .replicas = 0});
  const Item head = Saved();
  for (int prompt = 0; prompt < 6; ++prompt) {
    const Item tail = NewItem();
    client().Lookup({head, tail}, 1s, [](auto) {});
    RunFor(100ms);
    ASSERT_EQ(Put(tail), PutResult::kStored);
  }
  EXPECT_TRUE(Reached("shared_chunk_not_followed"));
}

TEST_F(Parity, CrowdIsRelayedThePiecesOfAnObjectThatHasLostOne) {
  Boot({.nodes = 8, .racks = 0, .clients = 1, .replicas = 0, .link_bytes_per_s = 2000});
  const Item item = Saved();
  HolderOf(item, 2).Kill();
  RunFor(2 * kTiming.node_absent);
  int restored = 0;
  for (int reader = 0; reader < 30; ++reader)
    client().Restore({item}, 5s, [&](const ReadResult& result) { restored += result.count; });
  EXPECT_TRUE(RunUntil([&] { return restored == 30; }));
  EXPECT_TRUE(Reached("fan_out_began"));
}

TEST_F(Parity, CrowdIsRelayedByNodesThatHearNothingFromTheLeader) {
  Boot({.nodes = 12, .racks = 0, .clients = 1, .replicas = 0, .link_bytes_per_s = 2000});
  const Item item = Saved();
  const auto is_node = [this](const Process& process) {
    return std::ranges::any_of(world().nodes, [&](const Process& node) { return &node == &process; });
  };
  Hold([&](const Packet& packet) { return is_node(packet.to); });
  size_t restored = 0;
  for (int reader = 0; reader < 30; ++reader)
    client().Restore({item}, 5s, [&](const ReadResult& result) { restored += result.count; });
  EXPECT_TRUE(RunUntil([&] { return restored == 30; }, kTiming.claim_term / 2));
  EXPECT_TRUE(Reached("fan_out_began"));
  EXPECT_FALSE(Reached("relay_aborted"));
  StopHolding();
  RunFor(5s);
}

}  // namespace
}  // namespace kvtarn::sim
