// Claims, publishing and placement (R1 to R3).
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

using wire::ClaimAnswer;
using wire::LookupAnswer;
using wire::PublishAnswer;
using wire::Verdict;

TEST_F(LeaderTest, AnObjectIsVisibleOnlyOncePublished) {
  AddNodes({"a", "b"});
  const ClaimAnswer ticket = Claim(1, 1);
  const wire::Publish publish = Write(ticket);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  EXPECT_EQ(AskVerdict(1, ticket.targets(0)), Verdict::PENDING);

  EXPECT_EQ(Publish(publish)->outcome(), PublishAnswer::STORED);
  EXPECT_EQ(Lookup(1).object().SerializeAsString(), publish.object().SerializeAsString());
  EXPECT_EQ(Readable(1), (std::set<std::string>{"a", "b"}));
  EXPECT_EQ(Claim(1, 2).outcome(), ClaimAnswer::EXISTS);
}

TEST_F(LeaderTest, ARenewalSaysThatAReaderHasMissedTheKeyOrAWriterWaitsForIt) {
  AddNodes({"a", "b"});
  for (const uint64_t key : {1, 2, 3}) EXPECT_FALSE(Claim(key, 1).wanted());
  Lookup(1, 1s);
  Claim(2, 2);
  for (const uint64_t key : {1, 2, 3}) EXPECT_EQ(Claim(key, 1, 0, /*renewal=*/true).wanted(), key != 3);
}

TEST_F(LeaderTest, ATicketsIdDoesNotCountTheTicketsOfOthers) {
  AddNodes({"a", "b"});
  const auto step_of_ids = [&](uint64_t first_key, int others) {
    const uint64_t before = Claim(first_key, 1).object().id();
    Pass(1ms);
    for (int i = 0; i < others; ++i) Claim(first_key + 2 + i, 2);
    Pass(1ms);
    return Claim(first_key + 1, 1).object().id() - before;
  };
  Pass(1ms);
  const uint64_t alone = step_of_ids(100, 0);
  Pass(1ms);
  EXPECT_EQ(step_of_ids(200, 5), alone);
}

TEST_F(LeaderTest, WhatBecameOfATicketIsToldOnlyUnderItsOwnKey) {
  AddNodes({"a", "b"});
  wire::Publish publish = Write(Claim(1, 1));
  Pass(2 * timing_.claim_term);
  EXPECT_TRUE(Publish(publish)->never_published());
  publish.mutable_object()->mutable_key()->set_name_space(7);
  EXPECT_FALSE(Publish(publish)->never_published());
}

TEST_F(LeaderTest, NothingIsSaidBeforeItsRoundAndADeposedLeaderRedirects) {
  AddNodes({"a", "b"});
  const wire::Publish publish = Write(Claim(1, 1));
  rounds_finish_ = false;
  wire::Message message;
  message.add_lookups()->set_tag(7);
  *message.add_publishes() = publish;
  EXPECT_EQ(Send("client", message).ByteSizeLong(), 0);
  EXPECT_TRUE(nodes_["a"].verdicts.empty());

  leader_->StopLeading(now_, ShardId{0});
  const wire::Message reply = Send("client", {});
  ASSERT_EQ(reply.deferrals_size(), 1);
  EXPECT_EQ(reply.deferrals(0).tag(), 7);
  EXPECT_EQ(reply.lookup_answers_size(), 0);
}

TEST_F(LeaderTest, StoredWaitsForEveryNode) {
  AddNodes({"a", "b"});
  const wire::Publish publish = Write(Claim(1, 1));
  nodes_["b"].silent = true;
  EXPECT_FALSE(Publish(publish));
  Pass(timing_.claim_term + timing_.resend);
  EXPECT_EQ(heard_["publisher"].publish_answers().at(0).outcome(), PublishAnswer::UNCONFIRMED);

  nodes_["b"].silent = false;
  FailOver();
  EXPECT_EQ(Publish(publish)->outcome(), PublishAnswer::STORED);
}

TEST_F(LeaderTest, AWriterThatStillAsksGetsTimeForALateNode) {
  AddNodes({"a", "b"});
  const wire::Publish publish = Write(Claim(1, 1));
  nodes_["b"].silent = true;
  for (int i = 0; i < 2; ++i) {
    EXPECT_FALSE(Publish(publish));
    Pass(timing_.claim_term * 11 / 20);
  }
  nodes_["b"].silent = false;
  Pass(timing_.claim_term);
  EXPECT_EQ(heard_["publisher"].publish_answers().at(0).outcome(), PublishAnswer::STORED);
}

