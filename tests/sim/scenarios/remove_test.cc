// A Remove is final, whatever copies the index has lost track of, and it acts once.
#include "node/ssd/disk.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

constexpr Settings kOneNodeWithSsd{
    .nodes = 1, .replicas = 1, .memory_bytes = 3000, .ssd_bytes = 4 * node::kSectorBytes};

// Its shard forgets a Remove after two more, or after eight while a node is gone.
constexpr Settings kForgetful{
    .nodes = 1, .replicas = 1, .memory_bytes = 3000, .ssd_bytes = 16 * node::kSectorBytes, .bars_kept = 2};

class Remove : public Scenario {
 protected:
  void BeginRemove(const Item& item) {
    confirmed_.reset();
    client(1).Remove(item.key.key, 60s, [this](bool confirmed) { confirmed_ = confirmed; });
  }
  bool AwaitConfirmation() {
    return RunUntil([this] { return confirmed_.has_value(); }, 60s) && *confirmed_;
  }

  // Removes it, and at the very moment of the confirmation these processes crash.
  void ExpectGoneAfterCrash(const Item& item, const Processes& processes) {
    BeginRemove(item);
    ASSERT_TRUE(AwaitConfirmation());
    Restart(processes);
    StopHolding();
    ASSERT_TRUE(AwaitReady());
    EXPECT_EQ(Lookup(item), StopReason::kMiss);
  }

  // The Remove acts, its client does not hear of it, and the key is saved again.
  Item RemovedUnheardAndSavedAgain() {
    const Item item = Saved();
    Hold([](const Packet& packet) { return !packet.message->dones().empty(); });
    BeginRemove(item);
    EXPECT_TRUE(RunUntil([&] { return !held_.empty(); }));
    EXPECT_EQ(Put(item), PutResult::kStored);
    return item;
  }

  bool Removed(const Item& item, Duration timeout = 5s) {
    confirmed_.reset();
    client(1).Remove(item.key.key, timeout, [this](bool confirmed) { confirmed_ = confirmed; });
    return AwaitConfirmation();
  }
  void RemoveOthers(int count) {
    for (int i = 0; i < count; ++i) ASSERT_TRUE(Removed(world().NewItem())) << i;
  }
  Item SavedOnSsd() {
    const Item item = Saved();
    Demote(item);
    return item;
  }
  void Rebuild() {
    Restart(Metas());
    RunFor(kTiming.grace + 2s);
  }
  // The pool's record is as release 0.2.0 would have written it.
  void RebuildAfterTheLastRelease() {
    for (Process* server : Metas()) server->Kill();
    RunFor(1s);
    meta::PoolRecord record = world().etcd.record();
    ++record.version;
    world().etcd.Overwrite(record);
    Rebuild();
  }
  void CutOffEtcd() {
    for (const Process* server : Metas()) world().etcd.Cut(*server);
  }
  // The node's drive comes back as it was before the Remove, and as release 0.2.0 would have left it. The
  // caller starts the node.
  Item RemovedLongAgoAndOnAnUndatedDrive(bool keeps_memory) {
    const Item removed = SavedOnSsd();
    node().disks()[0].TakeImage();
    EXPECT_TRUE(Removed(removed));
    RemoveOthers(10);
    keeps_memory ? node().Terminate() : node().Kill();
    node().disks()[0].RollBack(/*bytes_too=*/true);
    node().disks()[0].EraseHorizons();
    return removed;
  }
  void StartNode() {
    node().Start();
    RunFor(1s);
    ASSERT_TRUE(AwaitReady());
  }
  NodeHost& node() { return world().nodes[0]; }

  std::optional<bool> confirmed_;
};

TEST_F(Remove, SpareHadLeftTheIndexUnderALease) {
  Boot(kOneNodeWithSsd);
  const Item item = Saved();
  Demote(item);
  ASSERT_TRUE(world().Await(5s, [&] { return Get(item) == StopReason::kNone && !ReplicasOf(item).empty(); }));
  ASSERT_TRUE(world().Await(5s, [&] {
    Lookup(item);
    Put(world().NewItem(), 100ms);
    return Reached("promoted_replica_left_ssd");
  }));
  ExpectGoneAfterCrash(item, Metas());
}

