#include "client/pending_requests.h"

#include <gtest/gtest.h>

#include <set>

namespace kvtarn::client {
namespace {

// One request, put to "old", which leads the only shard.
class PendingRequestsTest : public testing::Test {
 protected:
  PendingRequestsTest() {
    Lead("old", 1);
    tag_ = pending_requests_.Ask(
        now_, Key{}, [](uint64_t, wire::Message&) {}, [this](Instant, Answer answer) { heard_ = answer; });
    Pass(10ms);
  }

  void Lead(const Address& server, uint64_t epoch, const std::vector<Address>& servers = {}) {
    wire::Message message;
    for (const Address& each : servers) message.mutable_map()->add_servers()->set_address(each);
    auto& shard = *message.mutable_map()->add_shards();
    shard.set_leader(server);
    shard.set_epoch(epoch);
    pending_requests_.Receive(now_, server, message);
  }

  void Shed(const Address& server) {
    wire::Message message;
    wire::Deferral& deferral = *message.add_deferrals();
    deferral.set_tag(Raw(tag_));
    deferral.set_reason(wire::Deferral::OVERLOADED);
    pending_requests_.Receive(now_, server, message);
  }

  void Pass(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) pending_requests_.Poll(now_);
  }

  Instant now_ = Instant() + 1h;
  Random random_{1};
  Outbox outbox_;
  PendingRequests pending_requests_{{"old", "new"}, Timing{}, random_, outbox_};
  Tag tag_{};
  std::optional<Answer> heard_;
};

TEST_F(PendingRequestsTest, AFailoverGetsItsTimeHoweverLongTheRequestHadWaited) {
  Pass(2s);
  pending_requests_.Disconnected(now_, "old");
  Pass(1s);
  EXPECT_FALSE(heard_);
  pending_requests_.Disconnected(now_, "old");
  Pass(500ms);
  EXPECT_EQ(heard_, Answer(NoAnswer::kUnreachable));
}

TEST_F(PendingRequestsTest, AnHeirGetsTimeForAnElectionInEtcd) {
  Lead("old", 1, {"old", "new"});
  pending_requests_.Disconnected(now_, "old");
  Pass(2300ms);
  EXPECT_FALSE(heard_);
  Pass(300ms);
  EXPECT_EQ(heard_, Answer(NoAnswer::kUnreachable));

  heard_.reset();
  pending_requests_.RepeatAt(tag_, now_);
  Pass(1400ms);
  EXPECT_EQ(heard_, Answer(NoAnswer::kUnreachable)) << "a later request does not wait for it again";
}

TEST_F(PendingRequestsTest, NoElectionIsAwaitedIfEveryServerRefuses) {
  Lead("old", 1, {"old", "new"});
  for (const char* server : {"old", "new"}) pending_requests_.Disconnected(now_, server);
  Pass(1400ms);
  EXPECT_EQ(heard_, Answer(NoAnswer::kUnreachable));
}

TEST_F(PendingRequestsTest, OnlyThePresentLeaderCanShedIt) {
  Lead("new", 2);
  Shed("old");
  EXPECT_FALSE(heard_);
  Shed("new");
  EXPECT_EQ(heard_, Answer(NoAnswer::kOverloaded));
}

TEST_F(PendingRequestsTest, ClaimsShareABeatThatLeavesThemHalfTheirTerm) {
  std::set<Instant> beats;
  for (Instant asked_at = now_; asked_at < now_ + 4s; asked_at += 1ms) {
    const Instant beat = pending_requests_.BeatAfter(asked_at);
    ASSERT_GT(beat, asked_at);
    ASSERT_LE(beat - asked_at, Timing{}.claim_term / 2);
    beats.insert(beat);
  }
  EXPECT_LE(beats.size(), 11);
}

// Requests whose answers take as long as the test says.
class SlowAnswers : public PendingRequestsTest {
 protected:
  SlowAnswers() {
    Lead("old", 1, {"old", "new"});
    pending_requests_.Withdraw(tag_);
  }

