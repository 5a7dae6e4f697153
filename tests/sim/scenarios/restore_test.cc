// etcd is restored from a backup. These are the orders of events that the random runs (sim/restores.h) seldom
// make.
#include "meta/control/recovery.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Restore : public Scenario {
 protected:
  void BootForHolds(const Settings& settings) {
    Boot(settings);
    // These know nothing of holds. Each test says what must miss and what must not.
    world().scheduler.excuses = [](std::string_view check) {
      return check == "saved" || check == "revived" || check == "winners";
    };
  }
  const meta::PoolRecord& record() { return world().etcd.record(); }
  bool Cleared(const Item& item) { return world().ConfirmsClear(client(), item.key.key.name_space); }
  // Takes the eras' numbers and the epoch beyond any that a restored pool soon reaches.
  void RunAhead() {
    for (int i = 0; i < 12; ++i) {
      Restart({&leader()});
      RunFor(2s);
    }
  }
  void PutBack(const EtcdCluster::Backup& backup, bool recover) {
    for (MetaHost& server : world().metas) server.Kill();
    world().etcd.Restore(backup);
    if (recover) world().etcd.Overwrite(meta::Recovered(backup.record, world().scheduler.random().Next()));
    Restart(Metas());
  }
  // A Remove is lost, of a key whose one holder was stopped before the backup. Every server dies with etcd.
  Item LoseARemoveOfAnAbsentKey(size_t nodes, bool snapshot) {
    BootForHolds({.nodes = static_cast<uint32_t>(nodes), .replicas = 1, .ssd_bytes = 1 << 20});
    const Item item = Saved();
    holder_ = HoldersOf(item).front();
    RunFor(3s);
    static_cast<NodeHost*>(holder_)->Terminate();
    RunFor(1s);
    const EtcdCluster::Backup before = world().etcd.BackUp();
    EXPECT_TRUE(world().ConfirmsRemove(client(), item));
    RunFor(2s);
    for (NodeHost& node : world().nodes) {
      if (node.running()) node.CutPower();
    }
    for (MetaHost& server : world().metas) server.Kill();
    snapshot ? world().etcd.RestoreSnapshot(before) : world().etcd.Restore(before);
    Restart(Metas());
    holder_->Start();
    return item;
  }
  bool IsEverRead(const Item& item, Duration period) {
    return world().Await(period, [&] { return world().Get(client(), item, 100ms) == StopReason::kNone; });
  }
  void RepeatAndRelease(const Item& item) {
    world().Heal();
    ASSERT_TRUE(AwaitReady() && world().ConfirmsRemove(client(), item));
    ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
    RunFor(3s);
    EXPECT_FALSE(record().holding);
    EXPECT_EQ(Get(item), StopReason::kMiss);
  }
  // A node is stopped in a history that is then lost, whose last eras only it has seen. Its link stalls as
  // soon as it is asked for its facts.
  void ReturnSlowlyAfterARelease(bool restored_again) {
    BootForHolds({.metas = 1, .ssd_bytes = 1 << 20});
    RunFor(3s);
    NodeHost& late = world().nodes.back();
    const auto lose_history = [&](bool recover) {
      const EtcdCluster::Backup before = world().etcd.BackUp();
      for (NodeHost& node : world().nodes) {
        if (&node != &late) node.Terminate();
      }
      RunFor(1s);
      RunAhead();
      late.Terminate();
      RunFor(1s);
      PutBack(before, recover);
      for (NodeHost& node : world().nodes) {
        if (&node != &late) node.Start();
      }
      RunFor(2 * kTiming.grace);
    };
    lose_history(/*recover=*/true);
    ASSERT_TRUE(world().ReleaseHold(record().hold()));
    if (restored_again) {
      late.Start();
      RunFor(5s);
      lose_history(/*recover=*/false);
    }
    ASSERT_FALSE(record().holding);
    world().network.filter = [&late, asked = std::make_shared<bool>()](const Packet& packet) {
      *asked |= std::ranges::any_of(packet.message->notebook_answers(), &wire::NotebookAnswer::wanted);
      return &packet.from != &late || !*asked;
    };
    late.Start();
    RunFor(5s);
    StopHolding();
  }
  bool IsNode(const Process& process) {
    return std::ranges::any_of(world().nodes, [&](const Process& node) { return &node == &process; });
  }
  void TellNodesNothingOfTheRecord() {
    world().network.filter = [this](Packet& packet) {
      if (IsNode(packet.to)) packet.message->clear_map();
      packet.message->clear_notebook_answers();
      return true;
    };
  }
  // The leader, a backup and a holder miss a history in which the third server confirms a Remove.
  void LoseARemoveBehindTwoServers(bool asleep) {
    BootForHolds({});
    world().scheduler.excuses = [](std::string_view check) {
      return check == "saved" || check == "revived" || check == "winners" || check == "deposed" ||
             check == "committed";
    };
    const Item item = Saved();
    RunFor(3s);
    const EtcdCluster::Backup before = world().etcd.BackUp();
    MetaHost& third = backup(1);
    const Processes two = MetasBut({&third});
    const Process* holder = HoldersOf(item).front();
    const auto is_cut_off = [two, holder](const Process& process) {
      return &process == holder || std::ranges::count(two, &process) > 0;
    };
    world().network.filter = [=](const Packet& packet) {
      return is_cut_off(packet.from) == is_cut_off(packet.to);
    };
    for (Process* server : two) asleep ? server->Pause() : world().etcd.Cut(*server);
    ASSERT_TRUE(world().ConfirmsRemove(client(), item));
    RunFor(3s);
    third.Kill();
    world().etcd.Restore(before);
    world().Heal();
    // The other nodes' connections are the last to recover.
    world().network.filter = [this, holder](const Packet& packet) {
      return &packet.from == holder || !IsNode(packet.from);
    };
    world().scheduler.After(1s, [this] { StopHolding(); });
    for (int i = 0; i < 40; ++i, RunFor(20ms))
      ASSERT_NE(world().Lookup(client(), item, 200ms), StopReason::kNone);
    ASSERT_TRUE(AwaitReady() && world().ConfirmsRemove(client(), item));
    ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
  }
  void LoseARemoveWhileASwapIsDelayed(const Item& item, bool swap_arrives) {
    LoseWhileASwapIsDelayed([&] { return world().ConfirmsRemove(client(), item); }, 1, swap_arrives);
  }
  // etcd loses a call and its swaps. Another swap, from the same record, is still on its way.
  void LoseWhileASwapIsDelayed(const std::function<bool()>& call, uint64_t swaps, bool swap_arrives) {
    RunFor(3s);
    const EtcdCluster::Backup before = world().etcd.BackUp();
    EtcdCluster::Landing delayed;
    world().etcd.intercept = [&](Process& server, const meta::PoolRecord&, EtcdCluster::Landing landing) {
      world().etcd.Cut(server);
      delayed = std::move(landing);
      return true;
    };
    world().SetQuota(backup(0), 1 << 30);
    ASSERT_TRUE(RunUntil([&] { return delayed != nullptr; }));
    world().etcd.intercept = nullptr;
    ASSERT_TRUE(call());
    RunFor(1s);
    ASSERT_EQ(record().version, before.record.version + swaps);
    PutBack(before, /*recover=*/false);
    if (swap_arrives) delayed();
    world().Heal();
    ASSERT_TRUE(AwaitReady());
  }

  Process* holder_ = nullptr;
};