TEST_F(Remove, KeyHadBeenEvictedAndItsNodeMissedTheVerdict) {
  Boot({.nodes = 1, .replicas = 1, .memory_bytes = 1000});
  const Item item = Saved();
  Hold([](const Packet& packet) { return !packet.message->verdicts().empty(); });
  ASSERT_EQ(Put(NewItem(), 500ms), PutResult::kRefused);
  ASSERT_EQ(Lookup(item), StopReason::kMiss);
  ExpectGoneAfterCrash(item, Metas());
}

TEST_F(Remove, DemotionWasDurableAndItsTicketDiedWithItsLeader) {
  Boot(kOneNodeWithSsd);
  const Item item = Saved();
  Hold([](const Packet& packet) { return !packet.message->copy_progress().empty(); });
  for (int puts = 0; puts < 3; ++puts) Put(world().NewItem(), 100ms);
  ASSERT_FALSE(ReplicasOf(item, wire::SSD).empty());
  Restart({&leader()});
  ExpectGoneAfterCrash(item, {&world().nodes[0]});
}

TEST_F(Remove, EverythingCrashesAsItIsConfirmed) {
  Settings settings = kOneNodeWithSsd;
  settings.disk_latency = 200ms;
  Boot(settings);
  // Each erasure takes a time of its own, and some outlast the confirmation's way to the client.
  for (int removes = 0; removes < 8; ++removes) {
    const Item item = Saved();
    ASSERT_TRUE(world().Await(10s, [&] {
      Put(world().NewItem());
      return ReplicasOf(item).empty();
    }));
    ASSERT_EQ(Lookup(item), StopReason::kNone);
    ExpectGoneAfterCrash(item, world().network.processes());
  }
}

TEST_F(Remove, NodeThatWasGivenUpOffersTheKeyWhileAnotherIsAwaited) {
  Boot({.nodes = 2, .replicas = 1});
  const Item item = Saved();
  Process* holder = HoldersOf(item).front();
  Separate({holder}, Metas());
  RunFor(2 * kTiming.grace);
  Hold([](const Packet& packet) { return !packet.message->withdrawn().empty(); });
  BeginRemove(item);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));

  // The client's repeats would drop an adopted object again.
  client(1).Pause();
  world().network.MendAll();
  ASSERT_TRUE(RunUntil([&] { return &held_.back().from == holder; }));
  Release();
  RunFor(10ms);
  EXPECT_EQ(Lookup(item), StopReason::kMiss);
  client(1).Resume();
  EXPECT_TRUE(AwaitConfirmation());
}

TEST_F(Remove, BindsAnAbsentNodeThroughARebuildAndTakesNothingElse) {
  Boot({.nodes = 1, .replicas = 1});
  const Item removed = Saved(), other = Saved();
  node().Terminate();
  ASSERT_TRUE(Removed(removed));
  Restart(Metas());
  node().Start();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
  EXPECT_EQ(Get(other), StopReason::kNone);
}

TEST_F(Remove, BindsAnSsdThatIsRolledBackInAPowerCut) {
  Boot(kForgetful);
  const Item removed = SavedOnSsd();
  node().disks()[0].TakeImage();
  ASSERT_TRUE(Removed(removed));
  node().Kill();
  node().disks()[0].RollBack(/*bytes_too=*/true);
  Restart(Metas());
  node().Start();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
}

TEST_F(Remove, BindsAnSsdThatIsRolledBackAfterItsBarIsForgotten) {
  Boot(kForgetful);
  const Item removed = SavedOnSsd();
  node().disks()[0].TakeImage();
  ASSERT_TRUE(Removed(removed));
  RemoveOthers(10);
  Rebuild();
  node().Kill();
  node().disks()[0].RollBack(/*bytes_too=*/true);
  node().Start();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
  EXPECT_TRUE(Reached("replica_behind_horizon"));
}

TEST_F(Remove, BindsAnUndatedDriveAndLeavesItWhatTheIndexLists) {
  Boot(kForgetful);
  const Item other = SavedOnSsd();
  const Item removed = RemovedLongAgoAndOnAnUndatedDrive(/*keeps_memory=*/false);
  StartNode();
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
  EXPECT_EQ(Get(other), StopReason::kNone);
  EXPECT_TRUE(node().disks()[0].HasHorizons());
}

