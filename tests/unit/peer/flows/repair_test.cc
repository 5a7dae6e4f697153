// A repair's read outlasts its connections.
#include "unit/peer/flows/back_to_back.h"

namespace kvtarn {
namespace {

class RepairTest : public BackToBack {
 protected:
  static constexpr Duration kStall = Timing().write_stall;

  // Its connection carries only so many bytes.
  Started& RepairThatStallsAfter(uint64_t bytes) {
    Connect().far->may_send = bytes;
    store_.replicas[kLarge] = Noise(kLarge);
    Started& started = started_.emplace_back(Started{Bytes(kLarge)});
    started.id = caller().Start(
        {.node = "a",
         .reads = {ReadOf(kLarge, started.bytes)},
         .job = {.id = 99, .kind = wire::Job::REPAIR, .began_at = wires_->now}},
        [&started](Instant, std::vector<PartResult> results) { started.results = std::move(results); });
    wires_->Run(kStall / 2);
    return started;
  }

  void BreakLastConnection() { wires_->caller.plugs().back().closing = true; }
};

TEST_F(RepairTest, ItLeavesASilentConnectionAndAsksOnlyForWhatItLacks) {
  const Started& repair = RepairThatStallsAfter(1000);
  const uint64_t moved = caller().ProgressOf(repair.id).moved_bytes;
  ASSERT_GT(moved, 0);
  wires_->Run(kStall);
  ExpectWhole(repair);
  EXPECT_EQ(wires_->node.plugs().back().frames.front().reads(0).offset(), moved);
}

TEST_F(RepairTest, DialsThatTimeOutNeitherEndItNorPassForNews) {
  const Started& repair = RepairThatStallsAfter(1000);
  const TransferProgress before = caller().ProgressOf(repair.id);
  wires_->answers_dials = false;
  for (int i = 0; i < 5; ++i) {
    BreakLastConnection();
    wires_->Run(1s);
    const TransferProgress progress = caller().ProgressOf(repair.id);
    EXPECT_EQ(progress.awaited_since, before.awaited_since);
    EXPECT_EQ(progress.heard_at, before.heard_at);
    EXPECT_EQ(progress.moved_bytes, before.moved_bytes);
  }
  wires_->answers_dials = true;
  wires_->Run(1s);
  ExpectWhole(repair);
}

TEST_F(RepairTest, ADialThatIsRefusedEndsIt) {
  const Started& repair = RepairThatStallsAfter(1000);
  wires_->answers_dials = false;
  for (int i = 0; i < 2; ++i) {
    BreakLastConnection();
    wires_->Run(1ms);
  }
  EXPECT_EQ(repair.status(), wire::BROKEN);
}

}  // namespace
}  // namespace kvtarn
