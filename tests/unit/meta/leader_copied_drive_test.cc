// Several nodes offer replicas with the same ids, since a drive has been copied or moved.
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

class CopiedDriveTest : public LeaderTest {
 protected:
  CopiedDriveTest() : LeaderTest(/*default_replicas=*/1) {
    AddNodes({"a"});
    Put(1);
    AddNodes({"b", "c"});
  }

  void CopyDrive(const std::string& from, const std::string& to) {
    nodes_[to].published = nodes_[from].published;
    Restart(to, /*keeps_replicas=*/true);
  }
};

TEST_F(CopiedDriveTest, EveryNodeButTheLastFreesItsCopyAfterTheLease) {
  Lookup(1, 3s);
  CopyDrive("a", "b");
  CopyDrive("a", "c");
  FailOver();
  Pass(2s);
  EXPECT_EQ(nodes_["a"].published.size(), 1);
  Lookup(1, 10s);  // This lease is on the last node's copy alone.
  Pass(2s);
  for (const auto& [name, node] : nodes_) EXPECT_EQ(node.published.size(), name == "c") << name;
  EXPECT_EQ(Readable(1), std::set<std::string>{"c"});
}

TEST_F(CopiedDriveTest, OneThatMovesAwayAndBackLosesNothing) {
  nodes_["a"].silent = true;
  CopyDrive("a", "b");
  nodes_["b"].silent = true;
  CopyDrive("b", "a");
  Pass(2 * timing_.grace);
  EXPECT_EQ(nodes_["a"].published.size(), 1);
  EXPECT_EQ(Readable(1), std::set<std::string>{"a"});
}

}  // namespace
}  // namespace kvtarn::meta
