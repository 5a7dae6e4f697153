// The one copy operation, and relaying a copy that is still arriving.
#include "unit/node/node_fixture.h"

namespace kvtarn::node {
namespace {

using wire::CopyProgress;

class CopierTest : public NodeTest {
 protected:
  void Order(uint64_t n, wire::CopyOrder::Purpose purpose = wire::CopyOrder::REPAIR) {
    wire::Message message;
    auto& order = *message.add_copy_orders();
    *order.mutable_scope() = ScopeOf(n);
    *order.mutable_object() = ObjectOf(n, kQuarter);
    order.mutable_source()->set_node("source:1");
    order.mutable_source()->set_replica(77);
    order.set_replica(n);
    order.set_purpose(purpose);
    Deliver(n, message);
  }

  ReadPart& Part() { return mover_.started.at(0).transfer.reads.at(0); }

  void EndTransfer(const PartResult& result) {
    mover_.started.at(0).done(now_, {result});
    Poll();
  }

  PartResult Arrive(uint64_t n) {
    const Checksum sum = Fill(Part().into, n);
    return {.status = wire::OK, .bytes = kQuarter, .sum = sum, .stored_sum = sum};
  }

  std::unique_ptr<Reading> OpenRelay(uint64_t n) {
    wire::Read read = ReadOf(n);
    read.set_relay(true);
    return Open(read);
  }
};

TEST_F(CopierTest, ACopyIsOfferedUntilItIsPublished) {
  Order(1);
  Order(1);
  ASSERT_EQ(mover_.started.size(), 1);
  EXPECT_EQ(Part().request.replica(), 77);
  Pass(timing_.claim_term / 2);
  EXPECT_EQ(TakeSent().copy_progress(0).state(), CopyProgress::ADVANCING);

  EndTransfer(Arrive(1));
  Pass(timing_.resend);
  ASSERT_EQ(sent_.copy_progress_size(), 2);
  EXPECT_EQ(TakeSent().copy_progress(1).state(), CopyProgress::SEALED);
  Rule(1, wire::Verdict::PUBLISHED);
  Pass(1s);
  EXPECT_EQ(TakeSent().copy_progress_size(), 0);
  EXPECT_TRUE(Holds(1));
}

TEST_F(CopierTest, BadBytesAreDroppedAndTheirSourceIsReported) {
  Order(1);
  PartResult result = Arrive(1);
  ++result.sum.low;
  EndTransfer(result);
  EXPECT_EQ(sent_.copy_progress(0).state(), CopyProgress::FAILED);
  EXPECT_EQ(sent_.complaints(0).replica(), 77);
  EXPECT_EQ(Stats().memory_used_bytes(), 0);
}

TEST_F(CopierTest, ACancelledCopyKeepsItsSpaceUntilTheMoverLetsGo) {
  Order(1);
  Rule(1, wire::Verdict::FREE);
  EXPECT_TRUE(mover_.started[0].cancelled);
  EXPECT_EQ(Stats().memory_used_bytes(), kQuarter);
  EndTransfer(Arrive(1));
  EXPECT_EQ(Stats().memory_used_bytes(), 0);
}

TEST_F(CopierTest, AStalledCopyIsCancelled) {
  Order(1);
  Pass(timing_.write_stall + 100ms);
  EXPECT_TRUE(mover_.started[0].cancelled);
}

TEST_F(CopierTest, ACopySealedUnderAnEndedSessionIsNotOffered) {
  Order(1);
  EndTransfer(Arrive(1));
  AskInventory(1, 2);
  Attach(1);
  TakeSent();
  Pass(1s);
  EXPECT_EQ(sent_.copy_progress_size(), 0);
  EXPECT_GT(sent_.verdict_requests_size(), 0);
}

TEST_F(CopierTest, ARelayMayBeReadBeforeItsOrderAndAsItArrives) {
  const auto reading = OpenRelay(1);
  EXPECT_EQ(reading->Next(now_).status, wire::OK);
  Order(1, wire::CopyOrder::FAN_OUT);
  const PartResult result = Arrive(1);

  wakes_ = 0;
  Part().on_bytes(100, result.sum);
  EXPECT_EQ(wakes_, 1);
  const Reading::Slice first = reading->Next(now_);
  EXPECT_EQ(SizeOf(first.bytes), 100);
  EXPECT_EQ(first.payload_sum, result.sum);
  EXPECT_TRUE(reading->Next(now_).bytes.empty());

  EndTransfer(result);
  EXPECT_EQ(SizeOf(reading->Next(now_).bytes), kQuarter - 100);
}

TEST_F(CopierTest, ARelaysReadersLearnAtOnceThatItHasFailed) {
  Order(1, wire::CopyOrder::FAN_OUT);
  const auto reading = OpenRelay(1);
  EXPECT_EQ(reading->Next(now_).status, wire::OK);
  wakes_ = 0;
  EndTransfer({});
  EXPECT_GT(wakes_, 0);
  EXPECT_EQ(reading->Next(now_).status, wire::NO_REPLICA);
  EXPECT_EQ(OpenRelay(1)->Next(now_).status, wire::NO_REPLICA);
  EXPECT_EQ(Stats().stale_reads(), 0);
}

TEST_F(CopierTest, AFanOutCopyStaysWhileItIsReadAndThenGoesUnasked) {
  Order(1, wire::CopyOrder::FAN_OUT);
  Pass(timing_.claim_term / 2);
  EndTransfer(Arrive(1));
  for (int i = 0; i < 3; ++i) {
    Pass(timing_.fan_out_idle);
    EXPECT_TRUE(Holds(1));
  }
  Pass(2 * timing_.fan_out_idle);
  EXPECT_EQ(Stats().memory_used_bytes(), 0);
  EXPECT_EQ(sent_.copy_progress_size() + sent_.verdict_requests_size(), 0);
}

TEST_F(CopierTest, FanOutCopiesTakeHalfTheMemoryAtMost) {
  for (uint64_t n = 1; n <= 3; ++n) Order(n, wire::CopyOrder::FAN_OUT);
  EXPECT_EQ(Stats().memory_used_bytes(), kMemoryBytes / 2);
  EXPECT_EQ(OpenRelay(3)->Next(now_).status, wire::NO_REPLICA);
}

TEST_F(CopierTest, ARelayThatNeverComesIsNotAwaitedForEver) {
  const auto reading = OpenRelay(1);
  EXPECT_EQ(reading->Next(now_).status, wire::OK);
  Pass(timing_.claim_term);
  EXPECT_GT(wakes_, 0);
  EXPECT_EQ(reading->Next(now_).status, wire::BUSY);
}

}  // namespace
}  // namespace kvtarn::node