TEST_F(Restore, AnObjectAloneShowsTheLoss) {
  BootForHolds({});
  RunFor(2s);
  const EtcdCluster::Backup backup = world().etcd.BackUp();
  const Item cleared = Saved();
  TellNodesNothingOfTheRecord();
  ASSERT_TRUE(Cleared(cleared));
  RunFor(5s);
  const Item later = Saved();
  PutBack(backup, /*recover=*/false);
  StopHolding();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(later), StopReason::kMiss);
  ASSERT_TRUE(world().ReleaseHold(record().hold()));
  EXPECT_EQ(Get(later), StopReason::kNone);
}

TEST_F(Restore, ADriveAloneGivesBackAClearThoughAnotherNodeReportsFirst) {
  BootForHolds({.nodes = 2, .replicas = 1, .ssd_bytes = 1 << 20});
  const Item item = Saved();
  auto& holder = static_cast<NodeHost&>(*HoldersOf(item).front());
  NodeHost& witness = world().nodes[&holder == &world().nodes[0] ? 1 : 0];
  RunFor(2s);
  const EtcdCluster::Backup backup = world().etcd.BackUp();
  holder.Terminate();
  ASSERT_TRUE(Cleared(item));
  RunFor(1s);
  witness.CutPower();
  PutBack(backup, /*recover=*/false);
  holder.Start();
  world().scheduler.After(1200ms, [&] { witness.Start(); });
  for (int i = 0; i < 40; ++i, RunFor(50ms)) EXPECT_NE(world().Get(client(), item, 50ms), StopReason::kNone);
  ASSERT_TRUE(AwaitReady());
  ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
  EXPECT_EQ(Get(item), StopReason::kMiss);
}

