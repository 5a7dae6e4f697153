// Executions that broke earlier drafts of R9 and R10, and their kin.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

using Handover = Scenario;

// Long enough for a challenge through etcd to go unanswered, twice over.
constexpr Duration kLongSilence = 25 * Timing().copy_silence;

bool HasEntries(const Packet& packet) {
  return std::ranges::any_of(packet.message->replication().batches(),
                             [](auto& batch) { return !batch.entries().empty(); });
}

TEST_F(Handover, OutsidersWaitWhileTheOldSetServesWithoutEtcd) {
  Boot({.metas = 5});
  const Item item = Saved();
  const Epoch epoch = shard().epoch;
  const Processes members = {&leader(), &backup(0), &backup(1)};
  const Processes outsiders = MetasBut(members);
  for (const Process* member : members) world().etcd.Cut(*member);
  Separate(members, outsiders);
  Separate({&client()}, outsiders);

  RunFor(kLongSilence);
  Restart({outsiders[0]});
  RunFor(kLongSilence);
  EXPECT_EQ(Get(item), StopReason::kNone);
  Saved();
  ASSERT_EQ(shard().epoch, epoch);

  // A restart fences the rest of the old set, which still cannot reach etcd.
  world().etcd.Mend(*members[1]);
  Restart({members[1]});
  ASSERT_TRUE(RunUntil([&] { return shard().emptied_in > epoch; }));
  Separate({&client()}, {members[1]});
  EXPECT_NE(Lookup(item), StopReason::kNone);
}

// A writer that never publishes holds the handover up for long enough that the leader finds etcd gone.
TEST_F(Handover, ItIsCalledOffIfEtcdGoesMeanwhile) {
  Boot({});
  const Item item = Saved();
  const Epoch epoch = shard().epoch;
  Hold([](const Packet& packet) { return !packet.message->publishes().empty(); });
  BeginPut(NewItem());
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  world().Retire(leader(), leader(), /*dead=*/false);
  ASSERT_TRUE(RunUntil([&] { return world().etcd.record().Server(shard().leader)->retiring; }));
  RunFor(50ms);
  for (MetaHost& server : world().metas) world().etcd.Cut(server);
  RunFor(3s);
  Release();
  EXPECT_TRUE(Reached("handover_called_off"));
  EXPECT_EQ(Get(item), StopReason::kNone);
  const Item later = Saved();
  EXPECT_EQ(shard().epoch, epoch);

  for (MetaHost& server : world().metas) world().etcd.Mend(server);
  ASSERT_TRUE(RunUntil([&] { return shard().epoch > epoch; }));
  EXPECT_EQ(Get(later), StopReason::kNone);
}

TEST_F(Handover, OutsidersRebuildOnceAMemberIsDeclaredDead) {
  Boot({.metas = 4});
  const Item item = Saved();
  const Processes members = {&leader(), &backup(0), &backup(1)};
  MetaHost& dead = leader();
  for (Process* member : members) member->CutPower();
  RunFor(kLongSilence);
  ASSERT_NE(Get(item), StopReason::kNone);

  world().Retire(dead, static_cast<MetaHost&>(*MetasBut(members).front()), /*dead=*/true);
  EXPECT_TRUE(world().Await(kLongSilence, [&] { return Get(item) == StopReason::kNone; }));
}

TEST_F(Handover, LoneLeaderReadsEtcdUntilItsLearnerIsListed) {
  Boot({});
  const Item item = Saved();
  MetaHost& lone = leader();
  MetaHost& learner = backup(0);
  MetaHost& outsider = backup(1);
  learner.Kill();
  outsider.Kill();
  ASSERT_TRUE(RunUntil([&] { return shard().backups.empty(); }));

  bool proposed = false;
  world().etcd.intercept = [&](Process& server, const meta::PoolRecord& desired, const auto&) {
    proposed |= !desired.shards[0].backups.empty();
    return &server == &lone;
  };
  learner.Start();
  ASSERT_TRUE(RunUntil([&] { return proposed; }));
  world().etcd.Cut(lone);
  world().etcd.Cut(learner);
  Separate({&outsider}, {&lone, &learner, &client()});
  outsider.Start();
  ASSERT_TRUE(RunUntil([&] { return world().LeaderOf(ShardId{}) == &outsider; }));

  EXPECT_NE(Lookup(item), StopReason::kNone);
  world().etcd.intercept = nullptr;
}

