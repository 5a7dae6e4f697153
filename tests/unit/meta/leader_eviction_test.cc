// Leases, and every way in which a replica leaves (R4, R7, R8).
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

using wire::LookupAnswer;
using wire::Verdict;

wire::Eviction Proposal(Duration idle, bool spare = false, bool leaving = false) {
  wire::Eviction proposal;
  proposal.set_idle_us(ToMicros(idle));
  proposal.set_spare(spare);
  proposal.set_leaving(leaving);
  return proposal;
}

TEST_F(LeaderTest, ALeaseHoldsAcrossFailoversAndIsNotStretchedByThem) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  Lookup(1, 1h);
  for (int i = 0; i < 10; ++i) {
    Pass(timing_.max_lease / 10);
    ASSERT_EQ(Evict(1, replicas[0]).outcome(), Verdict::KEEP);
    FailOver();
    ASSERT_EQ(Evict(1, replicas[0]).outcome(), Verdict::KEEP);
  }
  Pass(Guarded(timing_.max_lease) - timing_.max_lease);
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::FREE);
}

TEST_F(LeaderTest, ReplicasLeaveTogether) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::FREE);
  EXPECT_FALSE(Holds(replicas[1]));
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  EXPECT_EQ(Evict(1, replicas[1]).outcome(), Verdict::FREE);

  wire::Message message;
  *message.mutable_explain()->mutable_key() = KeyOf(1);
  EXPECT_EQ(Send("operator", message).explanation().summary(), "It was evicted 0s ago.");
}

TEST_F(LeaderTest, AnAbsentNodeIsToldOfAnEvictionWhenItReturns) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  nodes_[replicas[1].node()].silent = true;
  Pass(2 * timing_.node_absent);
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::FREE);
  EXPECT_TRUE(Holds(replicas[1]));
  nodes_[replicas[1].node()].silent = false;
  Pass(2 * timing_.verdict_wait);
  EXPECT_FALSE(Holds(replicas[1]));
}

TEST_F(LeaderTest, AFreeIsRepeatedIfItsNodeWasCutOffButNotYetMissed) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  nodes_[replicas[1].node()].silent = true;
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::FREE);
  Pass(3 * timing_.node_absent);
  EXPECT_TRUE(Holds(replicas[1]));
  nodes_[replicas[1].node()].silent = false;
  Pass(3 * timing_.node_absent);
  EXPECT_FALSE(Holds(replicas[1]));
}

TEST_F(LeaderTest, ALostFreeIsRepeatedThoughItsNodeIsNeverMissedAndItsLeaderDies) {
  AddNodes({"a", "b"});
  for (const bool leader_dies : {false, true}) {
    const auto replicas = Put(leader_dies);
    nodes_[replicas[1].node()].silent = true;
    EXPECT_EQ(Evict(leader_dies, replicas[0]).outcome(), Verdict::FREE);
    nodes_[replicas[1].node()].silent = false;
    if (leader_dies) FailOver();
    Pass(3 * timing_.node_absent);
    EXPECT_FALSE(Holds(replicas[1])) << leader_dies;
  }
}

TEST_F(LeaderTest, AFreeIsNotRepeatedWhileItsAnswerMayBeInTheServersOwnQueue) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  PlayedNode& node = nodes_[replicas[1].node()];
  node.silent = true;
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::FREE);
  node.silent = false;
  leader_->HasUnread(5s);
  Pass(5s);
  EXPECT_TRUE(Holds(replicas[1]));
  Pass(2 * timing_.verdict_wait);
  EXPECT_FALSE(Holds(replicas[1]));
}

