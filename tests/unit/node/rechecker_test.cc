#include "node/replicas/rechecker.h"

#include <gtest/gtest.h>

namespace kvtarn::node {
namespace {

class RecheckerTest : public testing::Test {
 protected:
  static constexpr uint32_t kSizeBytes = 2 * kBlockBytes + 1;

  Replica& Store(uint64_t id) {
    Replica& replica = *table_.Add(ReplicaId{id}, {.size_bytes = kSizeBytes}, wire::MEMORY);
    table_.Reserve(replica);
    const Pin pin(table_, replica);
    for (const auto piece : pin.bytes(0, kSizeBytes)) std::ranges::fill(piece, static_cast<std::byte>(id));
    table_.Seal(replica, PayloadSum(AsConst(pin.bytes(0, kSizeBytes))));
    rechecker_.Add(replica.id);
    return replica;
  }

  int CountSteps() {
    int steps = 0;
    while (rechecker_.Step({})) ++steps;
    return steps;
  }

  using Findings = std::vector<std::pair<uint64_t, bool>>;

  std::vector<std::byte> memory_{2 * kSizeBytes};
  ReplicaTable table_{memory_, {}, /*secret=*/1};
  Findings findings_;
  Rechecker rechecker_{table_, [this](Instant, Replica& replica, bool sound, const StrideSums&) {
                         findings_.emplace_back(Raw(replica.id), sound);
                       }};
};

TEST_F(RecheckerTest, ReadsEveryByteAtABlockATurn) {
  Store(1);
  Store(2);
  memory_.back() ^= std::byte{1};
  EXPECT_EQ(CountSteps(), 6);
  EXPECT_EQ(findings_, (Findings{{1, true}, {2, false}}));
}

TEST_F(RecheckerTest, LetsGoOfAReplicaThatIsDroppedMeanwhile) {
  Replica& dropped = Store(1);
  Store(2);
  rechecker_.Step({});
  table_.Drop(dropped);
  CountSteps();
  EXPECT_EQ(findings_, (Findings{{2, true}}));
  EXPECT_EQ(table_.memory().free_bytes(), kSizeBytes);
}

}  // namespace
}  // namespace kvtarn::node
