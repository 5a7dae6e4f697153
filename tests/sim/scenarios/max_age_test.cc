// Nothing is read beyond its namespace's greatest age, and nothing goes for that reason any sooner.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class MaxAge : public Scenario {
 protected:
  static constexpr Duration kAge = 40s;

  bool Confirmed() { return world().history.ages().confirmed(); }

  void StoreUnderIt() {
    world().SetMaxAge(leader(), kAge);
    ASSERT_TRUE(RunUntil([&] { return Confirmed(); }));
    item_ = world().NewItem(kLimitedNamespace);
    ASSERT_EQ(Put(item_), PutResult::kStored);
    stored_at_ = world().scheduler.now();
  }

  NodeHost& holder() { return static_cast<NodeHost&>(*HoldersOf(item_).front()); }

  void RunToAge(Duration age) { RunFor(stored_at_ + age - world().scheduler.now()); }

  void ExpectItToExpireOnTime() {
    RunToAge(kAge - 1s);
    EXPECT_EQ(Get(item_), StopReason::kNone);
    RunToAge(kAge + 1s);
    EXPECT_EQ(Get(item_), StopReason::kMiss);
  }

  // Of every server and node.
  void SetAllClocksOffBy(Duration error) {
    for (MetaHost& server : world().metas) server.wall_clock_error = error;
    for (NodeHost& node : world().nodes) node.wall_clock_error = error;
  }

  void ShareOneMachine() {
    for (MetaHost& server : world().metas) server.machine = 7;
    for (NodeHost& node : world().nodes) node.machine = 7;
    Restart(Metas());
    for (NodeHost& node : world().nodes) Restart({&node});
    RunFor(15s);
  }

  // It rebuilds the shard, and has heard no peer when it does.
  void RestartOneWhileTheOthersArePaused(Duration error) {
    MetaHost& wrong = leader();
    const Processes others = MetasBut({&wrong});
    wrong.Kill();
    for (Process* server : others) server->Pause();
    wrong.wall_clock_error = error;
    wrong.Start();
    RunFor(10s);
    EXPECT_EQ(Get(item_), StopReason::kNone);
    for (Process* server : others) server->Resume();
  }

  // The server and that node start long before the rest, with that error. Returns a key put meanwhile.
  Item StartFirst(NodeHost& first, Duration error, bool puts) {
    for (NodeHost& node : world().nodes) {
      if (&node != &first) node.Pause();
    }
    MetaHost& server = leader();
    server.Kill();
    RunFor(5s);
    server.wall_clock_error = first.wall_clock_error = error;
    server.Start();
    RunFor(kTiming.grace + 3s);
    const Item newer = world().NewItem(kLimitedNamespace);
    if (puts) {
      EXPECT_EQ(Put(newer), PutResult::kStored);
    }
    RunFor(6s);
    EXPECT_EQ(Get(item_), StopReason::kUnavailable);
    for (NodeHost& node : world().nodes) {
      if (&node != &first) node.Resume();
    }
    RunFor(3s);
    return newer;
  }

  void FreezeServersFor(Duration length) {
    for (MetaHost& server : world().metas) server.Freeze();
    RunFor(length);
    for (MetaHost& server : world().metas) server.Resume();
  }

  Item item_;
  Time stored_at_{};
};

TEST_F(MaxAge, NeitherARepairNorARebuildMakesAnObjectYounger) {
  Boot({.racks = 0});
  const Item elsewhere = Saved();
  StoreUnderIt();
  RunFor(5s);
  Restart({HoldersOf(item_).front()});
  RunFor(5s);
  ASSERT_EQ(world().UnderReplicated(), 0);
  Restart(Metas());
  ExpectItToExpireOnTime();
  EXPECT_EQ(Get(elsewhere), StopReason::kNone);
  EXPECT_EQ(Put(item_), PutResult::kStored);
}