TEST_F(Handover, LoneLeaderWakesReplacedAndEtcdShowsItThePast) {
  Boot({});
  const Item item = Saved();
  MetaHost& lone = leader();
  const Processes others = MetasBut({&lone});
  for (Process* other : others) other->Kill();
  ASSERT_TRUE(RunUntil([&] { return shard().backups.empty(); }));
  ASSERT_EQ(Lookup(item), StopReason::kNone);

  lone.Freeze();  // After a pause that its clock showed, it would stop to renew its epoch.
  Separate(others, {&lone, &client()});
  for (Process* other : others) other->Start();
  ASSERT_TRUE(RunUntil([&] { return world().LeaderOf(ShardId{}) != &lone; }));
  world().etcd.staleness = 1;
  lone.Resume();
  EXPECT_NE(Lookup(item), StopReason::kNone);
}

TEST_F(Handover, IdleClientThatHasAskedInVainStillGivesItsNextCallTime) {
  Boot({});
  const Item item = Saved();
  MetaHost& lone = leader();
  for (Process* other : MetasBut({&lone})) other->Kill();
  ASSERT_TRUE(RunUntil([&] { return shard().backups.empty(); }));
  ASSERT_EQ(Lookup(item), StopReason::kNone);
  lone.Pause();
  RunFor(5s);
  lone.Resume();
  EXPECT_EQ(Lookup(item), StopReason::kNone);
}

TEST_F(Handover, NewcomerLeavesASoleServersShardsAloneUntilItIsGone) {
  Boot({});
  MetaHost& sole = leader();
  MetaHost& newcomer = backup(0);
  const Item item = Saved();
  for (Process* other : MetasBut({&sole})) {
    other->Kill();
    RunFor(1s);
    world().Retire(static_cast<MetaHost&>(*other), sole, /*dead=*/true);
  }
  ASSERT_TRUE(RunUntil([&] { return world().etcd.record().servers.front().sole; }));
  ASSERT_EQ(Lookup(item), StopReason::kNone);

  sole.Freeze();  // After a pause that its clock showed, it would stop to renew its epoch.
  Separate({&newcomer}, {&sole, &client()});
  newcomer.Start();
  RunFor(10s);
  world().etcd.staleness = 1;
  sole.Resume();
  EXPECT_EQ(Lookup(item), StopReason::kNone);
  EXPECT_EQ(&leader(), &sole);

  sole.Kill();
  world().etcd.staleness = 0;
  world().network.MendAll();
  RunFor(1s);
  world().Retire(sole, newcomer, /*dead=*/true);
  EXPECT_TRUE(RunUntil([&] { return world().LeaderOf(ShardId{}) == &newcomer; }));
}

TEST_F(Handover, ClientThatAsksInMidHandoverIsSentTheNewMap) {
  Boot({});
  const Item item = Saved();
  Hold([&](const Packet& packet) { return &packet.from == &client() && packet.message->has_map_request(); });
  world().etcd.latency = 100ms;
  MetaHost& old = leader();
  old.Terminate();
  RunFor(5ms);
  ASSERT_EQ(&leader(), &old);
  EXPECT_EQ(Lookup(item), StopReason::kNone);
  EXPECT_NE(&leader(), &old);
  world().etcd.latency = 2ms;
}