TEST_F(Remove, BindsAnUndatedDriveOfANodeThatWasGivenUpWhoeverLeads) {
  Boot(kForgetful);
  const Item removed = RemovedLongAgoAndOnAnUndatedDrive(/*keeps_memory=*/false);
  for (Process* server : Metas()) {
    Restart({server});
    RunFor(2 * kTiming.grace);
  }
  StartNode();
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
}

TEST_F(Remove, BindsAnUndatedDriveThatIsPutBackInAPowerCut) {
  Boot(kForgetful);
  const Item removed = RemovedLongAgoAndOnAnUndatedDrive(/*keeps_memory=*/false);
  Restart(Metas());
  StartNode();
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
}

TEST_F(Remove, BindsAnUndatedDriveBesideADatedMemoryWhateverHasRunMeanwhile) {
  Boot(kForgetful);
  const Item removed = RemovedLongAgoAndOnAnUndatedDrive(/*keeps_memory=*/true);
  RebuildAfterTheLastRelease();
  StartNode();
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
}

TEST_F(Remove, UndatedDriveIsDatedOnlyOnceWhatWasRefusedHasGone) {
  Boot(kForgetful);
  const Item removed = RemovedLongAgoAndOnAnUndatedDrive(/*keeps_memory=*/false);
  Hold([](const Packet& packet) { return !packet.message->verdicts().empty(); });
  StartNode();
  node().Terminate();
  Restart(Metas());
  StopHolding();
  StartNode();
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
}

TEST_F(Remove, UndatedDriveIsNotDatedPastOneThatItHasYetToObey) {
  Boot(kForgetful);
  const Item removed = SavedOnSsd();
  node().Kill();
  node().disks()[0].EraseHorizons();
  ASSERT_TRUE(Removed(removed));
  Rebuild();
  Hold([](const Packet& packet) { return !packet.message->verdicts().empty(); });
  StartNode();
  ASSERT_TRUE(node().disks()[0].HasHorizons());
  node().Kill();
  StopHolding();
  Rebuild();
  RemoveOthers(8);  // The first Remove is forgotten, and no other.
  StartNode();
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
}

// Each in turn is as if it had been full while the other was dated.
TEST_F(Remove, UndatedDriveBesideADatedOneLosesNothingInAnUpgrade) {
  Settings settings = kForgetful;
  settings.drives = 2;
  Boot(settings);
  const Item item = SavedOnSsd();
  RemoveOthers(10);
  for (const size_t drive : {0U, 1U}) {
    node().Kill();
    node().disks()[drive].EraseHorizons();
    RebuildAfterTheLastRelease();
    StartNode();
    EXPECT_EQ(Get(item), StopReason::kNone);
  }
}

TEST_F(Remove, ThoseThatAreForgottenCostAnUpgradeOfTheWholePoolNothing) {
  Boot(kForgetful);
  const Item item = SavedOnSsd();
  RemoveOthers(10);
  node().Kill();
  node().disks()[0].EraseHorizons();
  RebuildAfterTheLastRelease();
  RunFor(2 * kTiming.grace);  // The node is late.
  StartNode();
  EXPECT_EQ(Get(item), StopReason::kNone);
  EXPECT_TRUE(node().disks()[0].HasHorizons());
}

TEST_F(Remove, NodeThatWasGivenUpBlocksNoneAndStaysBoundByAll) {
  Boot(kForgetful);
  const Item on_ssd = SavedOnSsd(), in_memory = Saved();
  node().Pause();
  RunFor(20 * kTiming.grace);
  ASSERT_TRUE(Removed(on_ssd) && Removed(in_memory));
  RemoveOthers(50);
  EXPECT_LT(world().etcd.archive().size(), 15);
  Rebuild();
  node().Resume();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Lookup(on_ssd), StopReason::kMiss);
  EXPECT_EQ(Lookup(in_memory), StopReason::kMiss);
}

