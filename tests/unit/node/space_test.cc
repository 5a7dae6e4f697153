// Writes, reads, and who may reuse space when.
#include <gmock/gmock.h>

#include "unit/node/node_fixture.h"

namespace kvtarn::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;
using State = Store::Space::State;
using wire::Verdict;

TEST_F(NodeTest, ATokensOldestPublishGetsSpaceFirstButPassesNoOtherToken) {
  for (uint64_t n = 1; n <= 4; ++n) Put(n);
  const auto offer = [&](uint64_t n, uint64_t token, Duration waited) {
    wire::Write write;
    *write.mutable_object() = ObjectOf(n, kQuarter);
    write.mutable_target()->set_replica(n);
    write.mutable_target()->set_stamp(sent_.heartbeat().stamp());
    write.mutable_job()->set_id(n);
    write.mutable_job()->set_waited_us(ToMicros(waited));
    return node_.store().BeginWrite(now_, write, {.party = {token, token}}, [] {});
  };
  Pass(300ms);
  const auto young = offer(5, 0, 0s);
  const auto boastful = offer(6, 9, 5s);
  const auto old = offer(7, 0, 1s);
  uint64_t freed = 0;
  for (const Store::Space* next : {old.get(), boastful.get(), young.get()}) {
    EXPECT_EQ(next->state(), Store::Space::State::kWaiting);
    Rule(++freed, wire::Verdict::FREE);
    EXPECT_EQ(next->state(), Store::Space::State::kOpen);
  }
}

TEST_F(NodeTest, AWriteIsReadableOnceSealedAndReservedUntilPublished) {
  auto write = Begin(1);
  EXPECT_FALSE(Holds(1));
  EXPECT_EQ(Begin(1), nullptr);
  ASSERT_EQ(Finish(std::move(write)), wire::OK);
  EXPECT_TRUE(Holds(1));
  EXPECT_EQ(Stats().reserved_bytes(), kQuarter);

  Rule(1, Verdict::PUBLISHED);
  EXPECT_EQ(TakeSent().replica_reports(0).state(), wire::ReplicaReport::HELD);
  EXPECT_EQ(Stats().reserved_bytes(), 0);
}

TEST_F(NodeTest, BadWritesTakeNoSpace) {
  EXPECT_EQ(Begin(1, 0), nullptr);
  EXPECT_EQ(Begin(1, kMemoryBytes + 1), nullptr);
  EXPECT_EQ(Begin(1)->Seal({1, 2}, {}).status(), wire::DAMAGED);
  Begin(2).reset();
  EXPECT_EQ(Stats().memory_used_bytes(), 0);
  EXPECT_EQ(Stats().replicas(), 0);
}

TEST_F(NodeTest, ServesOnlyTheNamedReplicaOfTheNamedKey) {
  Put(1);
  wire::Read other_key = ReadOf(1), other_replica = ReadOf(1), unaligned = ReadOf(1, 1);
  other_key.mutable_key()->set_low(9);
  other_replica.set_replica(3);
  unaligned.set_offset(1);
  for (const auto& read : {other_key, other_replica, unaligned, ReadOf(1, kQuarter + 1), ReadOf(1, 0)}) {
    EXPECT_EQ(Pull(Open(read)).status, wire::NO_REPLICA) << read.ShortDebugString();
  }
}

TEST_F(NodeTest, AReadersBytesOutliveTheReplica) {
  Put(1, kMemoryBytes);
  auto reading = Open(ReadOf(1, kMemoryBytes));
  const ConstPieces bytes = Pull(reading).bytes;
  Rule(1, Verdict::FREE);
  EXPECT_FALSE(Holds(1));

  auto write = Begin(2);
  EXPECT_EQ(write->state(), State::kWaiting);
  EXPECT_TRUE(AllAre(bytes, 1));
  reading.reset();
  EXPECT_TRUE(node_.needs_poll());
  Poll();
  EXPECT_EQ(write->state(), State::kOpen);
}

TEST_F(NodeTest, AStalledWriterIsStoppedBeforeItsSpaceIsReused) {
  auto stalled = Begin(1, kMemoryBytes);
  Pass(timing_.write_stall - 100ms);
  stalled->Advanced(now_);
  Pass(timing_.write_stall - 100ms);
  EXPECT_EQ(writers_woken_[1], 0);
  Pass(200ms);
  EXPECT_EQ(writers_woken_[1], 1);

  auto next = Begin(2);
  EXPECT_EQ(next->state(), State::kWaiting);
  EXPECT_EQ(Finish(std::move(stalled)), wire::BUSY);
  Poll();
  EXPECT_EQ(Finish(std::move(next)), wire::OK);
}

