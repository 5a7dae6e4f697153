// Near copies change only where a restore's bytes come from, whatever becomes of their keeper, their filler
// or their slot.
#include "sim/scenarios/scenario.h"
#include "wire/joint_lookups.h"

namespace kvtarn::sim {
namespace {

using Kind = near::Note::Kind;

class Near : public Scenario {
 protected:
  static constexpr Settings kByNode{
      .clients = 4, .replicas = 1, .memory_bytes = 40'000, .near = Settings::Near::kByNode};
  const Duration kPatience = near::Patience(kTiming);

  struct Restoring {
    CallId id{};
    std::optional<ReadResult> result;
    Duration took{};
  };

  KeeperHost& keeper() { return world().keepers.front(); }
  uint64_t Hits(size_t by) {
    return client(by).counters().bytes_from_near_copies / world().settings.object_bytes;
  }

  // They are in the pool, and have no near copy.
  ClientHost::Items SavedFar(size_t count) {
    keeper().Kill();
    ClientHost::Items items;
    while (items.size() < count) items.push_back(Saved());
    keeper().Start();
    RunFor(100ms);
    return items;
  }

  const Restoring& Begin(size_t by, const ClientHost::Items& items, Duration timeout = 5s) {
    Restoring& call = calls_.emplace_back();
    call.id =
        client(by).Restore(items, timeout, [this, &call, began = world().scheduler.now()](ReadResult result) {
          call.result = std::move(result);
          call.took = world().scheduler.now() - began;
        });
    return call;
  }

  const Restoring& BeginPrefetch(size_t by, const ClientHost::Items& items) {
    Restoring& call = calls_.emplace_back();
    call.id =
        client(by).PrefetchNear(items, 5s, [&call](ReadResult result) { call.result = std::move(result); });
    return call;
  }

  bool EndsWhole(const Restoring& call) {
    return RunUntil([&] { return call.result.has_value(); }) && call.result->stopped_by == StopReason::kNone;
  }

  void AwaitAnswer(Kind kind) {
    bool given = false;
    keeper().on_answer = [&](ClientHost&, const near::Note& answer) { given |= answer.kind == kind; };
    EXPECT_TRUE(RunUntil([&] { return given; }));
    keeper().on_answer = nullptr;
  }

  // Each node then takes this long to send an object.
  void SlowNodesTo(Duration duration) {
    for (NodeHost& node : world().nodes) node.step_bytes = 100, node.step_pause = duration / 10;
  }

  // Client 1 fills the first slot, slowly, and client 2 waits for that.
  std::pair<const Restoring&, const Restoring&> FillAndWait(const ClientHost::Items& items) {
    SlowNodesTo(30ms);
    const Restoring& filler = Begin(1, items);
    AwaitAnswer(Kind::kFill);
    const Restoring& waiter = Begin(2, items);
    AwaitAnswer(Kind::kWait);
    RunFor(10ms);
    return {filler, waiter};
  }

  // From now on, the lookups by which leaders count a reader of pieces.
  const uint64_t& CountReaders() {
    world().network.on_sent.push_back([this](const Packet& packet) {
      for (const wire::Lookup& lookup : packet.message->lookups())
        readers_ += lookup.will_read() ? KeysIn(lookup) : 0;
    });
    return readers_;
  }

 private:
  std::deque<Restoring> calls_;
  uint64_t readers_ = 0;
};

TEST_F(Near, WhatWasRestoredOrStoredIsFoundByAnotherClientThatIsNoReaderOfPieces) {
  Boot(kByNode);
  ClientHost::Items items = SavedFar(2);
  const uint64_t& readers = CountReaders();
  ASSERT_TRUE(EndsWhole(Begin(1, items)));
  EXPECT_EQ(readers, 2);
  EXPECT_EQ(Hits(1), 0);
  items.push_back(Saved());
  RunFor(10ms);
  for (NodeHost& node : world().nodes) node.Pause();
  ASSERT_TRUE(EndsWhole(Begin(2, items)));
  EXPECT_EQ(readers, 2);
  EXPECT_EQ(Hits(2), 3);
}

TEST_F(Near, ARestoreTakesWhatAPrefetchHasLeftAndVerifiesIt) {
  Boot(kByNode);
  const ClientHost::Items items = SavedFar(3);
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(EndsWhole(BeginPrefetch(1, items)));
  EXPECT_EQ(client(1).counters().bytes_prefetched, 3 * world().settings.object_bytes);
  EXPECT_EQ(client(1).counters().bytes_restored, 0);
  keeper().Damage(500, 1);
  ASSERT_TRUE(EndsWhole(Begin(2, items)));
  EXPECT_EQ(Hits(2), 2);
  EXPECT_EQ(client(2).counters().bad_near_copies, 1);
}

TEST_F(Near, ARestoreThatComesDuringAPrefetchWaitsForItAndSaysSo) {
  Boot(kByNode);
  const ClientHost::Items items = SavedFar(1);
  SlowNodesTo(30ms);
  BeginPrefetch(1, items);
  AwaitAnswer(Kind::kFill);
  const Restoring& call = Begin(2, items);
  ASSERT_TRUE(EndsWhole(call));
  EXPECT_EQ(call.result->report.near_bytes, world().settings.object_bytes);
  EXPECT_EQ(call.result->report.memory_bytes, 0);
  EXPECT_GT(call.result->report.queue, call.took / 2);
}

TEST_F(Near, APrefetchReadsNothingThatHasNoSlot) {
  Boot(kByNode);
  const ClientHost::Items items = SavedFar(2);
  keeper().Kill();
  const Restoring& call = BeginPrefetch(1, items);
  ASSERT_FALSE(EndsWhole(call));
  EXPECT_EQ(call.result->stopped_by, StopReason::kOverloaded);
  EXPECT_EQ(call.result->report.memory_bytes, 0);
}

TEST_F(Near, APutThatIsToldExistsLeavesNoCopy) {
  Boot(kByNode);
  ASSERT_EQ(Put(SavedFar(1).front()), PutResult::kExists);
  RunFor(10ms);
  EXPECT_EQ(keeper().fills(), 0);
}

TEST_F(Near, ACopyIsNotServedAfterARemoveAClearOrANewPut) {
  Boot(kByNode);
  const Item item = Saved();
  for (const bool clears : {false, true}) {
    ASSERT_EQ(Get(item), StopReason::kNone);
    ASSERT_TRUE(clears ? world().ConfirmsClear(client(1), item.key.key.name_space)
                       : world().ConfirmsRemove(client(1), item));
    EXPECT_EQ(Get(item), StopReason::kMiss);
    ASSERT_EQ(Put(item), PutResult::kStored);
    RunFor(10ms);
  }
  EXPECT_EQ(Get(item), StopReason::kNone);
  EXPECT_GE(Hits(0), 2);
}

TEST_F(Near, NorBeyondItsGreatestAge) {
  Boot(kByNode);
  world().SetMaxAge(leader(), 40s);
  ASSERT_TRUE(RunUntil([&] { return world().history.ages().confirmed(); }));
  const Item item = world().NewItem(kLimitedNamespace);
  ASSERT_EQ(Put(item), PutResult::kStored);
  RunFor(39s);
  EXPECT_EQ(Get(item), StopReason::kNone);
  EXPECT_EQ(Hits(0), 1);
  RunFor(2s);
  EXPECT_EQ(Get(item), StopReason::kMiss);
}

TEST_F(Near, ADamagedSlotIsDroppedAndItsReaderIsCountedAndReadsThePieces) {
  Boot(kByNode);
  const Item item = Saved();
  RunFor(10ms);
  keeper().Damage(500, 1);
  const uint64_t& readers = CountReaders();
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(Get(item), StopReason::kNone);
    RunFor(10ms);
  }
  EXPECT_EQ(client().counters().bad_near_copies, 1);
  EXPECT_EQ(Hits(0), 1);
  EXPECT_EQ(readers, 2);
}

TEST_F(Near, NoReplicaIsBlamedForASlotThatIsDamagedAsItIsFilled) {
  Boot({.nodes = 5,
        .racks = 0,
        .clients = 2,
        .replicas = 0,
        .block_bytes = 50,
        .near = Settings::Near::kByNode});
  const ClientHost::Items items = SavedFar(1);
  uint64_t complaints = 0;
  world().network.on_sent.push_back(
      [&](const Packet& packet) { complaints += packet.message->complaints_size(); });
  // A piece is then rebuilt from those that have landed in the slot.
  const auto is_first = [](const ReplicaFacts* replica) { return replica->piece() == 0; };
  const std::vector<ReplicaFacts*> replicas = ReplicasOf(items[0]);
  (*std::ranges::find_if(replicas, is_first))->node->Pause();
  const Restoring& call = Begin(1, items);
  AwaitAnswer(Kind::kFill);
  RunFor(5ms);
  keeper().Damage(999, 1);
  EXPECT_TRUE(EndsWhole(call));
  EXPECT_EQ(client(1).counters().bad_near_copies, 1);
  EXPECT_EQ(client(1).counters().checksum_failures, 0);
  EXPECT_EQ(complaints, 0);
  world().network.on_sent.pop_back();
}

TEST_F(Near, ARestoreWaitsForAnothersFill) {
  Boot(kByNode);
  const auto [filler, waiter] = FillAndWait(SavedFar(1));
  EXPECT_TRUE(EndsWhole(filler) && EndsWhole(waiter));
  EXPECT_EQ(Hits(2), 1);
  EXPECT_EQ(keeper().fills(), 1);
}

TEST_F(Near, ItTakesOverFromAFillerThatDiesOrGivesUp) {
  Boot(kByNode);
  const ClientHost::Items items = SavedFar(2);
  for (const bool dies : {false, true}) {
    const auto [filler, waiter] = FillAndWait({items[dies]});
    dies ? client(1).Kill() : client(1).Cancel(filler.id);
    EXPECT_TRUE(EndsWhole(waiter));
    EXPECT_LT(waiter.took, kTiming.resend);
    RunFor(10ms);
  }
  EXPECT_EQ(keeper().fills(), 4);
}

TEST_F(Near, AndFromOneThatIsPausedWhoseSlotIsGivenToNobodyElse) {
  Boot(kByNode);
  const ClientHost::Items items = SavedFar(12);
  const auto [filler, waiter] = FillAndWait({items[0]});
  client(1).Pause();
  EXPECT_TRUE(EndsWhole(waiter));
  EXPECT_LT(waiter.took, 2 * kPatience);
  for (const Item& item : items) EXPECT_EQ(Get(item), StopReason::kNone);
  client(1).Resume();
  EXPECT_TRUE(EndsWhole(filler));
}

TEST_F(Near, AShortRestoreDoesNotWaitLongBehindALongOneNorAHastyOneBehindAPatientOne) {
  Boot(kByNode);
  const ClientHost::Items items = SavedFar(3);
  Begin(1, items);
  AwaitAnswer(Kind::kFill);
  client(1).Pause();
  const Restoring& shorter = Begin(2, {items[0]});
  const Restoring& hasty = Begin(3, items, 150ms);
  EXPECT_TRUE(EndsWhole(shorter) && EndsWhole(hasty));
  EXPECT_LT(shorter.took, kPatience / 2);
}

TEST_F(Near, APausedKeeperCostsAMomentOnce) {
  Boot(kByNode);
  const ClientHost::Items items = {Saved()};
  RunFor(10ms);
  keeper().Pause();
  const Restoring& first = Begin(1, items);
  ASSERT_TRUE(EndsWhole(first));
  EXPECT_LT(first.took, kPatience + kTiming.resend);
  const Restoring& second = Begin(1, items);
  ASSERT_TRUE(EndsWhole(second));
  EXPECT_LT(second.took, kTiming.resend / 4);
  const auto& put = BeginPut(NewItem(), 5s, 1);
  RunFor(kTiming.resend / 2);
  EXPECT_EQ(put, PutResult::kStored);

  keeper().Resume();
  RunFor(10ms);
  ASSERT_TRUE(EndsWhole(Begin(1, items)));
  EXPECT_EQ(Hits(1), 1);
}

TEST_F(Near, RestoresOutliveAKeeperThatDiesUnderThem) {
  Boot(kByNode);
  const auto [filler, waiter] = FillAndWait(SavedFar(1));
  keeper().Kill();
  EXPECT_TRUE(EndsWhole(filler) && EndsWhole(waiter));
  EXPECT_LT(waiter.took, kTiming.resend);
}

TEST_F(Near, ARankThatLeavesItsKeeperHoldsItsSlotUntilItHasLanded) {
  Boot(kByNode);
  const auto [filler, waiter] = FillAndWait(SavedFar(1));
  for (const size_t rank : {1, 2})
    client(rank).Post(client(rank).life(), [this, rank](Instant now) { client(rank).rank().Leave(now); });
  RunFor(5ms);
  EXPECT_FALSE(keeper().idle());
  EXPECT_TRUE(EndsWhole(filler) && EndsWhole(waiter));
  RunFor(10ms);
  EXPECT_TRUE(keeper().idle());
}

TEST_F(Near, ARecallThatCanWaitMakesNobodyReadTwice) {
  Boot(kByNode);
  const ClientHost::Items items = SavedFar(3);
  SlowNodesTo(kPatience);
  const Restoring& call = Begin(1, items);
  AwaitAnswer(Kind::kFill);
  keeper().SetLimit(0, /*pressed=*/false);
  EXPECT_TRUE(EndsWhole(call));
  EXPECT_EQ(client(1).counters().bad_near_copies, 0);
}

TEST_F(Near, AFillerLeavesARecalledSlotThatItHasNotBegun) {
  Boot(kByNode);
  const ClientHost::Items items = SavedFar(1);
  const Restoring& call = Begin(1, items);
  AwaitAnswer(Kind::kFill);
  client(1).Pause();
  keeper().SetLimit(0, /*pressed=*/true);
  RunFor(kPatience * 3 / 4);
  client(1).Resume();
  SlowNodesTo(kPatience / 2);
  RunFor(20ms);
  EXPECT_TRUE(keeper().idle() && !call.result);
  EXPECT_TRUE(EndsWhole(call));
  EXPECT_EQ(client(1).counters().bad_near_copies, 0);
}

TEST_F(Near, AKeyIsPutAgainWhileItsRestoreWaitsForTheKeeper) {
  Boot(kByNode);
  const Item item = Saved();
  RunFor(10ms);
  keeper().Pause();
  const Restoring& call = Begin(1, {item});
  RunFor(10ms);
  ASSERT_TRUE(world().ConfirmsRemove(client(), item));
  BeginPut(item);
  ASSERT_TRUE(RunUntil([&] { return Reached("client_saw_another_object_in_mid_read"); }, kPatience));
  SlowNodesTo(30ms);
  keeper().Resume();
  EXPECT_TRUE(EndsWhole(call));
  EXPECT_EQ(client(1).counters().bad_near_copies, 0);
}

TEST_F(Near, RanksInStepReadEachChunkOnceThoughThePromptIsLongerThanTheRegion) {
  Settings settings = kByNode;
  settings.near = Settings::Near::kByRank;
  Boot(settings);
  const ClientHost::Items items = SavedFar(30);
  const uint64_t& readers = CountReaders();
  SlowNodesTo(10ms);
  std::vector<const Restoring*> calls;
  for (size_t rank = 0; rank < 4; ++rank) calls.push_back(&Begin(rank, items));
  for (const Restoring* call : calls) ASSERT_TRUE(EndsWhole(*call));
  EXPECT_EQ(Hits(0) + Hits(1) + Hits(2) + Hits(3), 3 * items.size());
  EXPECT_EQ(readers, items.size());
}

TEST_F(Near, ASharedRestoreGoesAroundStalledOnesThatHoldAllTheRoom) {
  Settings settings = kByNode;
  settings.near = Settings::Near::kByRank;
  Boot(settings);
  const std::array prompts = {SavedFar(8), SavedFar(8), SavedFar(8)};
  const uint64_t& readers = CountReaders();
  SlowNodesTo(4 * kPatience);
  std::vector<const Restoring*> calls;
  for (const ClientHost::Items& items : prompts) calls.push_back(&Begin(1, items, 60s));
  RunFor(kPatience / 2);
  const uint64_t with_slots = readers;
  RunFor(kPatience);
  EXPECT_EQ(readers, with_slots + prompts.back().size());
  SlowNodesTo(10ms);
  for (const Restoring* call : calls) EXPECT_TRUE(EndsWhole(*call));
}

TEST_F(Near, ALoneRestoreThatIsLongerThanTheRegionWaitsForNoRoomAndKeepsItsHead) {
  Boot(kByNode);
  const ClientHost::Items items = SavedFar(30);
  for (int turn = 0; turn < 3; ++turn) {
    ASSERT_TRUE(EndsWhole(Begin(1, items)));
    RunFor(10ms);
  }
  const ClientHost::Items head(items.begin(), items.begin() + 8);
  ASSERT_TRUE(EndsWhole(Begin(2, head)));
  EXPECT_EQ(Hits(2), head.size());
}

}  // namespace
}  // namespace kvtarn::sim