TEST_F(MaxAge, AServerThatStartsWithASlowWallClockTakesThePoolsTime) {
  Boot({});
  StoreUnderIt();
  RunFor(15s);
  for (MetaHost& server : world().metas) {
    server.wall_clock_error = -10s;
    Restart({&server});
    RunFor(3s);
  }
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, OneClockThatJumpsAheadExpiresNothing) {
  Boot({});
  StoreUnderIt();
  leader().wall_clock_error = 24h;
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, NorDoesItWhenItsServerRestartsAndLeadsAlone) {
  Boot({});
  StoreUnderIt();
  MetaHost& wrong = backup(0);
  wrong.wall_clock_error = 24h;
  Restart({&wrong});
  RunFor(5s);
  for (MetaHost& server : world().metas) {
    if (&server != &wrong) server.Kill();
  }
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, NorWhenAllServersRestartTogether) {
  Boot({});
  StoreUnderIt();
  world().metas.front().wall_clock_error = 24h;
  Restart(Metas());
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, NorWhenTheServersShareThatClock) {
  Boot({});
  for (MetaHost& server : world().metas) server.machine = 7;
  Restart(Metas());
  RunFor(15s);
  StoreUnderIt();
  for (MetaHost& server : world().metas) server.wall_clock_error = 24h;
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, NorWhenTwoThatShareItRestartAndMeetFirst) {
  Boot({});
  for (MetaHost& server : world().metas) server.machine = 7;
  Restart(Metas());
  RunFor(15s);
  StoreUnderIt();
  for (MetaHost& server : world().metas) server.wall_clock_error = 24h;
  MetaHost& survivor = leader();
  const std::vector<MetaHost*> others = {&backup(0), &backup(1)};
  for (MetaHost* server : others) server->Kill();
  RunFor(2s);
  survivor.Pause();
  for (MetaHost* server : others) server->Start();
  RunFor(500ms);
  survivor.Resume();
  ExpectItToExpireOnTime();
}

// As after a suspension of the servers' machines, which their monotonic clocks do not count.
TEST_F(MaxAge, TwoServersClocksThatAgreeHoldWhatIsTooOldByThem) {
  Boot({});
  StoreUnderIt();
  backup(0).wall_clock_error = backup(1).wall_clock_error = kAge;
  RunFor(1s);
  EXPECT_EQ(Get(item_), StopReason::kUnavailable);
}

TEST_F(MaxAge, MostClocksThatAgreeAreBelieved) {
  Boot({});
  StoreUnderIt();
  backup(0).wall_clock_error = backup(1).wall_clock_error = kAge;
  world().history.ages().LetClocksRunAhead(kAge);
  world().nodes[0].wall_clock_error = world().nodes[1].wall_clock_error = kAge;
  RunFor(1s);
  EXPECT_EQ(Get(item_), StopReason::kMiss);
}

TEST_F(MaxAge, TheTimeForWhichServersWereSuspendedCountsOnceTheyMeet) {
  Boot({});
  StoreUnderIt();
  for (MetaHost& server : world().metas) server.Freeze();
  RunFor(10s);
  for (MetaHost& server : world().metas) server.Resume();
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, AServerThatRebuildsAloneIsOutvotedIfItsClockIsFast) {
  Boot({});
  StoreUnderIt();
  RestartOneWhileTheOthersArePaused(1h);
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, AndIfItIsSlow) {
  Boot({.metas = 1});
  StoreUnderIt();
  RunFor(20s);
  leader().wall_clock_error = -15s;
  Restart(Metas());
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, ServersThatAllRestartWithFastClocksFreeNothing) {
  Boot({});
  StoreUnderIt();
  for (MetaHost& server : world().metas) server.wall_clock_error = 1h;
  Restart(Metas());
  RunFor(20s);
  SetAllClocksOffBy(0s);
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, ClocksBehindTheFloorHoldOlderObjectsUntilTheyAreSet) {
  Boot({});
  StoreUnderIt();
  SetAllClocksOffBy(-1h);
  Restart(Metas());
  RunFor(20s);
  EXPECT_EQ(Get(item_), StopReason::kUnavailable);
  SetAllClocksOffBy(0s);
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, TheyMayBeSetWhileTheServersAreStopped) {
  Boot({});
  StoreUnderIt();
  SetAllClocksOffBy(-1h);
  Restart(Metas());
  RunFor(15s);
  for (MetaHost& server : world().metas) server.Kill();
  SetAllClocksOffBy(0s);
  Restart(Metas());
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, ASlowClockThatIsLeftAloneStoresNoLead) {
  Boot({});
  StoreUnderIt();
  MetaHost& last = leader();
  last.wall_clock_error = -1h;
  for (NodeHost& node : world().nodes) node.Pause();
  for (Process* server : MetasBut({&last})) server->Kill();
  RunFor(6s);
  last.Kill();
  last.wall_clock_error = 0s;
  Restart(Metas());
  for (NodeHost& node : world().nodes) node.Resume();
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, TheFirstMachineToStartDoesNotSetTheCalendar) {
  Boot({.metas = 1, .nodes = 5, .racks = 0});
  StoreUnderIt();
  auto& first = static_cast<NodeHost&>(*HoldersOf(item_).front());
  for (NodeHost& node : world().nodes) {
    if (&node != &first) node.Pause();
  }
  leader().wall_clock_error = first.wall_clock_error = 1h;
  Restart(Metas());
  RunFor(kTiming.grace + 8s);
  for (NodeHost& node : world().nodes) {
    if (&node != &first) node.Resume();
  }
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, APutThatItDatesMakesNoOtherObjectOlder) {
  Boot({.metas = 1, .nodes = 5, .racks = 0, .replicas = 1});
  StoreUnderIt();
  const Item newer = StartFirst(holder(), 1h, /*puts=*/true);
  ExpectItToExpireOnTime();
  EXPECT_EQ(Get(newer), StopReason::kNone);
}