TEST_F(Restore, AClientThatAloneSawTheLostHistoryStillFindsNewLeaders) {
  BootForHolds({});
  const Item item = Saved();
  RunFor(2s);
  const EtcdCluster::Backup backup = world().etcd.BackUp();
  for (NodeHost& node : world().nodes) node.Terminate();
  RunAhead();
  Lookup(item);  // For which it fetches the map.
  const uint64_t lost = record().version;
  PutBack(backup, /*recover=*/true);
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  ASSERT_TRUE(world().ReleaseHold(record().hold()));
  EXPECT_EQ(Get(item), StopReason::kNone);
  leader().Kill();
  RunFor(3s);
  EXPECT_EQ(Get(item), StopReason::kNone);
  EXPECT_LT(record().version, lost);
}

TEST_F(Restore, ALateReleaseLeavesALaterHold) {
  BootForHolds({});
  const Item item = Saved();
  PutBack(world().etcd.BackUp(), /*recover=*/true);
  const uint64_t first = record().hold();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(item), StopReason::kMiss);
  for (int repeats = 0; repeats < 2; ++repeats) ASSERT_TRUE(world().ReleaseHold(first));
  EXPECT_EQ(Get(item), StopReason::kNone);

  PutBack(world().etcd.BackUp(), /*recover=*/true);
  ASSERT_TRUE(AwaitReady());
  EXPECT_FALSE(world().ReleaseHold(first));
  EXPECT_FALSE(world().ReleaseHold(record().hold() + 1));  // As from a lost history.
  EXPECT_EQ(Get(item), StopReason::kMiss);
  ASSERT_TRUE(world().ReleaseHold(record().hold()));
}

TEST_F(Restore, AnOlderLossIsHeldThoughALaterOneWasReleased) {
  BootForHolds({.nodes = 2, .replicas = 1, .ssd_bytes = 1 << 20});
  const Item item = Saved();
  auto& holder = static_cast<NodeHost&>(*HoldersOf(item).front());
  NodeHost& witness = world().nodes[&holder == &world().nodes[0] ? 1 : 0];
  RunFor(2s);
  const EtcdCluster::Backup backup = world().etcd.BackUp();
  holder.Terminate();
  ASSERT_TRUE(world().ConfirmsRemove(client(), item));
  RunFor(1s);
  witness.CutPower();
  PutBack(backup, /*recover=*/false);
  holder.Start();
  ASSERT_TRUE(AwaitReady());
  ASSERT_FALSE(record().holding);

  PutBack(world().etcd.BackUp(), /*recover=*/true);
  const uint64_t later_hold = record().hold();
  ASSERT_TRUE(AwaitReady() && world().ReleaseHold(later_hold));
  witness.Start();
  RunFor(3s);
  EXPECT_EQ(Get(item), StopReason::kMiss);
  EXPECT_FALSE(world().ReleaseHold(later_hold));
  ASSERT_TRUE(world().ConfirmsRemove(client(), item));
  ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
  RunFor(3s);
  EXPECT_FALSE(record().holding);
}

TEST_F(Restore, TwoServersThatSleptThroughTheLossHearTheNodesFirst) {
  LoseARemoveBehindTwoServers(/*asleep=*/true);
}

TEST_F(Restore, TwoServersThatWereCutOffThroughTheLossHearTheNodesFirst) {
  LoseARemoveBehindTwoServers(/*asleep=*/false);
}

