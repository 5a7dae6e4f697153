// Each of a leader's decisions, beside a node that is stuck or slow.
#include <gmock/gmock.h>

#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

using wire::ClaimAnswer;
using wire::Verdict;

class LeaderStandingTest : public LeaderTest {
 protected:
  void Stick(const std::string& node, Duration duration = 4s) {
    nodes_[node].stuck = true;
    Pass(duration);
  }
  // Key 1, on a and b. The others come later, and carry out no copy.
  std::vector<wire::Target> PutOnTwoOf(std::initializer_list<std::string> others) {
    AddNodes({"a", "b"});
    std::vector<wire::Target> replicas = Put(1);
    std::ranges::sort(replicas, {}, &wire::Target::node);
    for (const std::string& name : others) nodes_[name].copies = false;
    AddNodes({});
    return replicas;
  }
  Verdict AskToLeave(const wire::Target& replica) {
    wire::Eviction leaving;
    leaving.set_leaving(true);
    return Evict(1, replica, leaving);
  }
};

TEST_F(LeaderStandingTest, AStuckNodeIsReadLast) {
  PutOnTwoOf({"c"});
  Stick("a", timing_.node_heartbeat);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(Lookup(1).locations(0).node(), "b");
}

TEST_F(LeaderStandingTest, AKeyIsFreeOnlyIfNoHolderCanSend) {
  PutOnTwoOf({"c", "d", "e"});
  unreachable_ = {"a", "b"};
  Stick("a", timing_.grace + 1s);
  EXPECT_EQ(Claim(1, 1).outcome(), ClaimAnswer::EXISTS);
  nodes_["b"].still_sends = true;
  Stick("b", timing_.grace + 1s);
  EXPECT_EQ(Claim(1, 1).outcome(), ClaimAnswer::EXISTS);
  nodes_["b"].still_sends = false;
  Pass(timing_.node_heartbeat);
  EXPECT_EQ(Publish(Write(Claim(1, 1))).value().outcome(), wire::PublishAnswer::STORED);
}

TEST_F(LeaderStandingTest, AKeyIsFreeOnlyAfterAGracePeriodAndOnItsWritersWord) {
  PutOnTwoOf({"c", "d", "e"});
  unreachable_ = {"a", "b"};
  EXPECT_EQ(Claim(1, 1).outcome(), ClaimAnswer::EXISTS) << "a writer's word alone frees nothing";
  Stick("a", 0s);
  Stick("b", timing_.grace - 1s);
  EXPECT_EQ(Claim(1, 1).outcome(), ClaimAnswer::EXISTS) << "the fault may be over";
  Pass(2s);
  unreachable_.clear();
  EXPECT_EQ(Claim(1, 1).outcome(), ClaimAnswer::EXISTS) << "clients may still read it";
  unreachable_ = {"a", "b"};
  EXPECT_EQ(Publish(Write(Claim(1, 1))).value().outcome(), wire::PublishAnswer::STORED);
}

TEST_F(LeaderStandingTest, StuckNodesTakeThePutsOfAWriterThatHasLostTheOthers) {
  AddNodes({"a", "b", "c", "d", "e"});
  Stick("a", 0s);
  Stick("b", timing_.grace + 1s);
  unreachable_ = {"c"};
  Put(1);
  EXPECT_THAT(Readable(1), testing::ElementsAre("d", "e"));
  unreachable_ = {"c", "d", "e"};
  Put(2);
  EXPECT_THAT(Readable(2), testing::ElementsAre("a", "b"));
}

TEST_F(LeaderStandingTest, WhenHalfFailTheirTrialsPutsGoToTheRestAndNoKeyIsFree) {
  PutOnTwoOf({"c", "d"});
  Stick("a", 0s);
  Stick("b", 2 * timing_.grace);
  for (uint64_t key = 2; key < 12; ++key) {
    Put(key);
    EXPECT_THAT(Readable(key), testing::ElementsAre("c", "d"));
  }
  unreachable_ = {"a", "b"};
  EXPECT_EQ(Claim(1, 1).outcome(), ClaimAnswer::EXISTS) << "the other half has its readers";
}

TEST_F(LeaderStandingTest, ABadDriveKeepsWhatOnlyAStuckNodeHasToo) {
  const std::vector<wire::Target> replicas = PutOnTwoOf({"c"});
  Stick("a");
  wire::Eviction unable;
  unable.set_demotion(wire::Eviction::UNABLE);
  EXPECT_EQ(Evict(1, replicas[1], unable).outcome(), Verdict::KEEP);
}

TEST_F(LeaderStandingTest, AStuckNodeStandsInForNoDrainedReplica) {
  AddNodes({"a"});
  const wire::Target drained = Put(1, 1).at(0);
  nodes_["a"].draining = true;
  nodes_["b"].copies = false;
  AddNodes({"b"});
  AskToLeave(drained);
  Stick("b", timing_.node_heartbeat);
  wire::Message sealed;
  wire::CopyProgress& progress = About("b", 1, sealed.add_copy_progress());
  progress.set_replica(nodes_["b"].orders.at(0).replica());
  progress.set_state(wire::CopyProgress::SEALED);
  SendFromNode("b", sealed);
  ASSERT_THAT(Readable(1), testing::Contains("b"));
  AskToLeave(drained);
  Pass(1s);
  EXPECT_TRUE(Holds(drained));
}

TEST_F(LeaderStandingTest, ADrainDoesNotWaitForANodeThatHasLongBeenStuck) {
  const std::vector<wire::Target> replicas = PutOnTwoOf({"c"});
  nodes_["a"].draining = true;
  Stick("c", timing_.grace + 1s);
  EXPECT_EQ(AskToLeave(replicas[0]).move(), Verdict::NO_NODE);
}

TEST_F(LeaderStandingTest, ARepairDoesWithoutASlowSource) {
  AddNodes({"a", "b", "c"});
  for (uint64_t key = 1; key < 10; ++key) Put(key, 3);
  AddNodes({"d"});
  for (auto& [name, node] : nodes_) node.link.set_sent_bytes_per_s(name == "a" ? 1'000'000 : 1'000'000'000);
  nodes_["c"].silent = true;
  wire::Message report;
  report.add_slow_nodes("a");
  for (const Instant end = now_ + 1s; now_ < end; Pass(timing_.node_heartbeat)) {
    for (int client = 0; client < 10; ++client) Send(std::to_string(client), report);
  }
  Pass(2 * timing_.grace);  // The mark has lapsed by the time of the repairs.
  EXPECT_EQ(nodes_["d"].orders.size(), 9);
  for (const wire::CopyOrder& order : nodes_["d"].orders) EXPECT_EQ(order.source().node(), "b");
}

TEST_F(LeaderStandingTest, AnObjectThatIsWantedInVainDoesNotGoCold) {
  const std::vector<wire::Target> replicas = PutOnTwoOf({});
  nodes_["a"].silent = nodes_["b"].silent = true;
  Pass(10s);
  ASSERT_EQ(Lookup(1).outcome(), wire::LookupAnswer::UNAVAILABLE);
  nodes_["a"].silent = false;
  Pass(timing_.node_heartbeat);
  wire::Eviction cold;
  cold.set_idle_us(ToMicros(10s));
  EXPECT_EQ(Evict(1, replicas[0], cold).outcome(), Verdict::KEEP);
}

}  // namespace
}  // namespace kvtarn::meta
