// Links that lose packets, or are slow. Whatever copies a replica must advance whenever TCP does (R15).
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class LossyLinks : public Scenario {
 protected:
  static constexpr uint32_t kObjectBytes = 40'000;
  // A copy takes a thousand packets. Every fiftieth or so meets pauses of over 2 s.
  static constexpr Port kFaulty{.loss = 0.2, .packet_bytes = 40};

  Item BootAndSave(uint32_t nodes, uint32_t replicas) {
    Boot({.nodes = nodes,
          .racks = 0,
          .replicas = replicas,
          .object_bytes = kObjectBytes,
          .memory_bytes = 4 * kObjectBytes});
    return Saved();
  }

  void ShapeNodes(const Port& port) {
    for (NodeHost& node : world().nodes) world().network.ports.Shape(node, port);
  }

  // Returns whether as many other nodes come to hold the object as held it before.
  bool IsReplaced(const Item& item, const Processes& holders, Duration limit) {
    return world().Await(limit, [&] {
      const Processes latest = HoldersOf(item);
      std::set<Process*> others(latest.begin(), latest.end());
      others.erase(holders.front());
      return others.size() >= holders.size();
    });
  }
};

TEST_F(LossyLinks, ARebuildEndsThoughItsConnectionsDoNotLast) {
  const Item item = BootAndSave(7, 0);
  const Processes holders = HoldersOf(item);
  ShapeNodes(kFaulty);
  holders.front()->Kill();
  EXPECT_TRUE(IsReplaced(item, holders, 30min));
  EXPECT_TRUE(Reached("copy_outlives_connection"));
}

TEST_F(LossyLinks, ADrainEnds) {
  const Item item = BootAndSave(3, 2);
  const Processes holders = HoldersOf(item);
  ShapeNodes(kFaulty);
  static_cast<NodeHost*>(holders.front())->SetDraining(true);
  EXPECT_TRUE(IsReplaced(item, holders, 30min));
}

TEST_F(LossyLinks, ARepairEndsOnALinkThatItFills) {
  const Item item = BootAndSave(3, 2);
  const Processes holders = HoldersOf(item);
  ShapeNodes({.bytes_per_s = 10'000, .queue = 100ms, .packet_bytes = 1500});
  holders.front()->Kill();
  EXPECT_FALSE(IsReplaced(item, holders, kTiming.node_absent + kTiming.grace + 3s));
  EXPECT_TRUE(IsReplaced(item, holders, 30min));
}

TEST_F(LossyLinks, ARepairThatHasLittleToLoseSoonLeavesASourceThatHangs) {
  const Item item = BootAndSave(4, 3);
  const Processes holders = HoldersOf(item);
  ShapeNodes({.packet_bytes = 1500});
  const auto ordered = std::make_shared<Address>();
  world().network.on_sent.push_back([ordered](const Packet& packet) {
    for (const wire::CopyOrder& order : packet.message->copy_orders()) *ordered = order.source().node();
  });
  holders.front()->Kill();
  ASSERT_TRUE(RunUntil([&] { return !ordered->empty(); }));
  auto* source = static_cast<NodeHost*>(world().network.Find(*ordered));
  const uint64_t before = source->crossed_bytes;
  ASSERT_TRUE(RunUntil([&] { return source->crossed_bytes > before; }));
  source->Pause();
  EXPECT_TRUE(IsReplaced(item, holders, 3 * kTiming.write_stall));
}

}  // namespace
}  // namespace kvtarn::sim
