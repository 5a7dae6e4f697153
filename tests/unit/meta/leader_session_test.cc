// Nodes that come and go, and shards that are rebuilt from them (R10, R11).
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

using wire::ClaimAnswer;
using wire::LookupAnswer;
using wire::Verdict;

TEST_F(LeaderTest, AnInventoryKeepsWhatARestartedNodeStillHas) {
  AddNodes({"a"});
  std::vector<wire::Target> replicas;
  for (uint64_t key = 0; key < 20; ++key) replicas.push_back(Put(key, 1)[0]);
  for (uint64_t key = 0; key < 20; key += 2) nodes_["a"].published.erase(replicas[key].replica());
  Restart("a", /*keeps_replicas=*/true);
  Pass(10ms);
  EXPECT_EQ(Status().leads(0).objects(), 10);
  for (uint64_t key = 0; key < 20; ++key) EXPECT_EQ(Lookup(key).outcome() == LookupAnswer::HIT, key % 2 == 1);
}

TEST_F(LeaderTest, WhatANodeSaidUnderAnEarlierSessionIsIgnored) {
  AddNodes({"a"});
  const auto replicas = Put(1, 1);
  wire::Message stale;
  About("a", 1, stale.add_evictions()).set_replica(replicas[0].replica());
  About("a", 1, stale.add_replica_reports()).set_replica(replicas[0].replica());
  Restart("a", /*keeps_replicas=*/true);
  SendFromNode("a", stale);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::HIT);
}

TEST_F(LeaderTest, AReplicaThatIsForgottenAndAdoptedKeepsItsLease) {
  AddNodes({"a"});
  const auto replicas = Put(1, 1);
  Lookup(1, 5s);
  const auto disk = nodes_["a"].published;
  Restart("a", /*keeps_replicas=*/false);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  FailOver();
  nodes_["a"].published = disk;
  Restart("a", /*keeps_replicas=*/true);
  Pass(5s);
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::KEEP);
  Pass(1s);
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::FREE);
}

TEST_F(LeaderTest, ARebuildServesLookupsButFreesAndAcceptsNothingThroughItsGrace) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  const ClaimAnswer unpublished = Claim(2, 1);
  Lookup(1, timing_.max_lease);
  Rebuild();
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::HIT);
  Pass(1s);
  FailOver();

  Pass(timing_.grace - 1s - 1ms);
  EXPECT_FALSE(Status().leads(0).settled());
  EXPECT_EQ(Lookup(3).outcome(), LookupAnswer::UNAVAILABLE);
  EXPECT_EQ(Claim(3, 2).outcome(), ClaimAnswer::REFUSED);
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::KEEP);
  EXPECT_EQ(AskVerdict(2, unpublished.targets(0)), Verdict::PENDING);
  Pass(1ms);
  EXPECT_TRUE(Status().leads(0).settled());
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::FREE);
  EXPECT_EQ(AskVerdict(2, unpublished.targets(0)), Verdict::FREE);
}

TEST_F(LeaderTest, APageBehindThoseOfManyNodesIsAwaitedForLongerButIsAskedForAgain) {
  for (int node = 0; node < 16; ++node) nodes_[std::to_string(node)];
  AddNodes({});
  for (uint64_t key = 1; key <= 200; ++key) {
    group_ = key;
    Put(key);
  }
  for (auto& [name, node] : nodes_) node.pages = 1;
  const auto attached = [&] {
    return std::ranges::count_if(nodes_, [](const auto& node) { return node.second.attached; });
  };
  Rebuild();
  Pass(timing_.grace);
  ASSERT_EQ(attached(), 0);
  // All are asked at one moment.
  leader_->HasUnread(3s);
  Pass(3s);
  leader_->HasUnread(0s);
  AddNodes({});

  for (auto& [name, node] : nodes_) node.pages = 1'000;
  Pass(2s);
  EXPECT_EQ(attached(), 0);
  Pass(500ms);
  EXPECT_EQ(attached(), 16);
  for (uint64_t key = 1; key <= 200; ++key) EXPECT_EQ(Readable(key).size(), 2);
}

