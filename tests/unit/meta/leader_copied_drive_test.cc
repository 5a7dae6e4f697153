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

  // Node "a" stops, and its drive comes up under the name "b".
  void StartUnderWrongName() {
    AddNodes({"d", "e"});  // A leader that hears few of its nodes gives up none.
    nodes_["a"].rack = nodes_["b"].rack = "r";
    nodes_["a"].back_within = 2min;
    Pass(1s);
    nodes_["a"].silent = true;
    Pass(2s);
    CopyDrive("a", "b");
    ASSERT_EQ(Readable(1), std::set<std::string>{"b"});
  }

  void GiveUpWrongName() {
    nodes_["b"].silent = true;
    Pass(timing_.node_absent + timing_.grace + 3s);
    ASSERT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
  }

  bool IsKeptAfterRightStart() {
    Restart("a", /*keeps_replicas=*/true);
    Pass(2 * timing_.grace);
    EXPECT_EQ(Readable(1).size(), nodes_["a"].published.size());
    return !nodes_["a"].published.empty();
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

TEST_F(CopiedDriveTest, OneThatReturnsAfterItsOtherNameWasGivenUpLosesNothing) {
  StartUnderWrongName();
  GiveUpWrongName();
  FailOver();
  EXPECT_TRUE(IsKeptAfterRightStart());
}

TEST_F(CopiedDriveTest, OneThatItsTakerGivesBackLosesNothing) {
  StartUnderWrongName();
  Restart("b", /*keeps_replicas=*/false);
  ASSERT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
  EXPECT_TRUE(IsKeptAfterRightStart());
}

TEST_F(CopiedDriveTest, WhatIsRemovedUnderTheOtherNameStaysRemoved) {
  StartUnderWrongName();
  Remove(1);
  GiveUpWrongName();
  EXPECT_FALSE(IsKeptAfterRightStart());
}

class LentDriveTest : public LeaderTest {
 protected:
  LentDriveTest() : LeaderTest(/*default_replicas=*/0) { object_bytes_ = 4 << 20; }
};

TEST_F(LentDriveTest, ANodeThatHadAnothersDriveKeepsItsOwnPiece) {
  AddNodes({"a", "b", "c", "d", "e", "f"});
  for (auto& [name, node] : nodes_) node.copies = false;
  const std::vector<wire::Target> pieces = Put(1);
  const std::string taker = pieces[0].node(), owner = pieces[1].node();
  nodes_[owner].silent = true;
  const auto own = std::exchange(nodes_[taker].published, nodes_[owner].published);
  Restart(taker, /*keeps_replicas=*/true);
  nodes_[taker].published = own;
  Restart(taker, /*keeps_replicas=*/true);
  Restart(owner, /*keeps_replicas=*/true);
  Pass(2 * timing_.grace);
  for (const wire::Target& piece : pieces) EXPECT_TRUE(Holds(piece)) << piece.node();
  EXPECT_EQ(Readable(1).size(), 5);
}

}  // namespace
}  // namespace kvtarn::meta