TEST_F(MaxAge, NorYoungerIfItsClockIsSlow) {
  Boot({.metas = 1, .nodes = 5, .racks = 0, .replicas = 1});
  StoreUnderIt();
  StartFirst(holder(), -4s, /*puts=*/true);
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, NorUnavailableWhileTheClocksDisagreeOnItsDate) {
  Boot({.metas = 3, .nodes = 7, .racks = 0, .replicas = 1});
  StoreUnderIt();
  const NodeHost* first = &holder();
  for (NodeHost& node : world().nodes) {
    if (&node != first) node.Pause();
  }
  for (MetaHost& server : world().metas) server.Kill();
  RunFor(2s);
  for (MetaHost& server : world().metas) {
    server.wall_clock_error = 2s;
    server.Start();
  }
  RunFor(kTiming.grace + 4s);
  EXPECT_EQ(Put(world().NewItem(kLimitedNamespace)), PutResult::kStored);
  for (NodeHost& node : world().nodes) {
    if (&node != first) node.Resume();
  }
  RunToAge(kAge - 3s);
  EXPECT_EQ(Get(item_), StopReason::kNone);
  RunToAge(kAge - 1s);
  EXPECT_EQ(Get(item_), StopReason::kUnavailable);
  RunToAge(kAge + 1s);
  EXPECT_EQ(Get(item_), StopReason::kMiss);
}

TEST_F(MaxAge, WhatTheCalendarSkippedOutlivesItsServer) {
  Boot({.metas = 1, .nodes = 5, .racks = 0, .replicas = 1});
  StoreUnderIt();
  StartFirst(holder(), 4s, /*puts=*/true);
  MetaHost& server = leader();
  server.Kill();
  RunFor(4s);
  server.Start();
  RunToAge(kAge - 1s);
  EXPECT_EQ(Get(item_), StopReason::kNone);
  RunToAge(kAge + 1s);
  EXPECT_NE(Get(item_), StopReason::kNone);  // No key misses until the rebuild has ended.
}

TEST_F(MaxAge, NorDoesAMachineThatIsAloneInItsRack) {
  Boot({.metas = 1, .nodes = 5, .racks = 1, .replicas = 1});
  StoreUnderIt();
  NodeHost& alone = holder();
  world().ledger.Relabel(alone, "alone");
  alone.Terminate(5s);
  RunFor(1s);
  alone.Start();
  RunFor(2s);
  StartFirst(alone, 1h, /*puts=*/false);
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, NorDoesAServerThatIsPausedWhileItListens) {
  Boot({.metas = 1});
  StoreUnderIt();
  MetaHost& server = leader();
  server.wall_clock_error = 1h;
  Restart(Metas());
  RunFor(900ms);
  server.Pause();
  Hold([](const Packet& packet) { return packet.message->has_heartbeat(); });
  RunFor(2s);
  server.Resume();
  RunFor(2s);
  StopHolding();
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, ACalendarThatHasRunAheadDoesNotGoBackWhenAllRestart) {
  Boot({});
  SetAllClocksOffBy(10s);
  RunFor(3s);
  SetAllClocksOffBy(0s);
  RunFor(3s);
  StoreUnderIt();
  const Processes servers = Metas();
  for (Process* server : servers) server->Kill();
  RunFor(15s);
  for (Process* server : servers) server->Start();
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, AServerThatIsThawedShowsNothingOldBeforeItHearsAnotherClock) {
  Boot({.metas = 1});
  StoreUnderIt();
  RunToAge(kAge - 2s);
  Hold([](const Packet& packet) { return packet.message->has_heartbeat(); });
  FreezeServersFor(5s);
  EXPECT_NE(world().Lookup(client(), item_), StopReason::kNone);
  StopHolding();
}