TEST_F(NodeTest, AsksAboutAnUnpublishedReplicaAndNeverGuesses) {
  ASSERT_EQ(Finish(Begin(1)), wire::OK);
  Pass(timing_.verdict_wait + 50ms);
  EXPECT_EQ(TakeSent().verdict_requests_size(), 1);
  Rule(1, Verdict::PENDING);
  Pass(1min);
  EXPECT_GT(TakeSent().verdict_requests_size(), 50);
  EXPECT_TRUE(Holds(1));

  Rule(1, Verdict::FREE);
  Rule(1, Verdict::PUBLISHED);
  EXPECT_EQ(TakeSent().replica_reports(0).state(), wire::ReplicaReport::MISSING);
  EXPECT_EQ(Stats().memory_used_bytes(), 0);
}

TEST_F(NodeTest, InALargePoolItAsksSeldomUntilAWriterNeedsTheSpace) {
  wire::Message pong;
  pong.mutable_pong()->set_crowded(true);
  Deliver(1, pong);
  ASSERT_EQ(Finish(Begin(1, 3 * kQuarter)), wire::OK);
  Pass(3 * timing_.verdict_wait);
  EXPECT_EQ(TakeSent().verdict_requests_size(), 0);
  Pass(4 * timing_.verdict_wait - timing_.node_heartbeat);
  EXPECT_EQ(TakeSent().verdict_requests_size(), 1);

  const auto write = Begin(2, 2 * kQuarter);
  ASSERT_EQ(write->state(), State::kWaiting);
  Pass(timing_.node_heartbeat + timing_.resend);
  EXPECT_EQ(TakeSent().verdict_requests_size(), 1);
}

TEST_F(NodeTest, InALargePoolANewLeaderIsAskedAtTheUsualPace) {
  wire::Message pong;
  pong.mutable_pong()->set_crowded(true);
  Deliver(1, pong);
  ASSERT_EQ(Finish(Begin(1, kQuarter)), wire::OK);
  Pass(4 * timing_.verdict_wait + timing_.node_heartbeat);
  ASSERT_EQ(TakeSent().verdict_requests_size(), 1);

  wire::Message failover = MapOf(1);
  failover.mutable_map()->mutable_shards(1)->set_epoch(2);
  Deliver(1, failover);
  Pass(timing_.verdict_wait + timing_.node_heartbeat);
  EXPECT_GE(TakeSent().verdict_requests_size(), 1);
}

TEST_F(NodeTest, AWriteThatFindsNoRoomHasTheColdestProposedAtOnce) {
  FillNode();
  EXPECT_TRUE(Holds(1));
  auto write = Begin(5, kQuarter + 1);
  EXPECT_THAT(TakeProposals(), UnorderedElementsAre(2, 3));
  EXPECT_EQ(Stats().replicas(), 5);

  Rule(2, Verdict::FREE);
  EXPECT_EQ(write->state(), State::kWaiting);
  Rule(3, Verdict::FREE);
  EXPECT_EQ(write->state(), State::kOpen);
  EXPECT_EQ(writers_woken_[5], 1);
  EXPECT_THAT(TakeProposals(), IsEmpty());
}

TEST_F(NodeTest, SmallObjectsAreEvictedAheadOfNeed) {
  for (uint64_t n = 1; n <= 630; ++n) Put(n, 100);
  EXPECT_THAT(TakeProposals(), IsEmpty());
  Put(631, 100);
  EXPECT_THAT(TakeProposals(), ElementsAre(1));
}

TEST_F(NodeTest, ALeasedReplicaDoesNotHoldUpTheNextAndKeepsItsPlace) {
  FillNode();
  auto write = Begin(5);
  EXPECT_THAT(TakeProposals(), ElementsAre(1));
  Deliver(1, VerdictOn(1, Verdict::KEEP, 1h, 300ms));
  EXPECT_THAT(TakeProposals(), ElementsAre(2));
  Deliver(2, VerdictOn(2, Verdict::KEEP, 0s));  // Just looked up, and read elsewhere.
  EXPECT_THAT(TakeProposals(), ElementsAre(3));
  Rule(3, Verdict::FREE);

  Pass(300ms);
  auto second = Begin(6, 2 * kQuarter);
  EXPECT_THAT(TakeProposals(), UnorderedElementsAre(1, 4));
}