// Notebooks would show a version that it issued again, but an object alone has no stamp.
TEST_F(Restore, AServerThatWasPausedBeginsAnEraWithItsFirstSwap) {
  BootForHolds({.metas = 1});
  RunFor(3s);
  auto& server = world().metas[0];
  // Half of the time its timers fire before it reads the request, and it would then glance at etcd anyway.
  for (uint64_t round = 1; round <= 16; ++round) {
    const uint64_t era = meta::Eras::BaseOf(record().version);
    server.Pause();
    world().SetQuota(server, round << 30);
    RunFor(3s);
    std::optional<uint64_t> proposed;
    world().etcd.intercept = [&](Process&, const meta::PoolRecord& desired, const EtcdCluster::Landing&) {
      proposed = proposed.value_or(desired.version);
      return false;
    };
    server.Resume();
    RunFor(1s);
    world().etcd.intercept = nullptr;
    EXPECT_GT(meta::Eras::BaseOf(proposed.value_or(0)), era);
  }
}

TEST_F(Restore, ACutOffServersRemoveCountsAfterTheRelease) {
  BootForHolds({});
  for (MetaHost& server : world().metas) server.may_fail = true;
  const Item item = Saved();
  RunFor(3s);
  const EtcdCluster::Backup before = world().etcd.BackUp();
  for (Process* holder : HoldersOf(item)) static_cast<NodeHost*>(holder)->Terminate();
  RunFor(1s);
  ASSERT_TRUE(world().ConfirmsRemove(client(), item));
  RunFor(1s);
  MetaHost& late = leader();
  late.Pause();
  world().etcd.Restore(before);
  RunFor(5s);
  for (MetaHost& server : world().metas) server.Start();
  RunFor(2 * kTiming.grace);
  EXPECT_EQ(world().TakeSurvey().unfenced, std::vector{late.name()});
  ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
  RunFor(1s);
  late.Resume();
  RunFor(5s);
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(item), StopReason::kMiss);
}

TEST_F(Restore, ASnapshotShowsItsOwnRestore) {
  const Item item = LoseARemoveOfAnAbsentKey(/*nodes=*/1, /*snapshot=*/true);
  EXPECT_FALSE(IsEverRead(item, 2 * kTiming.grace));
  RepeatAndRelease(item);
  Restart(Metas());
  ASSERT_TRUE(AwaitReady());
  EXPECT_FALSE(record().holding);
}

TEST_F(Restore, ARebuildWaitsForHalfOfTheNotebooks) {
  const Item item = LoseARemoveOfAnAbsentKey(/*nodes=*/4, /*snapshot=*/false);
  EXPECT_FALSE(IsEverRead(item, 10 * kTiming.grace));
  RepeatAndRelease(item);
}

TEST_F(Restore, APowerCutThatMostNodesDoNotSurviveNeedsNoOperator) {
  BootForHolds({.nodes = 4, .replicas = 1, .ssd_bytes = 1 << 20});
  const Item item = Saved();
  auto& holder = static_cast<NodeHost&>(*HoldersOf(item).front());
  RunFor(3s);
  holder.Terminate();
  RunFor(1s);
  for (NodeHost& node : world().nodes) {
    if (node.running()) node.CutPower();
  }
  PutBack(world().etcd.BackUp(), /*recover=*/false);
  holder.Start();
  RunFor(kTiming.grace + 3s);
  const Item newer = NewItem();
  EXPECT_EQ(Put(newer), PutResult::kStored);
  EXPECT_EQ(Get(newer), StopReason::kNone);
  EXPECT_EQ(Get(item), StopReason::kUnavailable);
  EXPECT_EQ(Put(item), PutResult::kRefused);
  world().nodes[&holder == &world().nodes.front() ? 1 : 0].Start();
  EXPECT_TRUE(IsEverRead(item, 3s));
  EXPECT_FALSE(record().holding);
}

TEST_F(Restore, ANodeThatTheBackupLacksIsNoWitness) {
  BootForHolds({.nodes = 4, .racks = 0, .replicas = 1, .ssd_bytes = 1 << 20});
  const Item item = Saved();
  auto& holder = static_cast<NodeHost&>(*HoldersOf(item).front());
  NodeHost& newcomer = world().nodes[&holder == &world().nodes.front() ? 1 : 0];
  newcomer.Terminate();
  RunFor(3s);
  newcomer.Order(wire::NodeOrder::RETIRE, leader().name());
  RunFor(3s);
  holder.Terminate();
  RunFor(1s);
  const EtcdCluster::Backup before = world().etcd.BackUp();
  EXPECT_TRUE(world().ConfirmsRemove(client(), item));
  RunFor(2s);
  for (NodeHost& node : world().nodes) {
    if (node.running()) node.CutPower();
  }
  PutBack(before, /*recover=*/false);
  holder.Start();
  newcomer.Start();
  EXPECT_FALSE(IsEverRead(item, 2 * kTiming.grace));
  Restart(Metas());
  EXPECT_FALSE(IsEverRead(item, 2 * kTiming.grace));
  RepeatAndRelease(item);
}

