// What a leader decides when a turn brings several frames, and its lane sees them only afterwards.
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

using LaneTest = LeaderTest;

TEST_F(LaneTest, ANodeThatReturnsEmptyInTheSameTurnIsNotCountedAsAHolder) {
  AddNodes({"a", "b"});
  const std::string holder = Put(1, /*replicas=*/1).at(0).node();
  nodes_[holder].silent = true;
  Pass(2 * timing_.node_absent);

  wire::Message message;
  wire::Claim& claim = *message.add_claims();
  *claim.mutable_key() = KeyOf(1);
  claim.set_attempt(1);
  claim.set_size_bytes(object_bytes_);
  leader_->Receive(now_, "writer", message);
  Restart(holder, /*keeps_replicas=*/false);
  EXPECT_EQ(heard_["writer"].claim_answers().at(0).outcome(), wire::ClaimAnswer::REFUSED);
}

TEST_F(LaneTest, ALeaderThatStopsSendsWhatItsRoundsCoveredAndDecidesNothingMore) {
  AddNodes({"a", "b"});
  Put(1);
  wire::Message message;
  *message.add_lookups()->mutable_key() = KeyOf(1);
  rounds_finish_ = false;
  ASSERT_TRUE(Send("early", message).lookup_answers().empty());

  leader_->Receive(now_, "late", message);
  leader_->RoundDone(now_, ShardId{0}, Round{UINT64_MAX});
  leader_->StopLeading(now_, ShardId{0});
  EXPECT_EQ(Send("early", {}).lookup_answers().at(0).outcome(), wire::LookupAnswer::HIT);
  EXPECT_TRUE(heard_["late"].lookup_answers().empty());
  EXPECT_EQ(heard_["late"].deferrals().at(0).reason(), wire::Deferral::NOT_LEADER);
}

TEST_F(LaneTest, AStuckLeaderRestsUntilItMayDoItsChores) {
  AddNodes({"a", "b"});
  const wire::Target replica = Put(1).at(0);
  stuck_ = true;
  ClearNamespace();
  ClearPrefix("tenant/*");
  nodes_[replica.node()].silent = true;
  Pass(timing_.node_heartbeat);
  int turns = 0;
  for (const Instant end = now_ + 2 * timing_.grace; now_ < end; ++turns)
    now_ = std::max(now_ + 1us, leader_->Poll(now_));
  EXPECT_LT(turns, 2 * 2 * timing_.grace / (timing_.node_heartbeat / 2));
}

TEST_F(LaneTest, AMessageThatTheShellDidNotParseNeedNotLast) {
  AddNodes({"a", "b"});
  wire::Message message;
  message.add_lookups()->set_tag(1);
  leader_->Receive(now_, "reader", message);
  message.mutable_lookups(0)->set_tag(2);
  EXPECT_EQ(Send("reader", {}).lookup_answers().at(0).tag(), 1);
}

}  // namespace
}  // namespace kvtarn::meta
