// Remove's cutoff, and its hold on absent nodes. tests/sim/scenarios/remove_test.cc has the races.
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

class RemoveTest : public LeaderTest {
 protected:
  RemoveTest() {
    AddNodes({"a", "b", "c"});
    Pass(timing_.node_absent);
  }
};

TEST_F(RemoveTest, TellsOnlyTheHoldersAndWaitsForNone) {
  const auto replicas = Put(1);
  for (auto& [name, node] : nodes_) node.verdicts.clear();
  nodes_[replicas[0].node()].silent = true;
  EXPECT_TRUE(Remove(1));
  for (const auto& [name, node] : nodes_) EXPECT_EQ(node.verdicts.size(), name == replicas[1].node()) << name;
  nodes_[replicas[0].node()].silent = false;
  Pass(1s);
  EXPECT_FALSE(Holds(replicas[0]) || Holds(replicas[1]));
}

TEST_F(RemoveTest, EndsAClaimFromBeforeItsCutoffAndNoLaterOne) {
  const wire::Publish earlier = Write(Claim(1, 1));
  const wire::Message remove = BeginRemove(1);
  Send("remover", remove);
  EXPECT_TRUE(Publish(earlier)->never_published());

  const wire::Publish later = Write(Claim(1, 2));
  Send("remover", remove);
  EXPECT_EQ(Publish(later)->outcome(), wire::PublishAnswer::STORED);
}

TEST_F(RemoveTest, ACutoffFromTheFutureDoesNothing) {
  Put(1);
  wire::Message remove = BeginRemove(1);
  remove.mutable_removes(0)->mutable_cutoff()->set_epoch(2);
  EXPECT_TRUE(Send("remover", remove).dones().empty());
  EXPECT_EQ(Readable(1).size(), 2);
}

// Keys 1 and 2 are on one node alone, which has been given up.
class AbsentHolderTest : public LeaderTest {
 protected:
  AbsentHolderTest() {
    AddNodes({"away"});
    removed_ = Put(1, 1).at(0);
    Put(2, 1);
    AddNodes({"a", "b"});
    nodes_["away"].silent = true;
    Pass(2 * timing_.grace);
  }

  void Return() {
    Restart("away", /*keeps_replicas=*/true);
    Pass(1s);
  }

  wire::Target removed_;
};

TEST_F(AbsentHolderTest, IsBoundByARemoveWhoeverLeadsAndHoweverLateItReturns) {
  ASSERT_TRUE(Remove(1));
  FailOver();
  Pass(2h);
  FailOver();
  Return();
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
  EXPECT_FALSE(Holds(removed_));
  EXPECT_EQ(Lookup(2).outcome(), wire::LookupAnswer::HIT);
}

TEST_F(AbsentHolderTest, StaysBoundAndLosesNothingElseThoughItMissesThousandsOfRemoves) {
  const auto confirmed = [&](uint64_t key) {
    const bool at_once = Remove(key);
    Pass(5ms);
    return std::exchange(heard_["remover"], {}).dones_size() > 0 || at_once;
  };
  ASSERT_TRUE(confirmed(1));
  for (uint64_t key = 1; key < 16'384; ++key) ASSERT_TRUE(confirmed(100 + key)) << key;
  EXPECT_TRUE(confirmed(3));
  Return();
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
  EXPECT_EQ(Lookup(2).outcome(), wire::LookupAnswer::HIT);
  EXPECT_TRUE(confirmed(3));
}

TEST_F(RemoveTest, SparesALaterPutThatIsGivenUpAndReturns) {
  ASSERT_TRUE(Remove(1));
  const std::string holder = Put(1, 1).at(0).node();
  nodes_[holder].silent = true;
  Pass(2 * timing_.grace);
  ASSERT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
  Restart(holder, /*keeps_replicas=*/true);
  EXPECT_EQ(Readable(1), std::set<std::string>{holder});
}

}  // namespace
}  // namespace kvtarn::meta
