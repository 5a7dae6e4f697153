// Repairs, drains and inventories, when messages are late or lost (R15).
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

using wire::CopyProgress;
using wire::Verdict;
using Names = std::set<std::string>;

class RecoveryTest : public LeaderTest {
 protected:
  void Lose(const std::string& node) {
    nodes_[node].silent = true;
    Pass(timing_.node_absent + timing_.grace + 500ms);
  }
};

TEST_F(RecoveryTest, RepairGoesOnWhileInventoriesKeepBringingReplicas) {
  AddNodes({"a", "b"});
  Put(1);
  AddNodes({"flaky"});
  avoided_ = {"a", "b"};
  ASSERT_EQ(Put(2, 1).at(0).node(), "flaky");
  const auto disk = nodes_["flaky"].published;
  nodes_["flaky"].draining = true;  // So that it is no target.
  AddNodes({"c"});
  nodes_["a"].silent = true;
  for (const Instant end = now_ + timing_.node_absent + timing_.grace * 3 / 2; now_ < end; Pass(500ms)) {
    Restart("flaky", /*keeps_replicas=*/false);
    nodes_["flaky"].published = disk;
    Restart("flaky", /*keeps_replicas=*/true);
  }
  EXPECT_EQ(Readable(1), (Names{"b", "c"}));
}

}  // namespace
}  // namespace kvtarn::meta
