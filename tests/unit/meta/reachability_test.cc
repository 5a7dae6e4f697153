#include "meta/leader/nodes/reachability.h"

#include <gtest/gtest.h>

namespace kvtarn::meta {
namespace {

// The nodes a, b and c, each on a machine whose number is its letter.
class ReachabilityTest : public testing::Test {
 protected:
  ReachabilityTest() {
    for (const Instant until = now_ + 10s; now_ < until; now_ += timing_.node_heartbeat) {
      fleet_.Tick(now_);
      for (const char* name : {"a", "b", "c"}) {
        wire::Heartbeat heartbeat;
        heartbeat.set_name(name);
        heartbeat.set_address(name);
        heartbeat.set_incarnation(7);
        heartbeat.set_machine(*name);
        fleet_.Hear(name, heartbeat);
      }
    }
  }

  // Returns the trials that it causes, each as its examiner and its subject.
  std::string Report(char machine, const std::string& nodes, bool read_only) {
    wire::Message message;
    message.set_sender_host(1);
    wire::UnreachableNodes& report = *message.mutable_unreachable_nodes();
    for (const char node : nodes) report.add_addresses(std::string(1, node));
    report.set_machine(machine);
    report.set_read_only(read_only);
    Outbox outbox;
    reachability_.Hear(now_, std::string("client-") + machine, message, outbox);
    std::string trials;
    for (const auto& [examiner, batch] : outbox.batches()) {
      for (const wire::TrialOrder& order : batch->trial_orders()) trials += examiner + order.node();
    }
    return trials;
  }

  void EndTrial(const std::string& examiner, const std::string& node, bool passed) {
    wire::TrialResult result;
    result.set_node(node);
    result.set_passed(passed);
    reachability_.Hear(fleet_.Find(examiner).value(), result);
  }

  wire::NodeStatus::Cut CutOf(const std::string& name) const {
    wire::MetaStatus status;
    wire::NodeStatus& node = *status.add_nodes();
    node.set_name(name);
    node.set_up(true);
    reachability_.Report(now_, status);
    return node.cut();
  }

  const Timing timing_;
  Instant now_ = Instant() + 1h;
  Random random_{1};
  Fleet fleet_{timing_};
  Reachability reachability_{fleet_, timing_, random_};
};

TEST_F(ReachabilityTest, AReadersReportCountsOnlyWhileItsMachinesNodeFailsToo) {
  EXPECT_EQ(Report('a', "b", /*read_only=*/true), "ab");
  EXPECT_EQ(CutOf("b"), wire::NodeStatus::UNFOUNDED);
  EndTrial("c", "b", /*passed=*/false);
  EXPECT_EQ(CutOf("b"), wire::NodeStatus::UNFOUNDED);
  EndTrial("a", "b", /*passed=*/false);
  EXPECT_EQ(CutOf("b"), wire::NodeStatus::CONFIRMED);
  EndTrial("a", "b", /*passed=*/true);
  EXPECT_EQ(CutOf("b"), wire::NodeStatus::UNFOUNDED);
}

TEST_F(ReachabilityTest, AWritersReportIsAClaimEvenWithNoNodeOnItsMachine) {
  EXPECT_EQ(Report('x', "b", /*read_only=*/false), "");
  EXPECT_EQ(CutOf("b"), wire::NodeStatus::CLAIMED);
}

TEST_F(ReachabilityTest, AFailureIsForgottenWithItsReport) {
  Report('a', "b", /*read_only=*/true);
  EndTrial("a", "b", /*passed=*/false);
  now_ += 1min;
  Report('a', "b", /*read_only=*/true);
  EXPECT_EQ(CutOf("b"), wire::NodeStatus::UNFOUNDED);
}

TEST_F(ReachabilityTest, ManyReportsCauseFewTrialsAndEachPathHasItsTurn) {
  EXPECT_EQ(Report('a', "bc", /*read_only=*/true), "ab");
  EXPECT_EQ(Report('a', "bc", /*read_only=*/true), "");
  EXPECT_EQ(Report('c', "b", /*read_only=*/true), "");
  now_ += Reachability::kLeastGap;
  EXPECT_EQ(Report('a', "b", /*read_only=*/true), "ac");
}

}  // namespace
}  // namespace kvtarn::meta