TEST_F(LeaderTest, NineHundredWritersHaveOneWinnerHoweverLongItsCopyTakes) {
  AddNodes({"a", "b"});
  const ClaimAnswer ticket = Claim(1, 1);
  for (int renewals = 0; renewals < 6; ++renewals) {
    for (uint64_t writer = 2; writer <= 900; ++writer)
      ASSERT_EQ(Claim(1, writer).outcome(), ClaimAnswer::WAIT);
    Pass(timing_.claim_term / 2);
    ASSERT_EQ(Claim(1, 1, 0, /*renewal=*/true).object().id(), ticket.object().id());
  }
  EXPECT_EQ(Publish(Write(ticket))->outcome(), PublishAnswer::STORED);
  for (uint64_t writer = 2; writer <= 900; ++writer) {
    const ClaimAnswer& answer = heard_["writer-" + std::to_string(writer)].claim_answers().at(0);
    ASSERT_EQ(answer.outcome(), ClaimAnswer::EXISTS);
    ASSERT_EQ(answer.object().id(), ticket.object().id());
  }
}

TEST_F(LeaderTest, AWriterCannotFillTheLeadersMemoryByWaiting) {
  AddNodes({"a", "b"});
  for (uint64_t key = 0; key < 50; ++key) {
    Claim(key, 1);
    wire::Message message;
    wire::Claim& claim = *message.add_claims();
    *claim.mutable_key() = KeyOf(key);
    claim.set_size_bytes(100);
    for (uint64_t attempt = 2; attempt < 2'002; ++attempt) {
      claim.set_attempt(attempt);
      ASSERT_EQ(Send("writer", message).claim_answers(0).outcome(), ClaimAnswer::WAIT);
    }
  }
  // Only the waiters that it has kept are told of the outcome unasked.
  for (uint64_t key = 0; key < 50; ++key) Publish(Write(Claim(key, 1)));
  EXPECT_LT(heard_["writer"].claim_answers_size(), 40'000);

  const wire::Publish publish = Write(Claim(50, 1));
  Claim(50, 2);
  Publish(publish);
  EXPECT_EQ(heard_["writer-2"].claim_answers_size(), 1) << "there is room again";
}

TEST_F(LeaderTest, TheLiveliestWaiterInheritsAndTheLatePublishIsRejected) {
  AddNodes({"a", "b"});
  const ClaimAnswer stalled = Claim(1, 1);
  const wire::Publish late = Write(stalled);
  Pass(100ms);
  Claim(1, 2);
  Pass(100ms);
  Claim(1, 3);
  Pass(timing_.claim_term - 200ms - 1ns);
  EXPECT_EQ(heard_["writer-3"].claim_answers_size(), 0);
  Pass(1ns);
  EXPECT_EQ(heard_["writer-2"].claim_answers_size(), 0);
  const ClaimAnswer inherited = heard_["writer-3"].claim_answers().at(0);

  EXPECT_EQ(Claim(1, 1, 0, /*renewal=*/true).outcome(), ClaimAnswer::LAPSED);
  const PublishAnswer rejection = Publish(late).value();
  EXPECT_EQ(rejection.outcome(), PublishAnswer::REJECTED);
  EXPECT_TRUE(rejection.never_published());
  EXPECT_EQ(AskVerdict(1, stalled.targets(0)), Verdict::FREE);
  EXPECT_EQ(Publish(Write(inherited))->outcome(), PublishAnswer::STORED);
}

TEST_F(LeaderTest, OnlyItsIssuerPublishesATicketOrCallsItNeverPublished) {
  AddNodes({"a", "b"});
  const wire::Publish unpublished = Write(Claim(1, 1));
  FailOver();
  EXPECT_EQ(Publish(unpublished)->outcome(), PublishAnswer::REJECTED);
  EXPECT_FALSE(Publish(unpublished)->never_published());

  const ClaimAnswer ticket = Claim(2, 2);
  const wire::Publish evicted = Write(ticket);
  Publish(evicted);
  EXPECT_EQ(Evict(2, ticket.targets(0)).outcome(), Verdict::FREE);
  EXPECT_EQ(Publish(evicted)->outcome(), PublishAnswer::REJECTED);
  EXPECT_FALSE(Publish(evicted)->never_published());
}

TEST_F(LeaderTest, APublishFailsIfANodeRestartedAfterSealing) {
  AddNodes({"a", "b"});
  const wire::Publish publish = Write(Claim(1, 1));
  Restart("a", /*keeps_replicas=*/false);
  EXPECT_TRUE(Publish(publish)->never_published());
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
}

TEST_F(LeaderTest, AClaimIsGrantedWhileEveryHolderIsUnheardAndTakesNothing) {
  AddNodes({"a", "b"});
  Put(1);
  AddNodes({"c", "d"});
  nodes_["a"].silent = nodes_["b"].silent = true;
  Pass(timing_.node_absent + timing_.grace - 1s);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::UNAVAILABLE);
  EXPECT_EQ(Claim(1, 1).outcome(), ClaimAnswer::GRANTED);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::UNAVAILABLE);
  EXPECT_TRUE(Lookup(1).being_written());
  Pass(2s);
  EXPECT_EQ(Lookup(1).outcome(), LookupAnswer::MISS);
  Put(1);
}

