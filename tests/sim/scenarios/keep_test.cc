// What a client wishes kept outlives other traffic, for a bounded time and in a bounded share of the pool.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Keep : public Scenario {
 protected:
  StopReason Wish(const Item& item, Duration term, Duration timeout = 5s) {
    const auto result = std::make_shared<std::optional<StopReason>>();
    client().Lookup({item}, timeout, [result](const ReadResult& answer) { *result = answer.stopped_by; },
                    {.intent = wire::Lookup::KEEP, .keep_for = term});
    RunUntil([&] { return result->has_value(); });
    return result->value_or(StopReason::kTimeout);
  }
  Item Kept(Duration term, NamespaceId name_space = NamespaceId{1}) {
    const Item item = world().NewItem(name_space);
    EXPECT_EQ(Put(item), PutResult::kStored);
    EXPECT_EQ(Wish(item, term), StopReason::kNone);
    return item;
  }
  void HoldKeeps(const std::function<bool(const wire::Lookup&)>& match) {
    Hold([match](const Packet& packet) {
      return std::ranges::any_of(packet.message->lookups(), [&](const wire::Lookup& lookup) {
        return lookup.intent() == wire::Lookup::KEEP && match(lookup);
      });
    });
  }
  // Ten times what two nodes of the default size hold.
  void Flood(NamespaceId name_space = NamespaceId{1}) {
    for (int puts = 0; puts < 80; ++puts) {
      ASSERT_EQ(Put(world().NewItem(name_space)), PutResult::kStored);
      RunFor(20ms);
    }
  }
  bool IsHeld(const Item& item) { return !ReplicasOf(item).empty() || !ReplicasOf(item, wire::SSD).empty(); }
};

TEST_F(Keep, AWishLastsUntilItEndsOrIsTakenBack) {
  Boot({.nodes = 2});
  const Item brief = Kept(20s), lasting = Kept(24h);
  EXPECT_EQ(Wish(lasting, 1s), StopReason::kNone);
  EXPECT_EQ(Wish(Saved(), 1h), StopReason::kOverloaded) << "two objects are a quarter of the pool";
  Flood();
  EXPECT_TRUE(IsHeld(brief));
  RunFor(20s);
  Flood();
  EXPECT_FALSE(IsHeld(brief));
  EXPECT_TRUE(IsHeld(lasting));
  Kept(1h);
  EXPECT_EQ(Wish(lasting, 0s), StopReason::kNone);
  Flood();
  EXPECT_FALSE(IsHeld(lasting));
  ASSERT_TRUE(world().ConfirmsRemove(client(), Kept(1h)));
  Kept(1h);
}

TEST_F(Keep, ATakingBackThatTimedOutEndsNoLaterWish) {
  Boot({.nodes = 2});
  for (const Duration later_term : {2h, 1h}) {
    const Item item = Kept(90min);
    HoldKeeps([](const wire::Lookup& keep) { return keep.term_us() == 0 && keep.wish() != 0; });
    EXPECT_EQ(Wish(item, 0s, 50ms), StopReason::kTimeout);
    EXPECT_EQ(Wish(item, later_term), StopReason::kNone);
    ASSERT_FALSE(held_.empty());
    Release();
    Flood();
    EXPECT_TRUE(IsHeld(item));
  }
}

TEST_F(Keep, AWishThatTimedOutUndoesNoLaterTakingBack) {
  Boot({.nodes = 2});
  const Item item = Kept(1ms);
  HoldKeeps([](const wire::Lookup& keep) { return keep.term_us() > 0; });
  EXPECT_EQ(Wish(item, 1h, 50ms), StopReason::kTimeout);
  EXPECT_EQ(Wish(item, 0s), StopReason::kNone);
  Release();
  Flood();
  EXPECT_FALSE(IsHeld(item));
}

TEST_F(Keep, AWishThatOutlivesItsPublishIsTakenBackToo) {
  Boot({.nodes = 2});
  const Item taken_back = world().NewItem(), kept = world().NewItem();
  HoldKeeps([](const wire::Lookup& keep) { return keep.term_us() > 0; });
  client().keep_for = 1h;
  for (const Item& item : {taken_back, kept}) EXPECT_EQ(Put(item, 50ms), PutResult::kStored);
  client().keep_for = 0s;
  EXPECT_EQ(Wish(taken_back, 0s), StopReason::kNone);
  StopHolding();
  RunFor(2s);
  Flood();
  EXPECT_FALSE(IsHeld(taken_back));
  EXPECT_TRUE(IsHeld(kept));
}

TEST_F(Keep, WishesThatOutliveTheirPublishesLeaveRoomForCalls) {
  Boot({.nodes = 2});
  const Item item = Saved();
  HoldKeeps([](const wire::Lookup&) { return true; });
  client().keep_for = 1s;
  for (int calls = 0; calls < 4096; ++calls) BeginPut(item, 20ms);
  client().keep_for = 0s;
  RunFor(30ms);
  EXPECT_EQ(Lookup(item), StopReason::kNone);
  StopHolding();
}