TEST_F(Handover, SwapThatAddsABackupLandsLate) {
  Boot({});
  MetaHost& old_leader = leader();
  MetaHost& steady = backup(0);
  MetaHost& learner = backup(1);
  learner.Kill();
  ASSERT_TRUE(RunUntil([&] { return shard().backups.size() == 1; }));

  EtcdCluster::Landing late;
  world().etcd.intercept = [&](Process&, const meta::PoolRecord& desired, const auto& landing) {
    if (!late && desired.shards[0].backups.size() == 2) late = landing;
    return late != nullptr;
  };
  learner.Start();
  ASSERT_TRUE(RunUntil([&] { return late != nullptr; }));
  Separate({&learner}, {&old_leader});
  RunFor(4 * kTiming.copy_silence);
  const Item item = NewItem();
  const PutResult result = Put(item, 1s);

  old_leader.CutPower();
  steady.CutPower();
  late();
  world().etcd.intercept = nullptr;
  ASSERT_TRUE(RunUntil([&] { return world().LeaderOf(ShardId{}) == &learner; }));
  EXPECT_EQ(Get(item) == StopReason::kNone, result == PutResult::kStored);
}

TEST_F(Handover, LastPublishReachesOneBackupAndTheOtherTakesOver) {
  Boot({});
  MetaHost& dying = leader();
  MetaHost& uninformed = backup(0);
  MetaHost& informed = backup(1);
  const Item item = NewItem();
  Hold([](const Packet& packet) { return !packet.message->publishes().empty(); });
  const auto& result = BeginPut(item, 3s);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));

  Separate({&dying}, {&uninformed});
  Release();
  RunFor(2ms);
  dying.CutPower();
  // The writer hears that its publish is rejected, and gets no further.
  Hold([](const Packet& packet) { return !packet.message->claims().empty(); });
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  ASSERT_EQ(&leader(), &uninformed);
  ASSERT_TRUE(Reached("client_cannot_tell_if_published"));
  EXPECT_EQ(Lookup(item), StopReason::kMiss);

  uninformed.CutPower();
  ASSERT_TRUE(RunUntil([&] { return world().LeaderOf(ShardId{}) == &informed; }));
  EXPECT_EQ(Lookup(item), StopReason::kMiss);
}

TEST_F(Handover, FrozenLeaderThawsAfterItsKeyWasEvictedAndRepublished) {
  Boot({.nodes = 2, .memory_bytes = 1000});
  const Item item = Saved();
  ASSERT_EQ(world().Lookup(client(1), item), StopReason::kNone);
  MetaHost& frozen = leader();
  frozen.Freeze();
  world().etcd.Cut(frozen);
  Separate({&frozen, &client(1)}, MetasBut({&frozen}));

  RunFor(kTiming.lookup_lease * 2);
  Saved();
  ASSERT_EQ(Put(item), PutResult::kStored);
  frozen.Resume();
  EXPECT_NE(world().Lookup(client(1), item), StopReason::kNone);
  EXPECT_EQ(world().Put(client(1), item), PutResult::kRefused);
}

TEST_F(Handover, BackupThatProposesItselfStopsAcknowledging) {
  Boot({.metas = 2});
  const Item item = Saved();
  MetaHost& old_leader = leader();
  MetaHost& usurper = backup(0);
  EtcdCluster::Landing late;
  world().etcd.intercept = [&](Process& server, const auto& desired, const auto& landing) {
    if (&server == &usurper && desired.shards.front().leader != shard().leader) late = landing;
    return true;
  };
  world().etcd.Cut(old_leader);
  RunFor(3 * kTiming.copy_silence);  // It gives up on etcd, and so will not propose to be alone.
  Separate({&old_leader, &client()}, {&usurper});
  ASSERT_TRUE(RunUntil([&] { return late != nullptr; }));

  // Neither of them learns that the swap has landed, and they hear each other again.
  world().etcd.Cut(usurper);
  RunFor(10ms);
  late();
  world().etcd.intercept = nullptr;
  world().network.MendAll();
  EXPECT_NE(Lookup(item), StopReason::kNone);
}

