// What a node does with the tickets of a writer whose token is narrow, and with space that no index lists.
#include "unit/node/node_fixture.h"

namespace kvtarn::node {
namespace {

using State = Store::Space::State;

class TicketTest : public NodeTest {
 protected:
  uint64_t Stamp() {
    Pass(timing_.node_heartbeat);
    return TakeSent().heartbeat().stamp();
  }

  std::unique_ptr<Store::Space> Present(uint64_t n, uint64_t stamp) {
    wire::Write write;
    *write.mutable_object() = ObjectOf(n, kQuarter);
    write.mutable_target()->set_replica(n);
    write.mutable_target()->set_stamp(stamp);
    auto reservation = node_.store().BeginWrite(now_, write, {.party = {.tenant = 1, .token = 1}}, {});
    if (node_.needs_poll()) Poll();
    return reservation;
  }

  void SayPending(uint64_t n, bool claimed) {
    wire::Message message = VerdictOn(n, wire::Verdict::PENDING);
    message.mutable_verdicts(0)->set_claimed(claimed);
    Deliver(n, message);
  }
};

TEST_F(TicketTest, AFreshOneGetsSpaceAtOnceAndOnlyOnce) {
  const uint64_t stamp = Stamp();
  EXPECT_EQ(Present(1, stamp)->state(), State::kOpen);
  EXPECT_EQ(TakeSent().verdict_requests_size(), 0);
  for (Duration age{}; age < 3 * timing_.claim_term; age += timing_.resend) {
    const auto again = Present(1, stamp);
    EXPECT_TRUE(again == nullptr || again->state() == State::kWaiting);
    Pass(timing_.resend);
  }
}

TEST_F(TicketTest, NothingIsEvictedForAnOldOneUnlessItsClaimIsLive) {
  const uint64_t stamp = Stamp();
  for (uint64_t n = 1; n <= 3; ++n) Put(n, kQuarter * 5 / 4);
  Pass(timing_.claim_term);
  TakeSent();
  const auto lapsed = Present(4, stamp), unclaimed = Present(5, stamp), live = Present(6, stamp);
  const auto unstamped = Present(7, 0);
  Pass(timing_.resend);
  const wire::Message sent = TakeSent();
  EXPECT_EQ(sent.verdict_requests_size(), 4);
  EXPECT_EQ(sent.evictions_size(), 0);

  Rule(4, wire::Verdict::FREE);
  SayPending(5, /*claimed=*/false);  // As during a rebuild.
  EXPECT_EQ(lapsed->state(), State::kEnded);
  EXPECT_EQ(unclaimed->state(), State::kEnded);
  EXPECT_TRUE(TakeProposals().empty());

  SayPending(6, /*claimed=*/true);
  EXPECT_EQ(TakeProposals(), std::vector<uint64_t>{1});
  Rule(1, wire::Verdict::FREE);
  EXPECT_EQ(live->state(), State::kOpen);
  Pass(timing_.claim_term);
  EXPECT_EQ(unstamped->state(), State::kEnded);
}

// Its writer has published it with a seal that it made up, so its charge will end at once.
TEST_F(TicketTest, OneThatIsPublishedBeforeItsBytesHaveComeIsSpent) {
  const uint64_t stamp = Stamp();
  const auto begun = Present(1, stamp);
  Rule(1, wire::Verdict::PUBLISHED);
  EXPECT_EQ(begun->state(), State::kEnded);
  Rule(2, wire::Verdict::PUBLISHED);
  EXPECT_EQ(Present(2, stamp), nullptr);
}

TEST_F(TicketTest, AFreedReplicaIsReportedForAsLongAsAReaderPinsIt) {
  Put(1);
  auto reading = Open(ReadOf(1));
  Rule(1, wire::Verdict::FREE);
  for (int heartbeats = 0; heartbeats < 3; ++heartbeats) {
    const wire::Message sent = TakeSent();
    ASSERT_GE(sent.unlisted_replicas_size(), 1);
    EXPECT_TRUE(sent.unlisted_replicas(0).freed());
    EXPECT_EQ(sent.unlisted_replicas(0).size_bytes(), kQuarter);
    Pass(timing_.node_heartbeat);
  }
  reading.reset();
  TakeSent();
  Pass(2 * timing_.node_heartbeat);
  EXPECT_EQ(TakeSent().unlisted_replicas_size(), 0);
}

}  // namespace
}  // namespace kvtarn::node