TEST_F(Remove, ThoseThatAreForgottenCostAPresentNodeNothingWhenAllRestart) {
  Boot(kForgetful);
  const Item on_ssd = SavedOnSsd(), in_memory = Saved();
  RemoveOthers(20);
  node().Terminate();
  RunFor(1s);
  Rebuild();
  node().Start();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(in_memory), StopReason::kNone);
  node().Kill();
  node().Start();
  RunFor(1s);
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(on_ssd), StopReason::kNone);
  EXPECT_FALSE(Reached("replica_behind_horizon"));
}

TEST_F(Remove, NodeThatIsRestartingIsNeverLeftBehind) {
  Boot(kForgetful);
  const Item removed = Saved(), other = Saved();
  node().Terminate(/*back_within=*/2min);
  ASSERT_TRUE(Removed(removed));
  RemoveOthers(11);
  EXPECT_FALSE(Removed(world().NewItem()));
  node().Start();
  ASSERT_TRUE(AwaitReady());
  RemoveOthers(20);
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
  EXPECT_EQ(Get(other), StopReason::kNone);
}

TEST_F(Remove, WithoutEtcdOnlyOneThatEveryNodeAnswersIsConfirmed) {
  Boot({});
  const Item first = Saved(), second = Saved();
  CutOffEtcd();
  EXPECT_TRUE(Removed(first));
  node().Pause();
  EXPECT_FALSE(Removed(second));
  world().etcd.MendAll();
  EXPECT_TRUE(Removed(second));
}

TEST_F(Remove, OneThatEtcdMissedIsArchivedByTheNextLeader) {
  Boot(kForgetful);
  const Item removed = SavedOnSsd();
  node().disks()[0].TakeImage();
  world().etcd.Cut(leader());
  ASSERT_TRUE(Removed(removed));
  leader().Kill();
  RunFor(2s);
  world().etcd.MendAll();
  node().Kill();
  node().disks()[0].RollBack(/*bytes_too=*/true);
  Restart(Metas());
  node().Start();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
}

TEST_F(Remove, WaitsForASilentNodeOnlyUntilItIsAbsent) {
  Boot({});
  const Item item = Saved();
  HoldersOf(item).front()->Pause();
  BeginRemove(item);
  RunFor(kTiming.node_absent / 2);
  EXPECT_FALSE(confirmed_.has_value());
  EXPECT_EQ(Lookup(item), StopReason::kMiss);
  RunFor(kTiming.node_absent);
  EXPECT_EQ(confirmed_, true);
}

TEST_F(Remove, OneThatADriveHangsOnIsNotConfirmedAndHoldsUpNoOther) {
  Boot(kForgetful);
  const Item stuck = SavedOnSsd();
  RunFor(1s);
  node().disks()[0].Sicken(1, /*hangs=*/true);
  const auto confirmed = std::make_shared<bool>(false);
  client(0).Remove(stuck.key.key, 20s, [confirmed](bool done) { *confirmed = done; });
  RunFor(10ms);
  EXPECT_TRUE(Removed(world().NewItem(), 5s));
  EXPECT_TRUE(Removed(world().NewItem(), 200ms));
  RunFor(20s);
  EXPECT_FALSE(*confirmed);
}

TEST_F(Remove, RepeatAtTheNextLeaderSparesALaterPut) {
  Boot({});
  const Item item = RemovedUnheardAndSavedAgain();
  leader().Kill();
  StopHolding();
  EXPECT_TRUE(AwaitConfirmation());
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Remove, RepeatAfterARebuildSparesALaterPut) {
  Boot({});
  const Item item = RemovedUnheardAndSavedAgain();
  Restart(Metas());
  StopHolding();
  EXPECT_TRUE(AwaitConfirmation());
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Remove, EchoesOfAllItsMessagesSpareALaterPut) {
  Boot({});
  const Item item = Saved();
  Hold([&](const Packet& packet) {
    if (!packet.message->removes().empty() || !packet.message->withdrawals().empty()) held_.push_back(packet);
    return false;
  });
  BeginRemove(item);
  ASSERT_TRUE(AwaitConfirmation());
  ASSERT_EQ(Put(item), PutResult::kStored);
  RunFor(10s);
  Release();
  RunFor(1s);
  Restart(Metas());
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(item), StopReason::kNone);
}

}  // namespace
}  // namespace kvtarn::sim