TEST_F(Restore, NodesThatWereDrainedAreNotAwaited) {
  Boot({.nodes = 5, .racks = 0});
  const Item item = Saved();
  for (size_t i = 0; i < 3; ++i) world().nodes[i].SetDraining(true);
  RunFor(10s);
  for (size_t i = 0; i < 3; ++i) world().nodes[i].Kill();
  Restart(Metas());
  EXPECT_TRUE(IsEverRead(item, kTiming.grace + 5s));
  for (size_t i = 0; i < 3; ++i) world().nodes[i].SetDraining(false);
}

TEST_F(Restore, NorIsOneRackForLongThoughItHasMostNodes) {
  Boot({.nodes = 3, .racks = 2});
  const Item item = Saved();
  RunFor(3s);
  world().nodes[0].Kill();
  world().nodes[2].Kill();
  Restart(Metas());
  EXPECT_FALSE(IsEverRead(item, kTiming.grace - 2s));
  EXPECT_TRUE(IsEverRead(item, 7s));
}

TEST_F(Restore, WitnessesThatReportWhileEtcdIsDownEndTheWait) {
  Boot({.nodes = 4, .racks = 0});
  const Item item = Saved();
  RunFor(3s);
  const Process* const holder = HoldersOf(item).front();
  for (NodeHost& node : world().nodes) {
    if (&node != holder) node.Pause();
  }
  Restart(Metas());
  RunFor(kTiming.grace + 3s);
  EXPECT_EQ(Get(item), StopReason::kUnavailable);
  EXPECT_EQ(leader().Status().counters().at("awaits_witnesses"), 1);
  for (MetaHost& server : world().metas) world().etcd.Cut(server);
  for (NodeHost& node : world().nodes) {
    if (&node != holder) node.Resume();
  }
  EXPECT_TRUE(IsEverRead(item, 5s));
}

// The lost history drops a backup, which takes the shard from a set that no longer counts on it.
TEST_F(Restore, NoRemoveOrClearIsConfirmedWhileServersOfTheLostHistoryMayAnswer) {
  BootForHolds({});
  world().scheduler.excuses = [](std::string_view check) {
    return check == "saved" || check == "revived" || check == "winners" || check == "deposed" ||
           check == "committed";
  };
  for (MetaHost& server : world().metas) server.may_fail = true;
  const Item item = Saved();
  RunFor(3s);
  const EtcdCluster::Backup before = world().etcd.BackUp();
  MetaHost& third = backup(1);
  const Processes two = MetasBut({&third});
  third.Pause();
  world().network.filter = [&third](const Packet& packet) { return &packet.to != &third; };
  RunFor(3s);
  for (Process* server : two) server->Pause();
  world().etcd.RestoreSnapshot(before);
  StopHolding();
  third.Resume();
  ASSERT_TRUE(RunUntil([&] { return record().holding && &leader() == &third; }));
  ASSERT_TRUE(world().ReleaseHold(record().hold()));
  EXPECT_EQ(Put(NewItem()), PutResult::kStored);
  for (Process* server : two) {
    EXPECT_FALSE(world().ConfirmsRemove(client(), item, 10s));
    EXPECT_FALSE(world().ConfirmsClear(client(), item.key.key.name_space, 10s));
    world().SetMaxAge(third, 1h);
    RunFor(6s);
    EXPECT_FALSE(world().history.ages().confirmed());
    server->Kill();
    server == two.front() ? server->Start()
                          : world().Retire(static_cast<MetaHost&>(*server), third, /*dead=*/true);
  }
  EXPECT_TRUE(world().ConfirmsRemove(client(), item) && Cleared(item));
  world().SetMaxAge(third, 1h);
  EXPECT_TRUE(RunUntil([&] { return world().history.ages().confirmed(); }));
}

