// A Remove is final, whatever copies the index has lost track of, and it acts once.
#include "meta/leader/removal/bar_pack.pb.h"
#include "node/ssd/disk.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

constexpr Settings kOneNodeWithSsd{
    .nodes = 1, .replicas = 1, .memory_bytes = 3000, .ssd_bytes = 4 * node::kSectorBytes};

constexpr Settings kSmallPacks{.nodes = 1,
                               .replicas = 1,
                               .memory_bytes = 3000,
                               .ssd_bytes = 16 * node::kSectorBytes,
                               .bars_per_pack = 4};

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
  void CutOffEtcd() {
    for (const Process* server : Metas()) world().etcd.Cut(*server);
  }
  void StartNode() {
    node().Start();
    RunFor(1s);
    ASSERT_TRUE(AwaitReady());
  }
  NodeHost& node() { return world().nodes[0]; }

  std::optional<bool> confirmed_;
};

// A server sheds a frame by its first item, so Removes and Publishes can go with the lookups before them.
TEST_F(Remove, OneThatIsShedIsNotConfirmedUntilItsRepeatHasActedAndNorIsAPublish) {
  Boot({});
  const Item removed = Saved(), put = NewItem();
  world().network.filter = [](Packet& packet) {
    packet.message->clear_removes();
    packet.message->clear_publishes();
    return true;
  };
  BeginRemove(removed);
  const auto& result = BeginPut(put, 20s);
  RunFor(3s);
  EXPECT_FALSE(confirmed_);
  EXPECT_FALSE(result);
  StopHolding();
  ASSERT_TRUE(AwaitConfirmation());
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  EXPECT_EQ(*result, PutResult::kStored);
  EXPECT_EQ(Get(put), StopReason::kNone);
}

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
  Boot(kSmallPacks);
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

TEST_F(Remove, BindsAnSsdThatIsRolledBackAfterItsPackWasMergedAndRewritten) {
  Boot(kSmallPacks);
  const Item removed = SavedOnSsd(), busy = NewItem();
  node().disks()[0].TakeImage();
  ASSERT_TRUE(Removed(removed));
  RemoveOthers(10);
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(Removed(busy));
  EXPECT_TRUE(Reached("packs_merged") && Reached("bars_rewritten"));
  EXPECT_LT(world().etcd.archive().size(), 15);
  node().Kill();
  node().disks()[0].RollBack(/*bytes_too=*/true);
  Rebuild();
  StartNode();
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
}

TEST_F(Remove, NodeThatWasGivenUpBlocksNoneStaysBoundByAllAndLosesNothingElse) {
  Boot(kSmallPacks);
  const Item other = SavedOnSsd(), on_ssd = SavedOnSsd(), in_memory = Saved();
  node().Pause();
  RunFor(20 * kTiming.grace);
  ASSERT_TRUE(Removed(on_ssd) && Removed(in_memory));
  RemoveOthers(50);
  Rebuild();
  node().Resume();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Lookup(on_ssd), StopReason::kMiss);
  EXPECT_EQ(Lookup(in_memory), StopReason::kMiss);
  EXPECT_EQ(Get(other), StopReason::kNone);
}

TEST_F(Remove, NoneIsConfirmedWithoutEtcd) {
  Boot({});
  const Item item = Saved();
  CutOffEtcd();
  EXPECT_FALSE(Removed(item));
  world().etcd.MendAll();
  EXPECT_TRUE(Removed(item));
}

TEST_F(Remove, OneThatItsLeaderCouldNotSaveIsSavedByTheNext) {
  Boot(kSmallPacks);
  const Item removed = SavedOnSsd();
  node().Kill();
  world().etcd.Cut(leader());
  BeginRemove(removed);
  RunFor(1s);
  leader().Kill();
  ASSERT_TRUE(AwaitConfirmation());
  world().etcd.MendAll();
  Restart(Metas());
  StartNode();
  EXPECT_EQ(Lookup(removed), StopReason::kMiss);
}

TEST_F(Remove, WaitsForNoSilentNode) {
  Boot({});
  const Item item = Saved();
  HoldersOf(item).front()->Pause();
  EXPECT_TRUE(Removed(item, 200ms));
  EXPECT_EQ(Lookup(item), StopReason::kMiss);
}

TEST_F(Remove, WaitsForNoDriveThatHangsAndBindsIt) {
  Boot(kSmallPacks);
  const Item stuck = SavedOnSsd();
  RunFor(1s);
  node().disks()[0].Sicken(1, /*hangs=*/true);
  EXPECT_TRUE(Removed(stuck, 200ms));
  Restart(world().network.processes());
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Lookup(stuck), StopReason::kMiss);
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
    if (!packet.message->removes().empty()) held_.push_back(packet);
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

// The pool has stopped, and all that it stored is as a version that forgot Removes would have left it.
class ForgottenRemove : public Remove {
 protected:
  // The drive holds both items, and etcd has a horizon in place of the first one's bar.
  void StopWith(const std::optional<node::Horizons>& drives) {
    Boot(kSmallPacks);
    removed_ = SavedOnSsd();
    other_ = SavedOnSsd();
    node().Kill();
    ASSERT_TRUE(Removed(removed_));
    node().disks()[0].SetHorizons(drives);
    stored::BarPack pack;
    pack.mutable_horizon()->set_epoch(Raw(shard().epoch));
    pack.mutable_horizon()->set_id(UINT64_MAX);
    for (Process* server : Metas()) server->Kill();
    for (auto& [key, value] : world().etcd.archive()) {
      if (key.find("/bars/") != std::string::npos) value = pack.SerializeAsString();
    }
  }
  void ExpectWithheldUntilRelease() {
    for (int starts = 0; starts < 2; ++starts) {
      node().Kill();
      Restart(Metas());
      StartNode();
      EXPECT_EQ(Lookup(removed_), StopReason::kMiss);
      EXPECT_EQ(Lookup(other_), StopReason::kMiss);
    }
    ASSERT_TRUE(Removed(removed_));
    node().node().ReleaseWithheld();
    RunFor(1s);
    EXPECT_EQ(Get(other_), StopReason::kNone);
    node().Kill();
    Restart(Metas());
    StartNode();
    EXPECT_EQ(Lookup(removed_), StopReason::kMiss);
    EXPECT_EQ(Get(other_), StopReason::kNone);
  }

  Item removed_;
  Item other_;
};

TEST_F(ForgottenRemove, DriveShortOfTheHorizonIsWithheld) {
  StopWith(node::Horizons());
  ExpectWithheldUntilRelease();
}

TEST_F(ForgottenRemove, DriveWithoutHorizonsIsWithheld) {
  StopWith(std::nullopt);
  ExpectWithheldUntilRelease();
}

}  // namespace
}  // namespace kvtarn::sim