TEST_F(MaxAge, TheOnlyMachineCountsItsSuspension) {
  Boot({});
  for (MetaHost& server : world().metas) server.counts_freezes = true;
  ShareOneMachine();
  StoreUnderIt();
  FreezeServersFor(10s);
  ExpectItToExpireOnTime();
  RunFor(7s);
  EXPECT_EQ(world().BytesHeld(kLimitedNamespace), 0);
}

TEST_F(MaxAge, AJumpOfItsWallClockHoldsWhatMayBeTooOldAndNothingNewer) {
  Boot({});
  ShareOneMachine();
  StoreUnderIt();
  SetAllClocksOffBy(1h);
  RunFor(10s);
  EXPECT_EQ(Get(item_), StopReason::kUnavailable);
  const Item newer = world().NewItem(kLimitedNamespace);
  EXPECT_EQ(Put(newer), PutResult::kStored);
  EXPECT_EQ(Get(newer), StopReason::kNone);
  SetAllClocksOffBy(0s);
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, RaisingItBringsBackNothingThatHadExpired) {
  Boot({.replicas = 1});
  StoreUnderIt();
  RunFor(20s);
  Process& holder = *HoldersOf(item_).front();
  holder.Pause();
  RunFor(15s);
  const Item younger = world().NewItem(kLimitedNamespace);
  ASSERT_EQ(Put(younger), PutResult::kStored);
  RunToAge(kAge + 2s);
  world().SetMaxAge(leader(), 0s);  // It is removed.
  RunFor(1s);
  Restart(Metas());
  holder.Resume();
  RunFor(kAge);
  EXPECT_EQ(Get(item_), StopReason::kMiss);
  EXPECT_TRUE(ReplicasOf(item_).empty());
  EXPECT_EQ(Get(younger), StopReason::kNone);
}

TEST_F(MaxAge, ItCountsFromTheStartOfAPutThatWaitedAlsoAfterARebuild) {
  Boot({.metas = 1});
  StoreUnderIt();
  item_ = world().NewItem(kLimitedNamespace);
  stored_at_ = world().scheduler.now();
  MetaHost& server = leader();
  server.Pause();
  const std::optional<PutResult>& result = BeginPut(item_, 10s);
  RunFor(4s);
  server.Resume();
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  ASSERT_EQ(result, PutResult::kStored);
  Restart(Metas());
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, WallClocksThatGoBackChangeNothing) {
  Boot({});
  StoreUnderIt();
  for (MetaHost& server : world().metas) server.wall_clock_error = -1h;
  ExpectItToExpireOnTime();
}

TEST_F(MaxAge, AnObjectThatNobodyAsksForIsFreed) {
  Boot({});
  StoreUnderIt();
  RunToAge(kAge + 7s);
  EXPECT_EQ(world().BytesHeld(kLimitedNamespace), 0);
}

TEST_F(MaxAge, ItIsConfirmedOnlyWhenEveryLeaderKnows) {
  Boot({.shards = 3});
  RunFor(5s);  // The leads spread over the servers.
  MetaHost& slow = backup(0);
  world().etcd.Cut(slow);
  world().network.filter = [&](Packet& packet) {
    if (&packet.to == &slow && packet.message->has_replication())
      packet.message->mutable_replication()->clear_record();
    return true;
  };
  world().SetMaxAge(leader(), kAge);
  RunFor(100ms);
  EXPECT_FALSE(Confirmed());
  StopHolding();
  world().etcd.Mend(slow);
  EXPECT_TRUE(RunUntil([&] { return Confirmed(); }));
}

}  // namespace
}  // namespace kvtarn::sim