TEST_F(Restore, ALostRaiseThatIsRepeatedBeforeTheNodesReturnFreesNothing) {
  BootForHolds({.replicas = 1, .ssd_bytes = 1 << 20});
  world().SetMaxAge(leader(), 10s);
  RunFor(1s);
  const EtcdCluster::Backup before = world().etcd.BackUp();
  world().SetMaxAge(leader(), 1h);
  RunFor(3s);
  const Item item = world().NewItem(kLimitedNamespace);
  ASSERT_EQ(Put(item), PutResult::kStored);
  RunFor(3s);
  for (NodeHost& node : world().nodes) node.Terminate();
  RunFor(3s);
  PutBack(before, /*recover=*/true);
  RunFor(15s);
  world().SetMaxAge(leader(), 1h);
  RunFor(6s);
  world().Heal();
  ASSERT_TRUE(AwaitReady() && world().ReleaseHold(record().hold()));
  RunFor(15s);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Restore, NorDoesTheRestoredAgeWhileTheOnlyWitnessOfItsRaiseIsLate) {
  BootForHolds({.replicas = 1, .ssd_bytes = 1 << 20});
  world().SetMaxAge(leader(), 10s);
  RunFor(1s);
  const Item item = world().NewItem(kLimitedNamespace);
  ASSERT_EQ(Put(item), PutResult::kStored);
  const Process* holder = HoldersOf(item).front();
  NodeHost& witness = &world().nodes[0] == holder ? world().nodes[1] : world().nodes[0];
  for (NodeHost& node : world().nodes) {
    if (&node != &witness) node.Terminate(60s);
  }
  RunFor(2s);
  const EtcdCluster::Backup before = world().etcd.BackUp();
  world().SetMaxAge(leader(), 1h);
  RunFor(3s);
  witness.Terminate(60s);
  RunFor(2s);
  PutBack(before, /*recover=*/true);
  for (NodeHost& node : world().nodes) {
    if (&node != &witness) node.Start();
  }
  RunFor(15s);
  world().SetMaxAge(leader(), 1h);
  RunFor(6s);
  world().Heal();
  ASSERT_TRUE(AwaitReady() && world().ReleaseHold(record().hold()));
  RunFor(15s);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Restore, ASlowWitnessOfAReleasedLossCausesNoSecondHold) {
  ReturnSlowlyAfterARelease(/*restored_again=*/false);
  EXPECT_FALSE(record().holding);
  RunFor(5s);
  EXPECT_FALSE(record().holding);
}

TEST_F(Restore, ASlowWitnessOfALaterLossDoes) {
  ReturnSlowlyAfterARelease(/*restored_again=*/true);
  ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
}

TEST_F(Restore, AnEraThatAnEarlierReleaseForgotCausesNoHold) {
  BootForHolds({.metas = 1});
  meta::simulated_memory_bounds = {.eras = 4, .eras_per_volume = 2};
  RunFor(3s);
  const uint64_t last_seen = record().version;
  world().nodes.front().Pause();
  RunAhead();
  ASSERT_TRUE(record().eras.IsForgotten(last_seen));
  ASSERT_GT(absl::erase_if(world().etcd.archive(),
                           [](const auto& entry) { return entry.first.find("/eras/") != std::string::npos; }),
            0);
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  RunFor(3s);
  EXPECT_FALSE(record().holding);
}

TEST_F(Restore, ANotebookFromAForgottenEraIsHeldOnce) {
  BootForHolds({.metas = 1});
  meta::simulated_memory_bounds = {.eras = 4, .eras_per_volume = 2};
  const Item item = Saved();
  RunFor(3s);
  const EtcdCluster::Backup before = world().etcd.BackUp();
  for (Process* holder : HoldersOf(item)) static_cast<NodeHost*>(holder)->Terminate();
  RunFor(1s);
  ASSERT_TRUE(world().ConfirmsRemove(client(), item));
  RunFor(2s);
  for (NodeHost& node : world().nodes) {
    if (node.running()) node.Terminate();
  }
  RunFor(1s);
  PutBack(before, /*recover=*/false);
  RunFor(2s);
  RunAhead();
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(item), StopReason::kMiss);
  ASSERT_TRUE(world().ConfirmsRemove(client(), item));
  ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
  RunFor(3s);
  EXPECT_FALSE(record().holding);
}

