#include "net/inbox.h"

#include <gtest/gtest.h>

namespace kvtarn::net {
namespace {

class InboxTest : public testing::Test {
 protected:
  void Add(int count, const std::function<void(wire::Message&)>& fill) {
    wire::Message message;
    fill(message);
    for (int i = 0; i < count; ++i) inbox_.Add(line_, message.SerializeAsString());
  }

  // Each millisecond, `arriving` frames come and the actor takes `served`. Returns the last one's wait.
  Duration Run(Duration length, Urgency urgency, int arriving, int served) {
    Duration waited{};
    for (const Instant end = now_ + length; now_ < end; now_ += 1ms) {
      Add(arriving, [&](wire::Message& message) {
        if (urgency == kNewLookups || urgency == kLookupsUnderWay) message.add_lookups();
        message.set_lookups_under_way(urgency == kLookupsUnderWay);
        if (urgency == kNewPuts) message.add_claims();
        if (urgency == kWorkUnderWay) message.add_publishes();
      });
      shed_ += inbox_.Collect(now_);
      for (int i = 0; i < served && inbox_.Has(urgency); ++i)
        waited = now_ - inbox_.Take(urgency).collected_at;
    }
    return waited;
  }

  Inbox inbox_{[] {}};
  LinePtr line_ = std::make_shared<Line>();
  Instant now_ = Instant() + 1h;
  size_t shed_ = 0;
};

TEST_F(InboxTest, ABurstIsServedWholeIfThatEndsBeforeItsCallersAskAgain) {
  Run(1ms, kNewLookups, 1900, 20);
  EXPECT_EQ(Run(200ms, kNewLookups, 0, 20), 94ms);
  EXPECT_EQ(shed_, 0);
}

TEST_F(InboxTest, UnderLastingOverloadWhatIsServedIsFreshAndTheQueueEndsWithTheLoad) {
  for (const Urgency urgency : {kLookupsUnderWay, kNewLookups, kNewPuts}) {
    shed_ = 0;
    EXPECT_LE(Run(2s, urgency, 60, 20), 21ms);
    Run(25ms, urgency, 0, 20);
    EXPECT_FALSE(inbox_.Has(urgency));
    EXPECT_GE(shed_, 2000 * 40 - 25 * 20);
    EXPECT_LE(shed_, 2000 * 40);
    EXPECT_EQ(line_->waiting_bytes[urgency], 0);
  }
}

TEST_F(InboxTest, ANarrowTokensLongFrameComesInPortionsThatEachHaveItsEnvelope) {
  line_->token = 1;
  Add(1, [](wire::Message& message) {
    for (uint64_t tag = 0; tag < 1000; ++tag) message.add_claims()->set_tag(tag);
    message.set_pool(7);
    message.set_detoured(true);
  });
  inbox_.Collect(now_);
  uint64_t next_tag = 0;
  while (inbox_.Has(kNewPuts)) {
    EXPECT_TRUE(Inbox::Holds(*line_));
    wire::Message portion;
    ASSERT_TRUE(portion.ParseFromString(std::string(inbox_.Take(kNewPuts).frame)));
    EXPECT_LE(portion.claims_size(), 128);
    EXPECT_EQ(portion.pool(), 7);
    EXPECT_TRUE(portion.detoured());
    for (const wire::Claim& claim : portion.claims()) EXPECT_EQ(claim.tag(), next_tag++);
  }
  EXPECT_EQ(next_tag, 1000);
  EXPECT_FALSE(Inbox::Holds(*line_));
}

TEST_F(InboxTest, ATokenNeitherWaitsBehindAnothersFloodNorIsShedWithIt) {
  line_->token = 1;
  Run(1s, kNewPuts, 60, 20);
  line_ = std::make_shared<Line>();
  line_->token = 3;
  Run(1ms, kNewPuts, 1, 0);
  const LinePtr modest = std::exchange(line_, std::make_shared<Line>());
  line_->token = 1;
  Run(50ms, kNewPuts, 60, 0);
  ASSERT_TRUE(Inbox::Holds(*modest));
  Run(1ms, kNewPuts, 0, 20);
  EXPECT_FALSE(Inbox::Holds(*modest));
}

TEST_F(InboxTest, AFewFramesAreKeptHoweverSlowTheActorIs) {
  Run(1ms, kNewLookups, 60, 0);
  Run(1s, kNewLookups, 0, 0);
  EXPECT_EQ(shed_, 0);
}

TEST_F(InboxTest, WorkUnderWayIsNeverShedAndHeartbeatsDoNotWaitBehindIt) {
  Run(1s, kWorkUnderWay, 2, 1);
  EXPECT_EQ(shed_, 0);
  Add(1, [](wire::Message& message) {
    message.set_node("a");
    message.add_evictions();
  });
  inbox_.Collect(now_);
  EXPECT_FALSE(inbox_.Has(kHeartbeats));
  Add(1, [](wire::Message& message) {
    message.set_node(std::string(200, 'a'));
    message.mutable_heartbeat();
    message.add_evictions();
  });
  inbox_.Collect(now_);
  EXPECT_TRUE(inbox_.Has(kHeartbeats));
}

// The server's time is limited: in each millisecond it has 100 units, of which a frame takes one and a
// proposal nine. Twenty frames come, each with a proposal.
TEST_F(InboxTest, AServerThatIsBehindDropsNodesProposalsAndStaysCloseToTheirHeartbeatsAndAnswers) {
  for (const Urgency urgency : {kHeartbeats, kNodesWork}) {
    int answers = 0, proposals = 0;
    Duration longest{};
    for (int millis = 0; millis < 3'200; ++millis, now_ += 1ms) {
      Add(millis < 3'000 ? 20 : 0, [&](wire::Message& message) {
        message.set_node("a");
        if (urgency == kHeartbeats) message.mutable_heartbeat()->set_name("a");
        message.add_evictions();
        message.add_copy_progress();
        message.add_replica_reports();
      });
      inbox_.Collect(now_);
      longest = std::max(longest, inbox_.WaitOfNodes(now_));
      for (int units = 100; units > 0 && inbox_.Has(urgency);) {
        wire::Message message;
        ASSERT_TRUE(message.ParseFromString(std::string(inbox_.Take(urgency).frame)));
        ASSERT_EQ(message.heartbeat().name(), urgency == kHeartbeats ? "a" : "");
        ASSERT_EQ(message.copy_progress_size(), 1);
        answers += message.replica_reports_size();
        proposals += message.evictions_size();
        units -= 1 + 9 * message.evictions_size();
      }
    }
    EXPECT_LE(longest, 110ms);
    EXPECT_EQ(answers, 3'000 * 20);
    EXPECT_GE(proposals, 3'000 * 8);
    EXPECT_EQ(line_->waiting_bytes[urgency], 0);
  }
}

// In each millisecond, five frames come from a modest client, and a flooder sends for as long as its line is
// read. The actor takes twenty, all but one of them from those under way if it can. Returns the modest
// client's longest wait, and how many of the flooder's frames were served.
std::pair<Duration, int> Flood(bool marked_under_way) {
  Inbox inbox([] {});
  const LinePtr flooder = std::make_shared<Line>(), modest = std::make_shared<Line>();
  wire::Message message;
  message.add_lookups();
  const std::string honest = message.SerializeAsString();
  message.set_lookups_under_way(marked_under_way);
  Duration longest{};
  int served = 0;
  for (Instant now = Instant() + 1h; now < Instant() + 1h + 1s; now += 1ms) {
    while (!Inbox::IsFull(*flooder)) inbox.Add(flooder, message.SerializeAsString());
    for (int i = 0; i < 5; ++i) inbox.Add(modest, honest);
    EXPECT_EQ(inbox.Collect(now), 0);
    for (int i = 0; i < 20; ++i) {
      const auto arrival = inbox.Take(i > 0 && inbox.Has(kLookupsUnderWay) ? kLookupsUnderWay : kNewLookups);
      served += arrival.line == flooder;
      if (arrival.line == modest) longest = std::max(longest, now - arrival.collected_at);
    }
  }
  return {longest, served};
}

TEST(Inbox, AFlooderGainsNothingByCallingItsLookupsUnderWay) {
  const auto [wait_beside_honest, honest_served] = Flood(false);
  const auto [wait_beside_liar, liar_served] = Flood(true);
  EXPECT_LE(wait_beside_liar, wait_beside_honest + 1ms);
  EXPECT_LE(liar_served, honest_served + honest_served / 100);
}

TEST_F(InboxTest, ANarrowTokenCannotMakeTheNodesSeemToWait) {
  line_->rights = Rights(Scope{Scope::Level::kWrite, {"a"}}, "a", "");
  Add(1, [](wire::Message& message) { message.set_node("a"); });
  inbox_.Collect(now_);
  EXPECT_EQ(inbox_.WaitOfNodes(now_ + 1s), 0s);
}

}  // namespace
}  // namespace kvtarn::net