TEST_F(LeaderTest, AServerThatIsBehindCallsANodeAbsentOnlyOnceItHasReadItsSilence) {
  AddNodes({"a", "b"});
  Put(1);
  nodes_["b"].silent = true;
  leader_->HasUnread(20s);
  Pass(20s);
  EXPECT_EQ(Readable(1), (std::set<std::string>{"a", "b"}));
  Pass(2 * timing_.node_absent);
  EXPECT_EQ(Readable(1), std::set<std::string>{"a"});

  Pass(timing_.grace + 5s);
  EXPECT_EQ(Status().counters().at("sessions_dropped"), 0);
  leader_->HasUnread(0s);
  Pass(timing_.node_heartbeat);
  EXPECT_EQ(Status().counters().at("sessions_dropped"), 1);
}

TEST_F(LeaderTest, AServerThatIsBehindAsksNoMoreNodesForInventoriesThanItHasAskedAlready) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) nodes_[name].pages = 0;
  const auto asked = [&] {
    return std::ranges::count_if(nodes_, [](const auto& node) { return node.second.session != 0; });
  };
  leader_->HasUnread(3s);
  AddNodes({});
  Pass(3s);
  EXPECT_EQ(asked(), 2);
  leader_->HasUnread(0s);
  Pass(3s);
  EXPECT_EQ(asked(), 6);
}

TEST_F(LeaderTest, ALookupThatTheNodeDidNotSeeRefreshesIt) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  Pass(5s);
  Lookup(1);
  Pass(1s);
  const Verdict verdict = Evict(1, replicas[0], Proposal(6s));
  EXPECT_EQ(verdict.outcome(), Verdict::KEEP);
  EXPECT_EQ(verdict.idle_us(), ToMicros(1s));
  EXPECT_EQ(Evict(1, replicas[0], Proposal(1s)).outcome(), Verdict::FREE);
}

TEST_F(LeaderTest, ARemovedKeyMissesAtOnceButIsFreedOnlyAfterItsLease) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  Pass(timing_.node_absent);
  Lookup(1, 2s);
  EXPECT_TRUE(Remove(1));
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  FailOver();
  Restart("a", /*keeps_replicas=*/true);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  const auto successors = Put(1);

  Pass(2s);
  EXPECT_EQ(Evict(1, replicas[0]).outcome(), Verdict::KEEP);
  EXPECT_EQ(AskVerdict(1, replicas[1]), Verdict::PENDING);
  EXPECT_TRUE(Holds(replicas[0]) && Holds(replicas[1]));
  Pass(Guarded(2s) - 2s);
  EXPECT_FALSE(Holds(replicas[0]) || Holds(replicas[1]));
  EXPECT_TRUE(Holds(successors[0]) && Holds(successors[1]));

  nodes_["a"].verdicts.clear();
  Pass(5s);
  EXPECT_TRUE(nodes_["a"].verdicts.empty());
}

TEST_F(LeaderTest, ARemovedKeyIsNotBroughtBackByAHolderThatLeftBeforeItsLeaseEnded) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  Lookup(1, 2s);
  Remove(1);
  nodes_["a"].silent = true;
  Pass(3 * timing_.grace);
  FailOver();
  nodes_["a"].silent = false;
  Pass(1s);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  EXPECT_FALSE(Holds(replicas[0]) || Holds(replicas[1]));
}

TEST_F(LeaderTest, WhatADeadNodeNeverFreedDoesNotCrowdOutTheMemoryOfARemove) {
  AddNodes({"dead"});
  for (uint64_t key = 1; key <= 5'000; ++key) {
    Put(key, 1);
    Lookup(key, 2s);
  }
  nodes_["dead"].silent = true;
  AddNodes({"away"});
  ClearNamespace();
  Pass(2 * timing_.grace);

  constexpr uint64_t kRemoves = 13;  // One a second, until the node is about to be given up.
  for (uint64_t key = 0; key < kRemoves; ++key) Put(key, 1);
  AddNodes({"b", "c"});
  nodes_["away"].silent = true;
  for (uint64_t key = 0; key < kRemoves; ++key) {
    Pass(1s);
    Remove(key);
  }
  Pass(2 * timing_.grace);
  nodes_["away"].silent = nodes_["dead"].silent = false;
  Pass(2 * timing_.grace);
  for (uint64_t key = 0; key < kRemoves; ++key) EXPECT_EQ(Lookup(key).outcome(), LookupAnswer::MISS) << key;
  EXPECT_TRUE(nodes_["away"].published.empty() && nodes_["dead"].published.empty());
}