TEST_F(Restore, ANodeThatWasOnlyAwayForLongCausesNoHold) {
  BootForHolds({.metas = 1});
  meta::simulated_memory_bounds = {.eras = 4, .eras_per_volume = 2};
  const Item item = Saved();
  RunFor(3s);
  const uint64_t last_seen = record().version;
  world().nodes.front().Pause();
  RunAhead();
  ASSERT_TRUE(record().eras.IsForgotten(last_seen));
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  RunFor(3s);
  EXPECT_FALSE(record().holding);
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Restore, AWitnessThatIsSlowToSendItsFactsStillBeginsAHold) {
  BootForHolds({.metas = 1});
  const Item item = Saved();
  RunFor(3s);
  const EtcdCluster::Backup before = world().etcd.BackUp();
  const Processes holders = HoldersOf(item);
  for (Process* holder : holders) static_cast<NodeHost*>(holder)->Terminate();
  RunFor(1s);
  ASSERT_TRUE(Cleared(item));
  RunFor(2s);
  // Each witness is heard until it is asked for its facts.
  world().network.filter = [asked = std::make_shared<std::set<const Process*>>()](const Packet& packet) {
    if (std::ranges::any_of(packet.message->notebook_answers(), &wire::NotebookAnswer::wanted))
      asked->insert(&packet.to);
    return !asked->contains(&packet.from);
  };
  PutBack(before, /*recover=*/false);
  for (Process* holder : holders) holder->Start();
  RunFor(5s);
  EXPECT_TRUE(record().holding);
  EXPECT_NE(Get(item), StopReason::kNone);
}

TEST_F(Restore, TheLossOfOneVersionIsHeld) {
  BootForHolds({});
  LoseARemoveWhileASwapIsDelayed(Saved(), /*swap_arrives=*/false);
  ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
}

TEST_F(Restore, ASwapThatOutlivesTheRestoreHidesNoLoss) {
  BootForHolds({});
  const Item item = Saved();
  LoseARemoveWhileASwapIsDelayed(item, /*swap_arrives=*/true);
  EXPECT_EQ(Get(item), StopReason::kMiss);
  ASSERT_TRUE(world().ConfirmsRemove(client(), item));
  ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
  RunFor(3s);
  EXPECT_FALSE(record().holding);
}

TEST_F(Restore, AClearWhoseNumberALateSwapHasTakenIsGivenBack) {
  BootForHolds({});
  const Item item = Saved();
  LoseWhileASwapIsDelayed([&] { return Cleared(item); }, 2, /*swap_arrives=*/true);
  ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
  RunFor(3s);
  EXPECT_FALSE(record().holding);
  EXPECT_EQ(Get(item), StopReason::kMiss);
  EXPECT_EQ(Get(Saved()), StopReason::kNone);
}

TEST_F(Restore, AClearAfterTheRecoveryTakesWhatAbsentNodesHoldAndNothingElse) {
  BootForHolds({});
  const Item kept = world().NewItem(NamespaceId{2}), cleared = world().NewItem(NamespaceId{1});
  ASSERT_TRUE(Cleared(kept));  // This one is in the backup, and earlier than the object.
  const EtcdCluster::Backup before = world().etcd.BackUp();
  RunAhead();
  for (const Item& item : {kept, cleared}) ASSERT_TRUE(Cleared(item) && Put(item) == PutResult::kStored);
  RunFor(1s);
  world().network.filter = [this](Packet& packet) { return !IsNode(packet.to) && !IsNode(packet.from); };
  PutBack(before, /*recover=*/true);
  RunFor(2 * kTiming.grace);
  ASSERT_TRUE(Cleared(cleared));
  StopHolding();
  RunFor(10s);

  const auto recover_again = [&] {
    PutBack(world().etcd.BackUp(), /*recover=*/true);
    RunFor(2 * kTiming.grace);
    ASSERT_TRUE(record().holding && world().ReleaseHold(record().hold()));
  };
  recover_again();
  EXPECT_EQ(Get(cleared), StopReason::kMiss);
  EXPECT_EQ(Get(kept), StopReason::kNone);
  ASSERT_EQ(Put(cleared), PutResult::kStored);
  recover_again();
  EXPECT_EQ(Get(cleared), StopReason::kNone);
}

}  // namespace
}  // namespace kvtarn::sim