TEST_F(Handover, SuccessorOfARebuildingLeaderHonoursOldLeases) {
  Settings settings{.nodes = 2, .memory_bytes = 1000};
  settings.timing.lookup_lease = kTiming.max_lease;
  Boot(settings);
  const Item item = Saved();
  ASSERT_EQ(Lookup(item), StopReason::kNone);
  const Epoch epoch = shard().epoch;
  Restart(Metas());
  ASSERT_TRUE(RunUntil([&] { return shard().emptied_in > epoch; }));
  RunFor(1s);
  leader().Kill();

  const Item rival = NewItem();
  EXPECT_TRUE(world().Await(2 * kTiming.grace, [&] { return Put(rival) == PutResult::kStored; }));
}

TEST_F(Handover, RepeatedFailoversNeitherCutNorStretchALease) {
  Settings settings{.nodes = 2, .memory_bytes = 1000};
  settings.timing.lookup_lease = kTiming.max_lease;
  Boot(settings);
  const Item item = Saved();
  ASSERT_EQ(Lookup(item), StopReason::kNone);
  const Time leased_at = world().scheduler.now();
  const ReplicaFacts& replica = *ReplicasOf(item).front();

  // Each of the servers that saw the grant goes, so the lease travels in snapshots too.
  for (int failovers = 0; failovers < 5; ++failovers) {
    Restart({&leader()});
    RunFor(100ms);
    ASSERT_TRUE(AwaitReady());
  }
  ASSERT_LT(world().scheduler.now() - leased_at, kTiming.max_lease / 2);
  const Item rival = NewItem();
  ASSERT_TRUE(world().Await(2 * kTiming.max_lease, [&] { return Put(rival) == PutResult::kStored; }));
  // The margin, on a slow clock, and one more try by the writer.
  EXPECT_LT(replica.freed_at - leased_at, Guarded(Guarded(kTiming.max_lease)) + 200ms);
}

TEST_F(Handover, CopiesThatAreSentAMalformedLogStandDown) {
  Boot({});
  const Item item = Saved();
  MetaHost& dying = leader();
  const auto garble = [&](Process& victim) {
    world().network.filter = [&victim](Packet& packet) {
      if (&packet.to != &victim || !HasEntries(packet)) return true;
      packet.message->mutable_replication()->mutable_batches(0)->set_entries("\xff\xff");
      return true;
    };
    EXPECT_EQ(Lookup(item), StopReason::kNone);
    StopHolding();
  };
  garble(backup(0));
  EXPECT_EQ(Lookup(item), StopReason::kNone);
  ASSERT_TRUE(RunUntil([&] { return Reached("backup_without_a_copy"); }));
  RunFor(10ms);
  ASSERT_TRUE(AwaitReady());

  // This one finds out only when it is made leader.
  garble(backup(0));
  dying.Kill();
  EXPECT_TRUE(RunUntil([&] { return Reached("leader_without_a_copy"); }));
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Handover, ServersStopWhenEtcdGoesBack) {
  Boot({});
  const Item item = Saved();
  const meta::PoolRecord old_record = world().etcd.record();
  Restart({&backup(0)});
  RunFor(100ms);
  ASSERT_TRUE(AwaitReady());

  for (MetaHost& server : world().metas) server.may_fail = true;
  world().etcd.Overwrite(old_record);
  EXPECT_TRUE(RunUntil([&] { return std::ranges::none_of(world().metas, &Process::up); }));
  world().Recover(old_record);
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Get(item), StopReason::kNone);
}

TEST_F(Handover, ReadersConnectionTimesOutJustAsItsLeaderCanBeReachedAgain) {
  Boot({});
  const Item item = Saved();
  std::optional<StopReason> outcome;
  Hold([](const Packet& packet) { return !packet.message->lookups().empty(); });
  client().Lookup({item}, 5s, [&](const ReadResult& result) { outcome = result.stopped_by; });
  RunFor(2s);
  // Connecting again takes a while too.
  Hold([&](const Packet& packet) { return &packet.from == &client(); });
  world().network.Reset(client(), leader());
  RunFor(500ms);
  StopHolding();
  ASSERT_TRUE(RunUntil([&] { return outcome.has_value(); }));
  EXPECT_EQ(outcome, StopReason::kNone);
}

}  // namespace
}  // namespace kvtarn::sim