TEST_F(LeaderTest, ACongestedLeaderShedsNewWorkButFinishesPuts) {
  AddNodes({"a", "b"});
  const wire::Publish publish = Write(Claim(1, 1));
  congested_ = true;
  wire::Message message;
  message.add_lookups();
  message.add_claims();
  const wire::Message reply = Send("client", message);
  ASSERT_EQ(reply.deferrals_size(), 2);
  EXPECT_EQ(reply.deferrals(0).reason(), wire::Deferral::OVERLOADED);
  EXPECT_EQ(Publish(publish)->outcome(), PublishAnswer::STORED);
}

TEST_F(LeaderTest, AStuckLeaderSendsClientsToLookForAnHeirBeforeItShedsThem) {
  wire::Message message;
  message.add_lookups();
  const auto reason = [&] { return Send("client", message).deferrals().at(0).reason(); };
  stuck_ = true;
  Pass(5s);  // Cut off, so nobody asks.
  for (int i = 0; i < 4; ++i) {
    EXPECT_EQ(reason(), wire::Deferral::NOT_LEADER) << i;
    Pass(timing_.copy_silence);
  }
  EXPECT_EQ(reason(), wire::Deferral::STALLED);
  leader_->SetHasEtcd(true);
  EXPECT_EQ(reason(), wire::Deferral::NOT_LEADER) << "it can drop the backup that holds it up";
  leader_->SetHasEtcd(false);
}

TEST_F(LeaderTest, PlacementRefusesRatherThanDoubleUp) {
  nodes_["draining"].draining = true;
  nodes_["tiny"].memory_bytes = 99;
  AddNodes({"a", "b", "disconnected"});
  nodes_["disconnected"].silent = true;
  leader_->Disconnected(now_, "disconnected");
  EXPECT_EQ(Claim(1, 1, 3).outcome(), ClaimAnswer::WAIT) << "it may be about to reconnect";
  Pass(4 * Timing().node_heartbeat);  // Too soon for it to be absent.
  EXPECT_EQ(Claim(1, 1, 3).outcome(), ClaimAnswer::REFUSED);

  wire::Message message;
  wire::Claim& claim = *message.add_claims();
  claim.set_size_bytes(100);
  claim.add_avoid_nodes("a");
  EXPECT_EQ(Send("client", message).claim_answers(0).outcome(), ClaimAnswer::REFUSED);
  claim.set_replicas(1);
  EXPECT_EQ(Send("client", message).claim_answers(0).targets().at(0).node(), "b");
}

TEST_F(LeaderTest, ReplicasGoToDifferentRacks) {
  for (int i = 0; i < 30; ++i) nodes_["node-" + std::to_string(i)].rack = "big";
  nodes_["lone"].rack = "small";
  AddNodes({});
  for (uint64_t key = 0; key < 200; ++key) {
    const auto replicas = Put(key);
    ASSERT_NE(nodes_[replicas[0].node()].rack, nodes_[replicas[1].node()].rack);
  }
}

TEST_F(LeaderTest, PlacementFollowsCapacityAndEvictionAgeWithinBounds) {
  for (const char* name : {"plain", "large", "churning", "hasty"}) nodes_[name].eviction_age = 100s;
  nodes_["large"].memory_bytes *= 3;
  nodes_["churning"].eviction_age = 1s;
  nodes_["hasty"].eviction_age = 70s;
  AddNodes({"empty"});
  std::map<std::string, double> puts;
  for (uint64_t key = 0; key < 8'000; ++key) ++puts[Claim(key, 1, 1).targets(0).node()];
  EXPECT_NEAR(puts["large"] / puts["plain"], 3, 0.3);
  EXPECT_NEAR(puts["hasty"] / puts["plain"], 0.7, 0.07);
  EXPECT_EQ(puts["churning"], 0);  // Until its replicas have aged.
  EXPECT_NEAR(puts["empty"] / puts["plain"], 4.0 / 3, 0.2);
}

}  // namespace
}  // namespace kvtarn::meta
