// The one copy operation.
#include "unit/node/node_fixture.h"

namespace kvtarn::node {
namespace {

using wire::CopyProgress;

class CopierTest : public NodeTest {
 protected:
  void Order(uint64_t n) {
    wire::Message message;
    auto& order = *message.add_copy_orders();
    *order.mutable_scope() = ScopeOf(n);
    *order.mutable_object() = ObjectOf(n, kQuarter);
    order.mutable_source()->set_node("source:1");
    order.mutable_source()->set_replica(77);
    order.set_replica(n);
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

TEST_F(CopierTest, ASourcesRespiteIsNoPartOfAStall) {
  Order(1);
  mover_.started.at(0).progress.heard_at = now_ + 750ms;
  Pass(timing_.write_stall + 700ms);
  EXPECT_FALSE(mover_.started.at(0).cancelled);
  Pass(200ms);
  EXPECT_TRUE(mover_.started.at(0).cancelled);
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

TEST_F(CopierTest, ACopyWaitsLongerTheMoreItHasToLose) {
  Order(1);
  TransferProgress& progress = mover_.started.at(0).progress;
  for (int second = 0; second < 4; ++second) {
    ++progress.moved_bytes;
    Pass(1s);
  }
  Pass(10s);
  EXPECT_FALSE(mover_.started[0].cancelled);
  Pass(5s);
  EXPECT_TRUE(mover_.started[0].cancelled);
}

TEST_F(CopierTest, ASourceThatWasGivenUpHasLongerForTheNextCopy) {
  Order(1);
  Pass(timing_.write_stall + 100ms);
  EndTransfer({.status = wire::CANCELLED});
  Order(2);
  Pass(2 * timing_.write_stall - 100ms);
  EXPECT_FALSE(mover_.started.at(1).cancelled);
  Pass(200ms);
  EXPECT_TRUE(mover_.started.at(1).cancelled);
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

}  // namespace
}  // namespace kvtarn::node