TEST_F(LeaderTest, ARebuildLastsWhileInventoriesKeepComingAndNoLonger) {
  AddNodes({"slow"});
  for (uint64_t key = 0; key < 30; ++key) Put(key, 1);
  nodes_["slow"].pages = nodes_["mute"].pages = 0;
  AddNodes({"prompt"});
  Rebuild();
  for (int page = 0; page < 10; ++page) {
    Pass(timing_.grace / 2);
    for (uint64_t key = 0; key < 30; ++key) {
      ASSERT_EQ(Lookup(key).outcome(), LookupAnswer::UNAVAILABLE);
      ASSERT_EQ(Claim(key, 1, 1).outcome(), ClaimAnswer::REFUSED);
    }
    nodes_["slow"].pages = 1;
  }
  Pass(timing_.grace + 3 * timing_.node_absent);
  EXPECT_EQ(Lookup(29).outcome(), LookupAnswer::HIT);
  Put(30, 1);
}

TEST_F(LeaderTest, AnOverdueRebuildFreesSpaceAndGrantsTheKeysThatASlowNodeLacks) {
  AddNodes({"slow"});
  for (uint64_t key = 0; key < 30; ++key) Put(key, 1);
  AddNodes({"prompt"});
  nodes_["slow"].pages = 1;
  Rebuild();
  Pass(timing_.grace - 1s);
  EXPECT_EQ(Claim(30, 1, 1).outcome(), ClaimAnswer::REFUSED);
  nodes_["slow"].pages = 1;
  Pass(2s);
  for (uint64_t key = 0; key < 30; ++key) {
    const bool listed = Claim(key, 1, 1).outcome() != ClaimAnswer::WAIT;
    ASSERT_EQ(Claim(key, 1, 1).outcome(), ClaimAnswer::REFUSED) << listed;
  }
  EXPECT_EQ(Claim(30, 1, 1).outcome(), ClaimAnswer::WAIT);
  const wire::Target replica = Put(30, 1).at(0);
  Pass(1s);
  EXPECT_EQ(Evict(30, replica).outcome(), wire::Verdict::FREE);
  EXPECT_TRUE(Status().leads(0).rebuilding());
}

// Key 1 is on a node that has yet to be heard since the rebuild began.
class LateNodeTest : public LeaderTest {
 protected:
  LateNodeTest() {
    AddNodes({"late"});
    Put(1, 1);
    nodes_["late"].silent = true;
  }

  void ExpectStillRebuilding() {
    EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::UNAVAILABLE);
    EXPECT_EQ(Claim(1, 1, 1).outcome(), ClaimAnswer::REFUSED);
  }
};

TEST_F(LateNodeTest, ARebuildCountsNoTimeInWhichItsLeaderWasPaused) {
  AddNodes({"prompt"});
  Rebuild();
  Pass(2 * timing_.node_absent);
  now_ += 1min;
  ExpectStillRebuilding();
  Pass(timing_.grace / 2);
  ExpectStillRebuilding();
  Pass(timing_.grace / 2);
  Put(2, 1);
}

TEST_F(LateNodeTest, ARebuildCountsNoTimeInWhichItsShardHadNoLeader) {
  AddNodes({"prompt"});
  Rebuild();
  for (int failovers = 0; failovers < 2; ++failovers) {
    Pass(timing_.grace / 4);
    now_ += 1min;
    FailOver();
  }
  Pass(timing_.grace / 4);
  ExpectStillRebuilding();
  Pass(timing_.grace / 2);
  Put(2, 1);
  FailOver();
  Put(3, 1);
}

TEST_F(LateNodeTest, ARebuildCountsNoTimeInWhichItsRoundsWereStuck) {
  AddNodes({"prompt"});
  Rebuild();
  stuck_ = true;
  Pass(1min);
  stuck_ = false;
  Pass(timing_.grace / 2);
  ExpectStillRebuilding();
}