TEST_F(Keep, AWishOutlivesEveryServerThatHeardIt) {
  Boot({.nodes = 2});
  const Item item = Kept(2h);
  Kept(2h);
  for (Process* server : Metas()) {
    Restart({server});
    RunFor(5s);
    ASSERT_TRUE(AwaitReady());
  }
  Flood();
  EXPECT_TRUE(IsHeld(item));
  EXPECT_EQ(Wish(Saved(), 1h), StopReason::kOverloaded);
}

TEST_F(Keep, APublishWaitsUntilTheBackupsHaveItsWish) {
  Boot({.nodes = 2});
  const Item item = world().NewItem();
  HoldKeeps([](const wire::Lookup&) { return true; });
  client().keep_for = 1h;
  const std::optional<PutResult>& result = BeginPut(item);
  client().keep_for = 0s;
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  Release();
  Hold([](const Packet& packet) { return packet.message->has_replication(); });
  RunFor(kTiming.copy_silence / 2);
  EXPECT_FALSE(result);
  Release();
  EXPECT_TRUE(RunUntil([&] { return result == PutResult::kStored; }));
}

TEST_F(Keep, AWishOutlivesTwoServersThatDieAtStoredAndTheHandingBack) {
  Boot({.nodes = 2, .shards = 6, .memory_bytes = 400'000});
  world().SetQuota(leader(), 40'000);
  RunFor(2s);
  for (size_t spared = 0; spared < 3; ++spared) {
    const Item item = world().NewItem(kLimitedNamespace);
    client().keep_for = 1h;
    const std::optional<PutResult>& result = BeginPut(item);
    client().keep_for = 0s;
    ASSERT_TRUE(RunUntil([&] { return result == PutResult::kStored; }));
    MetaHost* const was_leader = world().LeaderOf(ShardOf(item.key.key, 6));
    Process* const survivor = MetasBut({was_leader})[spared % 2];
    Restart(MetasBut({survivor}));
    for (int puts = 0; puts < 400; ++puts, RunFor(30ms)) Put(world().NewItem(kLimitedNamespace));
    ASSERT_TRUE(AwaitReady());
    EXPECT_LT(
        std::ranges::count_if(world().etcd.record().shards,
                              [&](const meta::ShardRecord& each) { return each.leader == shard().leader; }),
        6)
        << "no shard was handed back";
    EXPECT_TRUE(Reached("evicted_for_quota"));
    EXPECT_TRUE(IsHeld(item));
    EXPECT_EQ(Wish(item, 0s), StopReason::kNone);
  }
}

TEST_F(Keep, AWishThatItsLeaderHasNoTimeForIsMadeAgain) {
  Boot({.nodes = 2});
  const Item item = world().NewItem();
  // The leader never hears the wish, and its next message to the client turns that away.
  std::optional<uint64_t> tag;
  bool turned_away = false;
  world().network.filter = [&](Packet& packet) {
    for (const wire::Lookup& lookup : packet.message->lookups()) {
      if (lookup.intent() != wire::Lookup::KEEP || turned_away) continue;
      tag = lookup.tag();
      packet.message->mutable_lookups(0)->set_intent(wire::Lookup::PROBE);
    }
    if (tag && &packet.to == &client() && !packet.message->lookup_answers().empty() &&
        !std::exchange(turned_away, true)) {
      packet.message->clear_lookup_answers();
      wire::Deferral& deferral = *packet.message->add_deferrals();
      deferral.set_tag(*tag);
      deferral.set_reason(wire::Deferral::OVERLOADED);
    }
    return true;
  };
  client().keep_for = 1h;
  EXPECT_EQ(Put(item), PutResult::kStored);
  client().keep_for = 0s;
  StopHolding();
  ASSERT_TRUE(turned_away);
  RunFor(1s);
  Flood();
  EXPECT_TRUE(IsHeld(item));
}

TEST_F(Keep, AWishGivesWayToAPut) {
  Boot({.nodes = 2});
  const Item item = Kept(1h);
  Item large = world().NewItem();
  large.size_bytes = 7500;
  EXPECT_EQ(Put(large), PutResult::kStored);
  EXPECT_FALSE(Reached("write_found_no_space"));
  EXPECT_FALSE(IsHeld(item));
}

TEST_F(Keep, ASpentWriteBudgetLosesNothingThatIsKept) {
  Boot({.nodes = 2, .ssd_bytes = 16'000, .drive_writes_per_day = 1});
  Flood();
  const Item item = Kept(1h), other = Saved();
  Flood();
  EXPECT_TRUE(IsHeld(item));
  EXPECT_FALSE(IsHeld(other));
}

TEST_F(Keep, AQuotaEvictsOthersFirstUnlessItIsCut) {
  Boot({.nodes = 2, .memory_bytes = 100'000});
  world().SetQuota(leader(), 10'000);
  RunFor(2s);
  const Item first = Kept(1h, kLimitedNamespace), second = Kept(1h, kLimitedNamespace);
  const Item third = world().NewItem(kLimitedNamespace);
  Put(third);
  EXPECT_EQ(Wish(third, 1h), StopReason::kOverloaded);
  Flood(kLimitedNamespace);
  EXPECT_TRUE(IsHeld(first) && IsHeld(second));
  EXPECT_FALSE(IsHeld(third));
  world().SetQuota(leader(), 2000);
  RunFor(2s);
  EXPECT_LE(world().BytesHeld(kLimitedNamespace), 2000);
}

}  // namespace
}  // namespace kvtarn::sim