  // Returns how many requests it took, counting those for the map.
  int AskAndWait(Duration wait) {
    int requests = 0;
    tag_ = pending_requests_.Ask(
        now_, Key{}, [&](uint64_t, wire::Message&) { ++requests; },
        [this](Instant, Answer) { pending_requests_.Withdraw(tag_); });
    for (const Instant end = now_ + wait; now_ < end;) {
      for (const char* server : {"old", "new"}) outbox_.To(server).Clear();
      Pass(10ms);
      for (const char* server : {"old", "new"}) requests += outbox_.To(server).has_map_request();
    }
    wire::Message message;
    message.add_claim_answers()->set_tag(Raw(tag_));
    pending_requests_.Receive(now_, "old", message);
    return requests;
  }
};

TEST_F(SlowAnswers, CostNoMoreRequestsUntilAnHeirCouldHaveTakenOver) {
  EXPECT_GT(AskAndWait(280ms), 1);
  EXPECT_EQ(AskAndWait(280ms), 1);
  EXPECT_GT(AskAndWait(450ms), 2);
}

TEST_F(SlowAnswers, OfACongestedServerAreAwaitedLongerStill) {
  wire::Message message;
  message.mutable_pong()->set_congested(true);
  pending_requests_.Receive(now_, "old", message);
  EXPECT_EQ(AskAndWait(580ms), 1);
  EXPECT_GT(AskAndWait(750ms), 2);
}

TEST_F(SlowAnswers, AreForgottenOnceAnswersAreQuickAgain) {
  AskAndWait(280ms);
  for (int i = 0; i < 120; ++i) AskAndWait(50ms);
  EXPECT_GT(AskAndWait(280ms), 1);
}

// The client was given the address "a", and has learned of "b" from the map of pool 1.
class AnotherPool : public testing::Test {
 protected:
  AnotherPool() { Answer("a", 1); }

  void Answer(const Address& server, uint64_t pool) {
    wire::Message message;
    wire::ShardMap& map = *message.mutable_map();
    map.set_pool(pool);
    map.add_shards()->set_leader("a");
    for (const char* address : {"a", "b"}) map.add_servers()->set_address(address);
    requests_.Receive(now_, server, message);
  }

  Instant now_ = Instant() + 1h;
  Random random_{1};
  Outbox outbox_;
  PendingRequests requests_{{"a"}, Timing{}, random_, outbox_};
};

TEST_F(AnotherPool, IsNotFollowedWhileAServerOfOursMayBeRestarting) {
  requests_.Disconnected(now_, "b");
  Answer("a", 2);
  now_ += 24h;
  Answer("a", 2);
  EXPECT_EQ(requests_.pool(), PoolId{1});
  Answer("b", 3);
  EXPECT_EQ(requests_.pool(), PoolId{1});
}

TEST_F(AnotherPool, IsFollowedOnceItAnswersAtEveryAddressAtOnce) {
  Answer("a", 2);
  requests_.Disconnected(now_, "a");
  Answer("b", 2);
  EXPECT_EQ(requests_.pool(), PoolId{1});
  Answer("a", 2);
  EXPECT_EQ(requests_.pool(), PoolId{2});
}

TEST_F(AnotherPool, IsSentNoRequestAndIsToldWhoseClientThisIs) {
  Answer("a", 2);
  requests_.Ask(
      now_, Key{}, [](uint64_t, wire::Message& batch) { batch.add_lookups(); }, [](Instant, auto) {});
  for (int i = 0; i < 50; ++i) requests_.Poll(now_ += 10ms);
  ASSERT_FALSE(outbox_.batches().empty());
  for (const auto& [server, batch] : outbox_.batches()) {
    EXPECT_EQ(batch->lookups_size(), 0);
    EXPECT_EQ(batch->pool(), 1u);
  }
}

TEST(UnusedClient, AsksForTheMapUntilItHasOne) {
  Instant now = Instant() + 1h;
  Random random(1);
  Outbox outbox;
  PendingRequests requests({"a"}, Timing{}, random, outbox);
  requests.SeekMap();
  const auto asks_within = [&](Duration duration) {
    for (const Instant end = now + duration; now < end; now += 10ms) requests.Poll(now);
    const bool asks = outbox.To("a").has_map_request();
    outbox = {};
    return asks;
  };
  EXPECT_TRUE(asks_within(10ms));
  wire::Message message;
  message.mutable_map();  // From a server that has none yet.
  requests.Receive(now, "a", message);
  EXPECT_TRUE(asks_within(3s));
  message.mutable_map()->add_shards()->set_leader("a");
  requests.Receive(now, "a", message);
  EXPECT_FALSE(asks_within(1min));
}

TEST_F(AnotherPool, IsFollowedByAnUnusedClientOnceOursIsOutOfReach) {
  requests_.SeekMap();
  Answer("a", 2);
  EXPECT_EQ(requests_.pool(), PoolId{1});
  requests_.Disconnected(now_, "b");
  Answer("a", 2);
  EXPECT_EQ(requests_.pool(), PoolId{2});
}

TEST_F(AnotherPool, IsNotFollowedSoOnceOursHasAnsweredARequest) {
  requests_.SeekMap();
  wire::Message message;
  message.add_dones()->set_tag(Raw(requests_.Ask(
      now_, Key{}, [](uint64_t, auto&) {}, [](Instant, auto) {})));
  requests_.Receive(now_, "a", message);
  requests_.Disconnected(now_, "b");
  Answer("a", 2);
  EXPECT_EQ(requests_.pool(), PoolId{1});
  EXPECT_TRUE(requests_.whereabouts().used);  // For a forked child.
}

}  // namespace
}  // namespace kvtarn::client