TEST_F(LeaderTest, ANodeThatMissesAClearStillFreesItsReplicas) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  nodes_["a"].silent = true;
  ClearNamespace();
  Pass(1s);
  nodes_["a"].silent = false;
  Pass(1s);
  EXPECT_FALSE(Holds(replicas[0]) || Holds(replicas[1]));
}

TEST_F(LeaderTest, AClearedNamespaceIsSweptAndNoRebuildBringsItBack) {
  AddNodes({"a", "b"});
  for (uint64_t key = 0; key < 500; ++key) Put(key);
  const wire::Publish overtaken = Write(Claim(500, 1));
  const auto before = nodes_["a"].published;
  ClearNamespace();
  EXPECT_EQ(Status().leads(0).objects(), 0);
  EXPECT_EQ(Lookup(499).outcome(), LookupAnswer::MISS);
  EXPECT_TRUE(Publish(overtaken)->never_published());
  EXPECT_GT(nodes_["a"].published.size(), 250);
  Pass(100ms);
  EXPECT_TRUE(nodes_["a"].published.empty());

  nodes_["a"].published = before;
  Rebuild();
  Pass(timing_.grace + 100ms);
  EXPECT_EQ(Lookup(0).outcome(), LookupAnswer::MISS);
  EXPECT_TRUE(nodes_["a"].published.empty());
}

TEST_F(LeaderTest, ABadReplicaDoesNotPoisonAHotKey) {
  AddNodes({"a"});
  for (const bool wrong_object : {false, true}) {
    const auto replicas = Put(wrong_object, 1);
    wire::Message message;
    wire::Complaint& complaint = *message.add_complaints();
    *complaint.mutable_key() = KeyOf(wrong_object);
    complaint.set_replica(replicas[0].replica());
    Send("reader", message);
    EXPECT_EQ(Lookup(wrong_object, 2s).outcome(), LookupAnswer::HIT) << "the node vouched for it";

    Pass(timing_.verdict_wait);
    complaint.set_does_not_add_up(wrong_object);
    complaint.mutable_binding();
    wrong_object ? void(nodes_["a"].sum_error = 1) : nodes_["a"].published.clear();
    Send("reader", message);
    EXPECT_EQ(Lookup(wrong_object).outcome(), LookupAnswer::MISS);
    Put(wrong_object, 1);
  }
}

TEST_F(LeaderTest, AReadersWordAloneDropsNothing) {
  AddNodes({"a"});
  const auto replicas = Put(1, 1);
  for (const bool node_answers : {true, false}) {
    nodes_["a"].rechecks = node_answers;
    for (const bool poses_as_node : {true, false}) {
      wire::Message message;
      wire::Complaint& complaint = *message.add_complaints();
      *complaint.mutable_key() = KeyOf(1);
      complaint.set_replica(replicas[0].replica());
      complaint.set_wrong_object(poses_as_node);
      complaint.set_does_not_add_up(!poses_as_node);
      if (!poses_as_node) complaint.mutable_binding();
      nodes_["a"].verdicts.clear();
      Send("reader", message);
      EXPECT_EQ(nodes_["a"].verdicts.at(0).outcome(), Verdict::RECHECK);
      Pass(timing_.grace);
      EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::HIT);
    }
  }
}

TEST_F(LeaderTest, ABadReplicaDoesNotReturnWithANodeThatWasGivenUp) {
  AddNodes({"a"});
  const auto replicas = Put(1, 1);
  AddNodes({"b", "c"});
  nodes_["a"].silent = true;
  wire::Message message;
  wire::Complaint& complaint = *message.add_complaints();
  *complaint.mutable_key() = KeyOf(1);
  complaint.set_replica(replicas[0].replica());
  complaint.set_wrong_object(true);
  SendFromNode("b", message);

  Pass(2 * timing_.grace);
  nodes_["a"].silent = false;
  Pass(2 * timing_.grace);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  EXPECT_FALSE(Holds(replicas[0]));
}

