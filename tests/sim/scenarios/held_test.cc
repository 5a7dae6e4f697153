// What a leader does with the objects that are held after a recovery of etcd.
#include "meta/control/recovery.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Held : public Scenario {
 protected:
  // Returns an item that was saved before the recovery.
  Item BootAndRecover(const Settings& settings) {
    Boot(settings);
    // These know nothing of holds. Each test says what must miss and what must not.
    world().scheduler.excuses = [](std::string_view check) {
      return check == "saved" || check == "revived" || check == "winners";
    };
    const Item item = Saved();
    for (MetaHost& server : world().metas) server.Kill();
    world().etcd.Overwrite(meta::Recovered(world().etcd.record(), world().scheduler.random().Next()));
    Restart(Metas());
    EXPECT_TRUE(AwaitReady());
    return item;
  }
  bool EndHold() { return world().ReleaseHold(world().etcd.record().hold()); }
  uint64_t HeldObjects() { return world().TakeSurvey().held_objects; }
  const ObjectFacts* ObjectOf(const Item& item) { return ReplicasOf(item).at(0)->object; }
};

TEST_F(Held, AnObjectMissesButIsRepairedUntilItIsReleased) {
  const Item item = BootAndRecover({});
  EXPECT_EQ(Get(item), StopReason::kMiss);
  EXPECT_EQ(HeldObjects(), 1);

  const Processes holders = HoldersOf(item);
  holders.front()->Kill();
  RunFor(kTiming.node_absent + 2 * kTiming.grace);
  holders.back()->Kill();
  ASSERT_TRUE(EndHold());
  EXPECT_EQ(Get(item), StopReason::kNone);
  EXPECT_EQ(HeldObjects(), 0);
}

TEST_F(Held, APutReplacesAnObject) {
  const Item item = BootAndRecover({});
  const ObjectFacts* earlier = ObjectOf(item);
  EXPECT_EQ(Put(item), PutResult::kStored);
  EXPECT_EQ(Get(item), StopReason::kNone);
  ASSERT_TRUE(EndHold());
  RunFor(1s);
  for (const ReplicaFacts* replica : ReplicasOf(item)) EXPECT_NE(replica->object, earlier);
}

TEST_F(Held, APutThatIsUnderWayDoesNotReplaceAnObjectThatHasBeenReleased) {
  const Item item = BootAndRecover({});
  const ObjectFacts* earlier = ObjectOf(item);
  Hold([](const Packet& packet) { return packet.message->publishes_size() > 0; });
  const std::optional<PutResult>& result = BeginPut(item);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  ASSERT_TRUE(EndHold());
  Release();
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  EXPECT_EQ(result, PutResult::kExists);
  RunFor(10s);
  EXPECT_EQ(ObjectOf(item), earlier);
}

TEST_F(Held, AnObjectIsEvictedAsUsual) {
  const Item item = BootAndRecover({});
  for (int puts = 0; puts < 10'000 && HeldObjects() > 0; ++puts) Put(world().NewItem());
  EXPECT_EQ(HeldObjects(), 0);
  ASSERT_TRUE(EndHold());
  EXPECT_EQ(Get(item), StopReason::kMiss);
}

}  // namespace
}  // namespace kvtarn::sim