TEST_F(LateNodeTest, ANodeThatIsHeardAndNeverReportsIsWaitedForOnlySoLong) {
  AddNodes({"prompt"});
  nodes_["late"].silent = false;
  nodes_["late"].pages = 0;
  Rebuild();
  Pass(timing_.grace + timing_.node_absent / 2);
  ExpectStillRebuilding();
  Pass(timing_.node_absent);
  Put(2, 1);
  EXPECT_EQ(Lookup(3).outcome(), LookupAnswer::MISS);
  nodes_["late"].pages = 1;
  Pass(1s);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::HIT);
}

TEST_F(LeaderTest, ANodeThatKeepsRestartingDoesNotKeepARebuildOpen) {
  AddNodes({"flaky"});
  for (uint64_t key = 0; key < 30; ++key) Put(key, 1);
  AddNodes({"sound"});
  for (const int pages_in_each_life : {2, 100}) {
    nodes_["flaky"].pages = 0;
    Rebuild();
    for (const Instant end = now_ + timing_.grace + 2 * timing_.node_absent; now_ < end; Pass(1s)) {
      nodes_["flaky"].pages = pages_in_each_life;
      Restart("flaky", /*keeps_replicas=*/true);
    }
    EXPECT_FALSE(Status().leads(0).rebuilding()) << pages_in_each_life;
  }
}

TEST_F(LeaderTest, ARepeatedPublishIsNotCalledRefusedAfterARebuild) {
  AddNodes({"a", "b"});
  const wire::Publish publish = Write(Claim(1, 1));
  Publish(publish);
  nodes_["a"].silent = nodes_["b"].silent = true;
  Rebuild();
  EXPECT_FALSE(Publish(publish)->never_published());
  nodes_["a"].silent = nodes_["b"].silent = false;
  Pass(1s);
  EXPECT_EQ(Publish(publish)->outcome(), wire::PublishAnswer::STORED);
}

// A key has an older object on node a, and a younger one on b and c. The shard is rebuilt, and hears from a
// first.
class TwoObjectsTest : public LeaderTest {
 protected:
  TwoObjectsTest() {
    AddNodes({"a"});
    older_ = Put(1, 1);
    AddNodes({"b", "c"});
    nodes_["a"].silent = true;
    Pass(2 * timing_.grace);
    younger_ = Put(1);

    nodes_["b"].silent = nodes_["c"].silent = true;
    Rebuild();
    nodes_["a"].silent = false;
  }

  std::vector<wire::Target> older_;
  std::vector<wire::Target> younger_;
};

TEST_F(TwoObjectsTest, ARebuildKeepsAKeysYoungerObjectThoughAnOlderIsOfferedFirst) {
  Pass(1s);
  EXPECT_EQ(Readable(1).size(), 1);
  nodes_["b"].silent = nodes_["c"].silent = false;
  Pass(2 * timing_.grace);
  EXPECT_TRUE(Holds(younger_[0]) && Holds(younger_[1]));
  EXPECT_FALSE(Holds(older_[0]));
}

TEST_F(TwoObjectsTest, ARebuildTellsTheYoungerHoweverManyEpochsLieBetween) {
  nodes_["a"].published.begin()->second.mutable_object()->set_id(~uint64_t{0});
  for (const wire::Target& target : younger_)
    nodes_[target.node()].published[target.replica()].mutable_object()->set_epoch(uint64_t{1} << 39);
  Pass(1s);
  nodes_["b"].silent = nodes_["c"].silent = false;
  Pass(2 * timing_.grace);
  EXPECT_TRUE(Holds(younger_[0]) && Holds(younger_[1]));
}

TEST_F(TwoObjectsTest, AYoungerObjectWinsEvenAfterTheRebuildIsOver) {
  Pass(timing_.grace + 1min);
  ASSERT_FALSE(Status().leads(0).rebuilding());
  nodes_["b"].silent = nodes_["c"].silent = false;
  Pass(2 * timing_.grace);
  EXPECT_EQ(Readable(1), (std::set<std::string>{"b", "c"}));
  EXPECT_FALSE(Holds(older_[0]));
  EXPECT_TRUE(Holds(younger_[0]) && Holds(younger_[1]));
}

