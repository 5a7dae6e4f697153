// Repairs, drains and inventories, when messages are late or lost (R15).
#include "meta/leader/nodes/fleet.h"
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

  void Report(const std::string& node, const wire::CopyOrder& order, CopyProgress::State state) {
    wire::Message message;
    CopyProgress& progress = About(node, order.object().key().low(), message.add_copy_progress());
    progress.set_replica(order.replica());
    progress.set_state(state);
    SendFromNode(node, message);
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

TEST_F(RecoveryTest, AReplicaThatHasLostItsWaitIsNoOtherObjectInARebuild) {
  AddNodes({"a", "b"});
  const auto set_wait = [&](const wire::Target& replica, uint32_t waited_ms) {
    nodes_[replica.node()].published.at(replica.replica()).mutable_object()->set_waited_ms(waited_ms);
  };
  for (const wire::Target& replica : Put(1)) set_wait(replica, replica.node() == "a" ? 0 : 7);
  for (const wire::Target& replica : Put(2)) set_wait(replica, replica.node() == "b" ? 0 : 7);
  Rebuild();
  Pass(timing_.grace + 1s);
  for (const uint64_t key : {1, 2}) {
    EXPECT_EQ(Readable(key), (Names{"a", "b"}));
    EXPECT_EQ(Lookup(key).object().waited_ms(), 7);
  }
  EXPECT_TRUE(nodes_["a"].orders.empty() && nodes_["b"].orders.empty()) << "one was freed, and repaired";
}

TEST_F(RecoveryTest, NodesThatWereDrainedAndStoppedDelayNoRepair) {
  AddNodes({"a", "b"});
  Put(1);
  AddNodes({"c", "d", "e", "f"});
  for (const char* leaving : {"d", "e", "f"}) nodes_[leaving].draining = true;
  Pass(1s);
  for (const char* leaving : {"d", "e", "f"}) nodes_[leaving].silent = true;
  Lose("a");
  EXPECT_EQ(Readable(1), (Names{"b", "c"}));
}

TEST_F(RecoveryTest, ANodeThatDiesInEveryStartIsRepairedOnTimeEvenInAFullPool) {
  AddNodes({"a"});
  Put(2, 1);
  AddNodes({"b"});
  Put(1);
  AddNodes({"c"});
  for (auto& [name, node] : nodes_) node.eviction_age = 1h;
  Pass(timing_.longest_restart);  // Until then, the pool may be starting.
  nodes_["a"].pages = 0;
  const auto crash_for = [&](Duration time) {
    for (const Instant end = now_ + time; now_ < end; Pass(1s)) Restart("a", /*keeps_replicas=*/true);
  };
  crash_for(timing_.grace);
  EXPECT_EQ(Readable(1), Names{"b"});
  crash_for(2s);
  EXPECT_EQ(Readable(1), (Names{"b", "c"}));
  nodes_["a"].pages = 100;
  Restart("a", /*keeps_replicas=*/true);
  Pass(1s);
  EXPECT_EQ(Readable(2), Names{"a"});
}

TEST_F(RecoveryTest, AStartThatNeverEndsIsRepairedOnceTheTimeAskedForIsOver) {
  AddNodes({"a", "b"});
  Put(1);
  AddNodes({"c"});
  nodes_["a"].back_within = 1min;
  Pass(timing_.node_heartbeat);
  nodes_["a"].pages = 0;
  Restart("a", /*keeps_replicas=*/true);
  Pass(58s);
  EXPECT_EQ(Readable(1), Names{"b"});
  Pass(3s);
  EXPECT_EQ(Readable(1), (Names{"b", "c"}));
}

TEST_F(RecoveryTest, AStuckNodeGetsNoPutsAndIsRepaired) {
  AddNodes({"a", "b"});
  Put(1);
  AddNodes({"c"});
  nodes_["a"].stuck = true;
  Pass(4s);
  for (uint64_t key = 2; key < 12; ++key) {
    Put(key);
    EXPECT_EQ(Readable(key), (Names{"b", "c"}));
  }
  EXPECT_FALSE(Readable(1).contains("c"));
  Pass(timing_.grace);
  EXPECT_TRUE(Readable(1).contains("c"));
}

TEST_F(RecoveryTest, FailedTrialsAreHeldAgainstNobodyIfHalfOfTheNodesHaveThem) {
  nodes_["a"].stuck = nodes_["b"].stuck = true;
  AddNodes({"a", "b"});
  Pass(2 * timing_.grace);
  EXPECT_EQ(Put(1).size(), 2);
}

// Key 1's only replica is being drained. Its copy on b is listed, and b has missed the verdict.
class UnconfirmedCopyTest : public RecoveryTest {
 protected:
  UnconfirmedCopyTest() {
    AddNodes({"a"});
    drained_ = Put(1, 1).at(0);
    nodes_["a"].draining = true;
    nodes_["b"].copies = false;
    AddNodes({"b"});
    ProposeToLeave();
    Pass(10ms);
    nodes_["b"].silent = true;
    Report("b", nodes_["b"].orders.at(0), CopyProgress::SEALED);
  }

  Verdict::Outcome ProposeToLeave() {
    wire::Eviction leaving;
    leaving.set_leaving(true);
    return Evict(1, drained_, leaving).outcome();
  }

  void ExpectDrainToWaitForAnAnswer() {
    ASSERT_EQ(ProposeToLeave(), Verdict::KEEP);
    nodes_["b"].silent = false;
    Pass(500ms);
    EXPECT_EQ(ProposeToLeave(), Verdict::FREE);
    EXPECT_EQ(nodes_["b"].orders.size(), 1);
    Restart("b", /*keeps_replicas=*/true);
    EXPECT_EQ(Readable(1), Names{"b"});
  }

  wire::Target drained_;
};

TEST_F(UnconfirmedCopyTest, IsNotConfirmedByATimeout) {
  Pass(timing_.claim_term + 100ms);
  ExpectDrainToWaitForAnAnswer();
}

TEST_F(UnconfirmedCopyTest, IsNotConfirmedByAFailover) {
  FailOver();
  FailOver();  // This leader had the record from a snapshot.
  Pass(10ms);
  nodes_["b"].silent = false;
  AddNodes({});
  nodes_["b"].silent = true;
  ExpectDrainToWaitForAnAnswer();
}

// Key 1 has lost one of its two copies, and c has been ordered to make another.
class SlowRepairTest : public RecoveryTest {
 protected:
  SlowRepairTest() {
    AddNodes({"a", "b"});
    Put(1);
    nodes_["c"].copies = false;
    Lose("a");
  }
};

TEST_F(SlowRepairTest, ALateCopyIsPublishedAndItsTwinIsNot) {
  Pass(5 * timing_.claim_term);
  const std::vector<wire::CopyOrder> orders = nodes_["c"].orders;
  ASSERT_GT(orders.size(), 1) << "a silent ticket must not hold up its object";
  Report("c", orders.front(), CopyProgress::ADVANCING);
  Report("c", orders.front(), CopyProgress::SEALED);
  EXPECT_TRUE(nodes_["c"].published.contains(orders.front().replica()));
  Report("c", orders.back(), CopyProgress::SEALED);
  EXPECT_EQ(nodes_["c"].verdicts.back().outcome(), Verdict::FREE);
  Pass(2 * timing_.grace);
  EXPECT_EQ(Status().counters().at("live_copies"), 0);
  const Fleet& fleet = leader_->fleet();
  for (const char* name : {"b", "c"}) EXPECT_EQ(fleet[fleet.Find(name).value()].repairs.get(), 0);
}

TEST_F(RecoveryTest, ARepairThatFailsTriesAnotherSource) {
  AddNodes({"a", "b", "c"});
  Put(1, 3);
  nodes_["d"].copies = false;
  Lose("a");
  const std::vector<wire::CopyOrder>& orders = nodes_["d"].orders;
  for (size_t failures = 1; failures < 4; ++failures) {
    ASSERT_EQ(orders.size(), failures);
    Report("d", orders.back(), CopyProgress::FAILED);
    Pass(timing_.claim_term);
    EXPECT_NE(orders.at(failures).source().node(), orders.at(failures - 1).source().node());
  }
}

TEST_F(RecoveryTest, AnInventoryGoesOnFromItsPageAfterAnAbsence) {
  AddNodes({"a"});
  for (uint64_t key = 0; key < 30; ++key) Put(key, 1);
  nodes_["a"].pages = 5;
  Restart("a", /*keeps_replicas=*/true);
  nodes_["a"].silent = true;
  Pass(2 * timing_.node_absent);
  EXPECT_TRUE(Status().leads(0).settled());
  nodes_["a"].silent = false;
  nodes_["a"].pages = 5;
  Pass(1s);
  for (uint64_t key = 0; key < 30; ++key) EXPECT_EQ(Readable(key), Names{"a"});
}

}  // namespace
}  // namespace kvtarn::meta