TEST_F(NodeTest, ASilentLeaderIsPassedOverButNotEmptied) {
  FillNode();
  auto write = Begin(5);
  Pass(timing_.claim_term + 100ms);
  const auto proposed = TakeProposals();
  EXPECT_THAT(std::set(proposed.begin(), proposed.end()), ElementsAre(1, 2));
  EXPECT_EQ(write->state(), State::kEnded);
  EXPECT_EQ(writers_woken_[5], 1);
  for (uint64_t n = 1; n <= 4; ++n) EXPECT_TRUE(Holds(n));
}

TEST_F(NodeTest, ALeaderThatIsBehindIsAskedEverLessOften) {
  FillNode();
  auto write = Begin(5);
  Pass(timing_.claim_term);
  EXPECT_EQ(std::ranges::count(TakeProposals(), 1), 4);
}

TEST_F(NodeTest, SmallWritesDoNotOvertakeALargeOne) {
  FillNode();
  auto large = Begin(5, 2 * kQuarter);
  Rule(1, Verdict::FREE);
  auto small = Begin(6, 1);
  EXPECT_EQ(small->state(), State::kWaiting);
  Rule(2, Verdict::FREE);
  EXPECT_EQ(large->state(), State::kOpen);
}

TEST_F(NodeTest, APromptsTailGoesBeforeItsHead) {
  Put(9);
  Pass(1min);
  for (uint32_t depth = 0; depth < 3; ++depth) {
    Put(1 + depth, kQuarter, depth);
    Pass(5ms);
  }
  EXPECT_TRUE(Holds(9));
  auto write = Begin(5);
  EXPECT_THAT(TakeProposals(), ElementsAre(3));
}

TEST_F(NodeTest, ARecheckFindsDamageAndReportsItUntilItIsFreed) {
  Put(1);
  TakeSent();
  Rule(1, Verdict::RECHECK);
  EXPECT_EQ(TakeSent().replica_reports(0).state(), wire::ReplicaReport::HELD);

  memory_[kQuarter - 1] ^= std::byte{4};
  Rule(1, Verdict::RECHECK);
  EXPECT_EQ(TakeSent().replica_reports(0).state(), wire::ReplicaReport::DAMAGED);
  EXPECT_EQ(Pull(Open(ReadOf(1))).status, wire::DAMAGED);
  Pass(2 * timing_.verdict_wait);
  EXPECT_EQ(TakeSent().replica_reports(0).state(), wire::ReplicaReport::DAMAGED);

  Rule(1, Verdict::FREE);
  Pass(1s);
  const auto reports = TakeSent().replica_reports();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].state(), wire::ReplicaReport::MISSING);
}

TEST_F(NodeTest, EveryFreeIsAnsweredWithTheNextHeartbeat) {
  Put(1);
  for (int repeat = 0; repeat < 2; ++repeat) {
    TakeSent();
    Rule(1, Verdict::FREE);
    Pass(timing_.node_heartbeat);
    const auto reports = TakeSent().replica_reports();
    ASSERT_EQ(reports.size(), 1);
    EXPECT_EQ(reports[0].state(), wire::ReplicaReport::MISSING);
  }
}

TEST_F(NodeTest, ADrainingNodeTakesNothingAndOffersEverything) {
  FillNode();
  wire::Message order = MapOf(1);
  order.mutable_map()->add_draining(node_.name());
  Deliver(0, order);
  EXPECT_EQ(Begin(5), nullptr);
  Poll();
  EXPECT_TRUE(sent_.heartbeat().draining());
  EXPECT_TRUE(sent_.evictions(0).asks_use());
  EXPECT_THAT(TakeProposals(), UnorderedElementsAre(1, 2, 3, 4));

  for (const uint64_t n : {1, 2, 3, 4}) Rule(n, Verdict::USE);
  Poll();
  EXPECT_TRUE(sent_.evictions(0).leaving() && !sent_.evictions(0).asks_use());
  EXPECT_THAT(TakeProposals(), UnorderedElementsAre(1, 2, 3, 4));

  for (const uint64_t n : {1, 2}) Rule(n, Verdict::FREE);
  Deliver(3, VerdictOn(3, Verdict::KEEP, 0s, 1s));
  Pass(2 * timing_.resend);
  EXPECT_THAT(TakeProposals(), ElementsAre(4));
}

}  // namespace
}  // namespace kvtarn::node
