// A leader that hands its shard over by choice leaves no writer in doubt. Each test has a Remove of another
// key come after the claim, since a writer in doubt may not then try again (R3).
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

bool IsGrant(const Packet& packet) { return !packet.message->claim_answers().empty(); }
bool IsPublish(const Packet& packet) { return !packet.message->publishes().empty(); }

class Graceful : public Scenario {
 protected:
  // Returns with the ticket on its way to the writer.
  void ClaimAndRemoveAnother() {
    Boot({});
    Saved();
    issuer_ = &leader();
    item_ = NewItem();
    Hold(IsGrant);
    result_ = &BeginPut(item_, 60s, 1);
    ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
    client().Remove(NewItem().key.key, 5s, [this](bool confirmed) { removed_ = confirmed; });
    ASSERT_TRUE(RunUntil([&] { return removed_; }));
  }
  bool AwaitHeir(Duration limit = 5s) {
    return RunUntil([&] { return world().LeaderOf(ShardId{}) != issuer_; }, limit);
  }
  void ExpectStored() {
    ASSERT_TRUE(RunUntil([&] { return result_->has_value(); }));
    EXPECT_EQ(*result_, PutResult::kStored);
    EXPECT_TRUE(AwaitHeir());
    EXPECT_EQ(Get(item_), StopReason::kNone);
  }

  MetaHost* issuer_ = nullptr;
  Item item_;
  const std::optional<PutResult>* result_ = nullptr;
  bool removed_ = false;
};

TEST_F(Graceful, APublishIsUnderWay) {
  ClaimAndRemoveAnother();
  Release();
  Hold(IsPublish);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  issuer_->Terminate();
  const auto& latecomer = BeginPut(NewItem());
  RunFor(200ms);
  EXPECT_EQ(Lookup(NewItem()), StopReason::kMiss);
  Release();
  ExpectStored();
  ASSERT_TRUE(RunUntil([&] { return latecomer.has_value(); }));
  EXPECT_EQ(latecomer, PutResult::kStored);
}

TEST_F(Graceful, ALongPutStartsOverAndDoesNotHoldTheLeaderUp) {
  ClaimAndRemoveAnother();
  for (NodeHost& node : world().nodes) node.Freeze();
  Release();
  issuer_->Terminate();
  EXPECT_TRUE(AwaitHeir(kTiming.claim_term / 2));
  for (NodeHost& node : world().nodes) node.Resume();
  ExpectStored();
}

TEST_F(Graceful, TheWriterStandsStillUntilItsIssuerHasGone) {
  ClaimAndRemoveAnother();
  Release();
  ASSERT_TRUE(RunUntil([&] { return !ReplicasOf(item_).empty(); }));
  client(1).Freeze();
  issuer_->Terminate();
  ASSERT_TRUE(AwaitHeir());
  RunFor(100ms);
  client(1).Resume();
  ExpectStored();
}

TEST_F(Graceful, TheLeaderStopsAtEachMomentOfTwoPutsOfOneKey) {
  Boot({});
  for (Duration delay{}; delay < 3ms; delay += 100us) {
    const Item item = world().NewItem();
    const auto& first = BeginPut(item, 5s, 0);
    const auto& second = BeginPut(item, 5s, 1);
    RunFor(delay);
    MetaHost& old = leader();
    old.Terminate();
    ASSERT_TRUE(RunUntil([&] { return first && second; }));
    EXPECT_EQ((std::set{*first, *second}), (std::set{PutResult::kStored, PutResult::kExists}))
        << delay / 1us << " us";
    RunFor(3s);
    Restart({&old});
    ASSERT_TRUE(AwaitReady());
  }
}

}  // namespace
}  // namespace kvtarn::sim
