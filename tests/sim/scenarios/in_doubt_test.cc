// A writer that does not hear what became of its publish may start over, but must not undo a Remove or a
// Clear.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class InDoubt : public Scenario {
 protected:
  // The writer stands still from the first such message on, which is lost.
  void PutUntil(Match lost) {
    Boot({});
    item_ = NewItem();
    Hold(std::move(lost));
    result_ = &BeginPut(item_, 60s, 1);
    ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
    client(1).Freeze();
    StopHolding();
  }
  void PublishUnheard() {
    PutUntil([](const Packet& packet) { return !packet.message->publish_answers().empty(); });
    ASSERT_EQ(Get(item_), StopReason::kNone);
  }
  void Remove() { Remove(item_); }
  void Remove(const Item& item) {
    erased_ = false;
    client().Remove(item.key.key, 5s, [this](bool confirmed) { erased_ = confirmed; });
    ASSERT_TRUE(RunUntil([&] { return erased_; }));
  }
  void ExpectPutToEnd(PutResult result, StopReason read) {
    ASSERT_TRUE(AwaitReady());
    client(1).Resume();
    ASSERT_TRUE(RunUntil([&] { return result_->has_value(); }));
    EXPECT_TRUE(Reached("client_cannot_tell_if_published"));
    EXPECT_EQ(Get(item_), read);
    EXPECT_EQ(*result_, result);
  }

  Item item_;
  const std::optional<PutResult>* result_ = nullptr;
  bool erased_ = false;
};

TEST_F(InDoubt, OnlyItsLeaderHasDied) {
  PutUntil([](const Packet& packet) { return !packet.message->publishes().empty(); });
  Restart({&leader()});
  ExpectPutToEnd(PutResult::kStored, StopReason::kNone);
}

TEST_F(InDoubt, ItsLeaderHasDiedAndTheHeirHasRemovedAnotherKey) {
  PutUntil([](const Packet& packet) { return !packet.message->publishes().empty(); });
  Restart({&leader()});
  ASSERT_TRUE(AwaitReady());
  Remove(NewItem());
  ExpectPutToEnd(PutResult::kStored, StopReason::kNone);
}

TEST_F(InDoubt, ItsObjectIsRemoved) {
  PublishUnheard();
  Remove();
  ExpectPutToEnd(PutResult::kUnknown, StopReason::kMiss);
}

TEST_F(InDoubt, ItsObjectIsRemovedAndThenMoreKeysThanTheLeaderRemembers) {
  PublishUnheard();
  Remove();
  for (int i = 0; i < 300; ++i) Remove(world().NewItem());
  ExpectPutToEnd(PutResult::kUnknown, StopReason::kMiss);
}

TEST_F(InDoubt, ItsObjectIsCleared) {
  PublishUnheard();
  client().Clear(item_.key.key.name_space, 5s, [this](bool confirmed) { erased_ = confirmed; });
  ASSERT_TRUE(RunUntil([&] { return erased_; }));
  ExpectPutToEnd(PutResult::kUnknown, StopReason::kMiss);
}

TEST_F(InDoubt, ItsObjectIsRemovedAndEveryCopyOfTheShardIsReplaced) {
  PublishUnheard();
  Remove();
  for (Process* server : Metas()) {
    Restart({server});
    ASSERT_TRUE(AwaitReady());
  }
  ExpectPutToEnd(PutResult::kUnknown, StopReason::kMiss);
}

TEST_F(InDoubt, ItsObjectIsRemovedAndTheShardIsRebuilt) {
  PublishUnheard();
  Remove();
  Restart(Metas());
  ExpectPutToEnd(PutResult::kUnknown, StopReason::kMiss);
}

}  // namespace
}  // namespace kvtarn::sim