TEST_F(LeaderTest, ALeaderThatWasCutOffWaitsAWhileForTheLastHolderToBeHeard) {
  AddNodes({"late", "dead"});
  Put(1, 2);
  AddNodes({"a", "b", "c"});
  for (auto& [name, node] : nodes_) node.silent = true;
  Pass(2 * timing_.node_absent);
  for (auto& [name, node] : nodes_) node.silent = name == "late";
  Pass(timing_.node_absent / 2);
  EXPECT_EQ(Readable(1), std::set<std::string>{"dead"}) << "a holder that can be reached is named at once";

  nodes_["dead"].silent = true;
  leader_->Disconnected(now_, "dead");
  wire::Message message;
  *message.add_lookups()->mutable_key() = KeyOf(1);
  EXPECT_EQ(Send("reader", message).deferrals_size(), 1);
  Pass(2 * timing_.node_absent);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::UNAVAILABLE);
}

TEST_F(LeaderTest, ALateNodesReplicasAreAdoptedUnlessTheKeyHasAnotherObject) {
  AddNodes({"late"});
  const auto kept = Put(1, 1);
  const auto displaced = Put(2, 1);
  Put(3, 1);
  nodes_["late"].silent = true;
  Rebuild();
  AddNodes({"early"});
  Pass(timing_.grace + 1min);
  Put(2, 1);
  const wire::Publish overtaken = Write(Claim(3, 1, 1));

  Restart("late", /*keeps_replicas=*/true);
  EXPECT_EQ(Readable(1), std::set<std::string>{"late"});
  EXPECT_EQ(Readable(2), std::set<std::string>{"early"});
  EXPECT_TRUE(Publish(overtaken)->never_published());
  EXPECT_EQ(Readable(3), std::set<std::string>{"late"});
  Pass(10ms);
  EXPECT_TRUE(Holds(kept[0]));
  EXPECT_FALSE(Holds(displaced[0]));
}

TEST_F(LeaderTest, WhenMostNodesDieTheGraceIsSlowButEnds) {
  AddNodes({"a"});
  Put(1, 1);
  AddNodes({"b", "c"});
  nodes_["a"].silent = nodes_["b"].silent = true;
  Pass(9 * timing_.grace);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::UNAVAILABLE);
  Pass(2 * timing_.grace);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  Put(1, 1);
}

TEST_F(LeaderTest, ANodeThatDiesWhileTheServerIsCutOffGetsItsWholeGrace) {
  AddNodes({"a"});
  Put(1, 1);
  AddNodes({"b", "c"});
  for (auto& [name, node] : nodes_) node.silent = true;
  Pass(timing_.grace);
  nodes_["b"].silent = nodes_["c"].silent = false;
  Pass(timing_.node_absent + timing_.grace);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::UNAVAILABLE);
  Pass(1s);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  Put(1, 1);
}

TEST_F(LeaderTest, AServerThatWasPausedDoesNotBlameTheNodes) {
  AddNodes({"a", "b"});
  Put(1);
  now_ += 1h;
  Send("client", {});
  EXPECT_EQ(Readable(1).size(), 2);
}

TEST_F(LeaderTest, LostReplicasAreRepairedAFewAtATimeAndOnlyAfterTheGrace) {
  AddNodes({"a", "b"});
  for (uint64_t key = 0; key < 600; ++key) Put(key);
  AddNodes({"c"});
  nodes_["c"].copies = false;
  nodes_["a"].silent = true;
  Pass(timing_.node_absent + timing_.grace - 500ms);
  EXPECT_EQ(Status().leads(0).under_replicated(), 600);
  EXPECT_TRUE(nodes_["c"].orders.empty());
  Pass(1s);
  EXPECT_EQ(Status().leads(0).under_replicated(), 600);
  EXPECT_EQ(nodes_["c"].orders.size(), 2);

  nodes_["c"].copies = true;
  FailOver();
  Pass(3s);
  EXPECT_EQ(Status().leads(0).under_replicated(), 0);
  EXPECT_EQ(nodes_["c"].published.size(), 600);
}

}  // namespace
}  // namespace kvtarn::meta