TEST_F(LeaderTest, ASpareGoesAloneAndOnlyIfItHasACounterpart) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  const std::string node = replicas[0].node();
  EXPECT_EQ(Evict(1, replicas[0], Proposal(0s, /*spare=*/true)).outcome(), Verdict::KEEP);

  wire::Message message;
  wire::Eviction& request = About(node, 1, message.add_evictions());
  request.set_replica(replicas[0].replica());
  request.set_demotion(wire::Eviction::WANTED);
  nodes_[node].copies = false;
  SendFromNode(node, message);
  EXPECT_EQ(Evict(1, replicas[1]).outcome(), Verdict::KEEP) << "it would take the copy's source with it";
  nodes_[node].copies = true;
  SendFromNode(node, message);
  EXPECT_EQ(nodes_[node].orders.at(0).replica(), nodes_[node].orders.at(1).replica());

  EXPECT_EQ(Evict(1, replicas[0], Proposal(0s, /*spare=*/true)).outcome(), Verdict::FREE);
  for (int i = 0; i < 10; ++i) {
    const LookupAnswer answer = Lookup(1);
    ASSERT_EQ(answer.locations(0).replica(), replicas[1].replica());
    ASSERT_EQ(answer.locations(1).tier(), wire::SSD);
  }
}

TEST_F(LeaderTest, ACopyOfAnObjectThatHasGoneIsFreed) {
  AddNodes({"a"});
  const auto replicas = Put(1, 1);
  wire::Message message;
  wire::Eviction& request = About("a", 1, message.add_evictions());
  request.set_replica(replicas[0].replica());
  request.set_demotion(wire::Eviction::WANTED);
  nodes_["a"].copies = false;
  SendFromNode("a", message);
  Remove(1);
  Put(1, 1);

  message.Clear();
  wire::CopyProgress& progress = About("a", 1, message.add_copy_progress());
  progress.set_replica(nodes_["a"].orders.at(0).replica());
  progress.set_state(wire::CopyProgress::SEALED);
  SendFromNode("a", message);
  EXPECT_EQ(nodes_["a"].verdicts.back().outcome(), Verdict::FREE);
}

TEST_F(LeaderTest, ADrainMovesAReplicaThatIsAlwaysLeased) {
  AddNodes({"a", "b"});
  const auto replicas = Put(1);
  nodes_[replicas[0].node()].draining = true;
  const auto drain = [&](Duration duration) {
    for (const Instant end = now_ + duration; now_ < end && Holds(replicas[0]); Pass(100ms)) {
      ASSERT_GE(Lookup(1, 1s).locations_size(), 2);
      Evict(1, replicas[0], Proposal(0s, false, /*leaving=*/true));
    }
  };
  drain(3s);
  EXPECT_TRUE(Holds(replicas[0])) << "there is nowhere for it to go";
  AddNodes({"c"});
  drain(1s);
  EXPECT_EQ(Readable(1), (std::set<std::string>{replicas[1].node(), "c"}));
  EXPECT_TRUE(Holds(replicas[0])) << "it is still under its last lease";
  drain(500ms);
  EXPECT_FALSE(Holds(replicas[0]));
}

TEST_F(LeaderTest, ReadersAreSpreadOverTheReplicas) {
  AddNodes({"a", "b", "c", "d"});
  Put(1, 4);
  std::map<std::string, int> first;
  for (int i = 0; i < 1'000; ++i) ++first[Lookup(1).locations(0).node()];
  EXPECT_EQ(Lookup(1).locations_size(), 3);
  for (const auto& [name, node] : nodes_) EXPECT_NEAR(first[name], 250, 60);
}

}  // namespace
}  // namespace kvtarn::meta
