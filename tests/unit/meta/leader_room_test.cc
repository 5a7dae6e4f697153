// Where Puts go when only some nodes are full (docs/pieces.md#new-nodes).
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

class RoomTest : public LeaderTest {
 protected:
  static constexpr int kPuts = 60;

  RoomTest() : LeaderTest(/*default_replicas=*/0) { object_bytes_ = 1 << 20; }

  void Add(int count, double fill, uint64_t memory_bytes = 1 << 30) {
    for (int i = 0; i < count; ++i) {
      PlayedNode& node = nodes_[std::to_string(nodes_.size())];
      node.memory_bytes = memory_bytes;
      node.fill = fill;
      node.eviction_age = fill > 7.0 / 8 ? 100s : 0s;
    }
  }

  // Each Put is of another group.
  void PutMany() {
    AddNodes({});
    Pass(1s);
    for (group_ = 1; group_ <= kPuts; ++group_) {
      const std::vector<wire::Target> targets = Put(group_);
      pieces_ += static_cast<int>(targets.size());
      for (const wire::Target& target : targets) on_full_nodes_ += nodes_[target.node()].eviction_age > 0s;
      Pass(timing_.node_heartbeat);
    }
  }

  int pieces_ = 0;
  int on_full_nodes_ = 0;
};

TEST_F(RoomTest, AFifthOfALargePoolTakesEveryPut) {
  Add(48, 1);
  Add(13, 0);
  PutMany();
  EXPECT_EQ(on_full_nodes_, 0);
}

TEST_F(RoomTest, LessThanAFifthOfALargePoolIsNotFlooded) {
  Add(52, 1);
  Add(9, 0);
  PutMany();
  EXPECT_GT(on_full_nodes_, pieces_ / 2);
}

TEST_F(RoomTest, SmallNodesTakeEveryPutFromLargeOnesThatAreFull) {
  Add(2, 1, uint64_t{8} << 30);
  Add(20, 0.3);
  PutMany();
  EXPECT_EQ(on_full_nodes_, 0);
  EXPECT_EQ(pieces_, 5 * kPuts);
}

TEST_F(RoomTest, NodesThatAreNotFullTakeEveryPutThoughInFewerPieces) {
  Add(3, 1);
  Add(4, 0.85);
  PutMany();
  EXPECT_EQ(on_full_nodes_, 0);
}

TEST_F(RoomTest, NodesThatFillTogetherCostNoPieces) {
  Add(3, 0.89);
  Add(4, 0.85);
  PutMany();
  EXPECT_EQ(pieces_, 5 * kPuts);
}

TEST_F(RoomTest, AWriterThatAvoidsTheSmallNodesWithRoomIsRefused) {
  Add(2, 1, uint64_t{8} << 30);
  Add(20, 0.8);
  for (int i = 2; i < 22; ++i) avoided_.push_back(std::to_string(i));
  AddNodes({});
  Pass(1s);
  EXPECT_TRUE(Claim(1, 1).targets().empty());
}

}  // namespace
}  // namespace kvtarn::meta
