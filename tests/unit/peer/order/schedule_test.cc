// The schedules on a modelled link. All times are the model's.
#include <gtest/gtest.h>

#include <bit>

#include "base/random.h"
#include "modelled_link.h"
#include "peer/lateness.h"

namespace kvtarn {
namespace {

constexpr double kRate = 1e9;
constexpr uint64_t kMB = 1'000'000;

LinkSchedule::Demand Restore(uint64_t bytes, Party party = {}, uint64_t peer = 0) {
  return {.party = party, .peer = peer, .bytes = bytes};
}

LinkSchedule::Demand Put(uint64_t bytes, Party party = {}, uint64_t peer = 0) {
  return {.job = {.kind = wire::Job::PUT}, .party = party, .peer = peer, .bytes = bytes};
}

LinkSchedule::Demand Optional(LinkSchedule::Demand demand, Instant deadline) {
  demand.job.optional = true;
  demand.job.deadline = deadline;
  return demand;
}

// A link of 1 GB/s that its one process has measured.
class Fetcher : public testing::Test {
 protected:
  explicit Fetcher(decltype(MakeFetcher)* make = MakeFetcher, Duration round_trip = 100us)
      : link_(kRate, round_trip), process_(link_.NewProcess(0, make)) {
    link_.Finish(Start(Restore(200 * kMB)));
  }
  std::vector<FlowId> Start(const LinkSchedule::Demand& demand, uint64_t peers = 4) {
    return link_.Start(process_, demand, peers);
  }

  ModelledLink link_;
  LinkSchedule& process_;
};

class Sender : public Fetcher {
 protected:
  Sender() : Fetcher(MakeSender) {}
};

TEST(Window, AColdProcessFillsAnyLinkInItsFirstRestoreAndKeepsItsQueueShort) {
  for (const double rate : {12.5e6, 312e6, 50e9}) {
    for (const Duration round_trip : {100us, 2000us}) {
      ModelledLink link(rate, round_trip);
      const auto job = link.Start(link.NewProcess(), Restore(static_cast<uint64_t>(rate / 4)));
      link.Run(200ms);
      EXPECT_LT(ToSeconds(link.queue()), 0.008 + (384 << 10) / rate) << rate;
      EXPECT_LT(link.Finish(job), 0.27) << rate;
    }
  }
}

TEST(Window, FillsALinkThatIsMuchFasterThanOneConnection) {
  ModelledLink link(25e9, 2ms);
  link.lag = 7ms;
  EXPECT_LT(link.Finish(link.Start(link.NewProcess(), Restore(250'000 * kMB))), 11);
}

TEST(Window, FillsALinkWhoseConnectionsAreCappedAndKeepsItsQueueShort) {
  ModelledLink link(12.5e9);
  link.flows_bytes_per_s = 2.5e9 / 8;
  const auto job = link.Start(link.NewProcess(), Restore(125'000 * kMB));
  link.Run(2s);
  for (int i = 0; i < 100; ++i) {
    link.Run(10ms);
    ASSERT_LT(link.queue(), 6500us) << i;
  }
  EXPECT_LT(link.Finish(job), 11);
}

TEST(Window, DoesNotTakeAFullLinksQueueForACapOnConnections) {
  ModelledLink link(25e9 / 8);
  link.Start(link.NewProcess(), Restore(25'000 * kMB));
  link.Run(2s);
  Duration queued{};
  for (int i = 0; i < 100; ++i) {
    link.Run(10ms);
    queued += link.queue();
  }
  EXPECT_LT(queued / 100, 5600us);
}

TEST(Window, MeasuresALinkThatIsIdleBetweenShortRestores) {
  ModelledLink link(25e9);
  LinkSchedule& process = link.NewProcess();
  for (int restore = 0; restore < 20; ++restore) {
    link.Finish(link.Start(process, Restore(1000 * kMB)));
    link.Run(25ms);
  }
  EXPECT_NEAR(static_cast<double>(process.link().bytes_per_s), 24e9, 1e9);
}

// Its bytes are through as they leave, with no round trip.
class PromptSender : public Fetcher {
 protected:
  PromptSender() : Fetcher(MakeSender, 0s) {}
};

TEST_F(PromptSender, FillsItsLinkWithLittleMoreThanARangeQueued) {
  const auto job = Start(Restore(1000 * kMB));
  Duration queued{};
  for (int i = 0; i < 1000; ++i) {
    link_.Run(900us);
    queued += link_.queue();
  }
  EXPECT_LT(queued / 1000, 2500us);
  EXPECT_LT(link_.Finish(job), 1.01);
}

TEST_F(Sender, OneTokensSlowReaderDoesNotFillTheWindow) {
  link_.stalled_peers = {9};
  Start(Restore(100 * kMB, {1, 1}, 9), 1);
  link_.Run(1ms);
  EXPECT_LT(link_.Finish(Start(Restore(10 * kMB, {2, 2}), 1)), 0.012);
}

TEST(Window, ManyReadersDoNotFillTheQueueOfASlowLink) {
  ModelledLink link(50e6);
  LinkSchedule& sender = link.NewProcess(0, MakeSender);
  link.Finish(link.Start(sender, Restore(20 * kMB)));
  link.bytes_per_s = 625e3;
  link.Start(sender, Restore(160 * kMB), 160);
  for (int i = 0; i < 100; ++i) {
    link.Run(100ms);
    ASSERT_LT(link.queue(), 1s) << i;
  }
}

TEST_F(Sender, ReadersThatAnswerNoPingHoldUpNobody) {
  for (uint64_t peer = 10; peer < 110; ++peer) link_.stalled_peers.insert(peer);
  Start(Restore(1000 * kMB, {1, 1}, 10), 100);
  link_.Run(1s);
  EXPECT_LT(link_.Finish(Start(Restore(100 * kMB, {2, 2}), 1)), 0.25);
}

TEST_F(Fetcher, DoesNotProbeALinkThatNobodyElseUses) {
  Start(Restore(10'000 * kMB));
  for (int i = 0; i < 300; ++i) {
    link_.Run(10ms);
    ASSERT_LT(link_.queue(), 6500us) << i;
  }
}

TEST_F(Fetcher, ThreeBusyWritersLeaveRoomForAFourth) {
  link_.stalled_peers = {0, 1, 2};
  Start(Put(300 * kMB), 3);
  const auto put = Start(Put(10 * kMB, {}, 3), 1);
  EXPECT_LT(link_.Finish(put), 0.012);
}

TEST(Window, ASlowWriterDoesNotHaveOthersOfItsTokenTurnedAway) {
  ModelledLink link(2 * kMB);
  LinkSchedule& node = link.NewProcess();
  link.Start(node, Put(100 * kMB), 1);
  link.Run(20s);
  ASSERT_NEAR(node.ProvenBytesPerSecond(link.now), 2 * kMB, kMB);
  link.bytes_per_s = kRate;
  link.stalled_peers = {0};
  const auto put = link.Start(node, Optional(Put(100 * kMB, {}, 1), link.now + 3s), 1);
  link.Finish(put);
  EXPECT_EQ(link.Moved(put), 100 * kMB);
}

TEST(Window, APausedWritersBytesAreAheadOfNobodyUntilTheyMoveAgain) {
  ModelledLink link(kRate);
  LinkSchedule& node = link.NewProcess(/*cap=*/4 * kMB);
  const auto lets_in = [&] {
    const auto put = link.Start(node, Optional(Put(10, {}, 1), link.now + 5s), 1);
    link.Finish(put);
    return !link.at(put[0]).turned_away;
  };
  const FlowId first = link.Start(node, Put(32 * kMB), 1)[0];
  link.Start(node, Put(32 * kMB), 1);
  link.Run(500ms);
  EXPECT_FALSE(lets_in());
  link.stalled_peers = {0};
  link.Run(500ms);
  EXPECT_TRUE(lets_in());
  link.stalled_peers = {};
  node.Through(link.now, first, link.at(first).through = link.at(first).granted);
  EXPECT_FALSE(lets_in());
}

TEST_F(Fetcher, FollowsALinkThatSlowsAndRecovers) {
  const auto job = Start(Restore(100'000 * kMB));
  link_.bytes_per_s = kRate / 10;
  link_.Run(6s);
  EXPECT_LT(link_.queue(), 10ms);
  EXPECT_NEAR(process_.ProvenBytesPerSecond(link_.now), kRate / 10, kRate / 100);
  link_.bytes_per_s = kRate;
  const double before = link_.Moved(job);
  link_.Run(200ms);
  EXPECT_GT(link_.Moved(job) - before, 0.19 * kRate);
}

TEST_F(Fetcher, HoldsItsOwnBehindSomebodyElsesQueue) {
  link_.AddForeignTraffic(12 * kMB);
  const auto job = Start(Restore(100'000 * kMB));
  link_.Run(10s);
  const double before = link_.Moved(job);
  link_.Run(10s);
  EXPECT_GT(link_.Moved(job) - before, 3 * kRate);
}

TEST_F(Fetcher, AStalledPeerStrandsNoCreditHoweverManyJobsWaitForIt) {
  link_.stalled_peers = {9};
  for (int i = 0; i < 1000; ++i) Start(Restore(10 * kMB, {}, 9), 1);
  EXPECT_LT(link_.Finish(Start(Restore(100 * kMB))), 0.105);
}

TEST_F(Fetcher, RestoresEndOneAfterAnotherAndAShortOnePassesThem) {
  const auto first = Start(Restore(100 * kMB));
  const auto second = Start(Restore(100 * kMB));
  link_.Run(10ms);
  EXPECT_LT(link_.Finish(Start(Restore(kMB))), 0.007);
  EXPECT_LT(link_.Finish(first), 0.105);
  EXPECT_LT(link_.Finish(second), 0.205);
}

TEST_F(Fetcher, EndlessShortRestoresDoNotStarveALongOne) {
  const auto job = Start(Restore(100 * kMB));
  for (int i = 0; i < 100; ++i) {
    Start(Restore(11 * kMB));
    link_.Run(10ms);
  }
  EXPECT_EQ(link_.Moved(job), 100 * kMB);
}

TEST_F(Fetcher, PutsGiveWayToRestoresButKeepATenthOnceTheyHaveWaited) {
  Start(Restore(10'000 * kMB));
  const auto put = Start(Put(10'000 * kMB));
  link_.Run(1990ms);
  EXPECT_EQ(link_.Moved(put), 0);
  link_.Run(2s);
  EXPECT_NEAR(link_.Moved(put), 0.2 * kRate, 0.02 * kRate);
}

TEST_F(Fetcher, RepairsAndPutsHaveHalfEach) {
  for (int i = 0; i < 100; ++i) Start(Put(100 * kMB));
  link_.Run(100ms);
  EXPECT_NEAR(link_.Finish(Start({.job = {.kind = wire::Job::REPAIR}, .bytes = 100 * kMB})), 0.2, 0.02);
}

TEST_F(Sender, TenantsAndTheirTokensShareByBytesWhateverTheySayAndHoweverTheyAsk) {
  for (int i = 0; i < 20'000; ++i) {
    Start({.job = {.due = link_.now - 1h}, .begun = true, .party = {1, 1}, .peer = i % 50U, .bytes = 50'000},
          1);
  }
  for (uint64_t token = 2; token < 5; ++token) {
    for (const auto kind : {wire::Job::RESTORE, wire::Job::REPAIR, wire::Job::PUT})
      Start({.job = {.kind = kind, .due = link_.now - 1h}, .party = {2, token}, .bytes = 1000 * kMB});
  }
  link_.Run(1100ms);
  const auto of_third_tenant = Start(Restore(1000 * kMB, {3, 9}), 1);
  const auto of_fourth_token = Start(Restore(1000 * kMB, {2, 5}), 1);
  link_.Run(600ms);
  EXPECT_NEAR(link_.Moved(of_third_tenant), 200 * kMB, 10 * kMB);
  EXPECT_NEAR(link_.Moved(of_fourth_token), 50 * kMB, 5 * kMB);
}

TEST_F(Fetcher, ANarrowTokensWriteIsAPutWhateverItSays) {
  Start(Restore(1000 * kMB, {1, 1}));
  EXPECT_LT(link_.Finish(Start(Put(100 * kMB, {2, 2}))), 0.21);
}

TEST_F(Fetcher, AHastenedPutKeepsItsBytesAndGoesBeforeLaterRestores) {
  const auto put = Start(Put(200 * kMB));
  link_.Run(100ms);
  Start(Restore(10'000 * kMB));
  link_.Run(100ms);
  for (const FlowId flow : put) process_.Hasten(link_.now, flow, link_.now - 1s);
  EXPECT_NEAR(link_.Finish(put), 0.3, 0.02);
}

TEST_F(Fetcher, AWantedPutStaysWithinItsTenantsShare) {
  LinkSchedule::Demand wanted = Put(10'000 * kMB);
  wanted.job.wanted = true;
  wanted.job.due = link_.now - 1h;
  Start(wanted);
  LinkSchedule::Demand relayed = Restore(100 * kMB, {1, 1}, 4);
  relayed.job.sponsor = relayed.party;
  EXPECT_LT(link_.Finish(Start(relayed)), 0.22);
}

TEST_F(Fetcher, ANarrowTokenGainsNothingByCallingItsPutsWanted) {
  LinkSchedule::Demand wanted = Put(10'000 * kMB, {1, 1});
  wanted.job.wanted = true;
  Start(wanted);
  for (const FlowId flow : Start(Put(10'000 * kMB, {1, 1}))) process_.Hasten(link_.now, flow, link_.now - 1h);
  EXPECT_LT(link_.Finish(Start(Put(100 * kMB, {2, 2}))), 0.22);
}

TEST_F(Fetcher, TenantsThatSitOnGrantsCostAnotherNoMoreThanIfTheyUsedThem) {
  for (uint64_t peer = 10; peer < 1000; ++peer) {
    link_.stalled_peers.insert(peer);
    Start(Put(10 * kMB, {peer % 3 + 1, peer % 3 + 1}, peer), 1);
  }
  EXPECT_LT(link_.Finish(Start(Put(100 * kMB, {9, 9}))), 0.41);
}

TEST_F(Sender, AGrantThatIsTakenBackLeavesTheWindowAndIsMadeAgain) {
  const FlowId flow{1000};
  LinkSchedule::Decisions first;
  LinkSchedule::Decisions second;
  process_.Add(link_.now, flow, Restore(100 * kMB));
  process_.Ready(flow, 100 * kMB);
  process_.Poll(link_.now, first);
  process_.Ready(flow, 0);
  EXPECT_FALSE(process_.full());
  process_.Ready(flow, 100 * kMB);
  process_.Poll(link_.now, second);
  ASSERT_FALSE(second.grants.empty());
  EXPECT_EQ(second.grants.back().until, first.grants.back().until);
}

TEST_F(Fetcher, InASurgeEveryRestoreEndsInTimeOrMovesNothingAndTheLinkStaysFull) {
  std::vector<std::vector<FlowId>> jobs;
  for (int i = 0; i < 300; ++i) {
    jobs.push_back(Start(Optional(Restore((50 + i % 3 * 50) * kMB), link_.now + 2s)));
    link_.Run(33ms);
  }
  double useful = 0;
  for (const auto& job : jobs) {
    EXPECT_LT(link_.Finish(job), 2);
    EXPECT_EQ(link_.at(job[0]).turned_away, link_.Moved(job) == 0);
    useful += link_.Moved(job);
  }
  EXPECT_GT(useful, 10 * kRate);
}

TEST_F(Fetcher, AHopelessJobIsToldAtOnceButAnIdleLinkTurnsNobodyAway) {
  const auto too_long = Start(Optional(Restore(3000 * kMB), link_.now + 2s));
  link_.Run(1ms);
  EXPECT_FALSE(link_.at(too_long[0]).turned_away);
  EXPECT_EQ(link_.Finish(Start(Optional(Restore(3000 * kMB), link_.now + 2s))), 0);
  EXPECT_EQ(link_.Finish(Start(Optional(Put(kMB), link_.now + 500ms))), 0);
}

TEST_F(Sender, ARestoreThatWaitedInItsCallersLineGetsNoLaterPlaceForThat) {
  const auto lets_in = [&](uint64_t ahead, Duration age, Duration left) {
    const auto older = link_.Start(process_, Restore(ahead), 1, 1h);
    const auto job = link_.Start(process_, Optional(Restore(kMB), link_.now + left), 1, age);
    link_.Finish(older);
    link_.Finish(job);
    return !link_.at(job[0]).turned_away;
  };
  EXPECT_TRUE(lets_in(700 * kMB, 0s, 1s));
  EXPECT_FALSE(lets_in(700 * kMB, 1s, 1s));
  EXPECT_TRUE(lets_in(500 * kMB, 1s, 1s));
  EXPECT_TRUE(lets_in(200 * kMB, 4500ms, 500ms));  // As after a failover.
}

TEST_F(Fetcher, OfTooManyTenantsPutsSomeEndAndASmallOneIsStillLetIn) {
  std::vector<std::vector<FlowId>> jobs;
  for (uint64_t i = 1; i <= 24; ++i) {
    jobs.push_back(Start(Optional(Put(333 * kMB, {i, i}), link_.now + 5s), 1));
    link_.Run(1ms);
  }
  const auto small = Start(Optional(Put(20 * kMB, {99, 99}), link_.now + 5s), 1);
  link_.Run(4900ms);
  EXPECT_EQ(link_.Moved(small), 20 * kMB);
  EXPECT_GE(std::ranges::count(jobs, 333 * kMB, [&](const auto& job) { return link_.Moved(job); }), 11);
}

TEST(Window, APauseOfItsProcessIsNoMeasurement) {
  ModelledLink link(kRate);
  LinkSchedule& process = link.NewProcess();
  link.Start(process, Restore(10'000 * kMB));
  for (int i = 0; i < 50; ++i) {
    link.Run(10ms);
    link.now += 500ms;
  }
  EXPECT_EQ(process.ProvenBytesPerSecond(link.now), 0);
}

TEST_F(Sender, SaysWithinASecondAndAHalfThatItsLinkHasSlowed) {
  Start(Restore(100'000 * kMB));
  link_.bytes_per_s = kRate / 10;
  link_.Run(1500ms);
  EXPECT_NEAR(process_.ProvenBytesPerSecond(link_.now), kRate / 10, kRate / 100);
}

TEST_F(Fetcher, TheLeewayFollowsALongerPathButNotOneLatePeer) {
  const auto leeway_after = [&](Duration ping) {
    process_.NoteRoundTrip(link_.now, ping);
    return Leeway(process_.link(), Timing());
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_LT(leeway_after(100us), 60ms);
    for (int i = 0; i < 3; ++i) EXPECT_LT(leeway_after(220ms), 60ms);
    EXPECT_EQ(leeway_after(220ms), 500ms);
  }
}

TEST_F(Fetcher, ItsWindowShrinksBehindAFullUplinkButNotAfterItsOwnPauses) {
  const auto job = Start(Restore(1'000'000 * kMB), 16);
  const auto owed = [&] {
    uint64_t bytes = 0;
    for (const FlowId id : job) bytes += link_.at(id).granted - link_.at(id).through;
    return bytes;
  };
  for (int i = 0; i < 20; ++i) {
    link_.now += 500ms;
    link_.Run(1ms);
  }
  EXPECT_GT(owed(), 4 * kMB);
  link_.AddForeignTraffic(150 * kMB);
  link_.Run(20s);
  EXPECT_LE(owed(), 8 * LinkSettings().least_range_bytes);
}

TEST_F(Fetcher, AProcessThatWasStarvedByShortPausesRefusesNothing) {
  Start(Restore(3'000 * kMB), 16);
  for (int i = 0; i < 15; ++i) {
    link_.now += 200ms;
    link_.Run(20ms);
  }
  const auto job = Start(Optional(Restore(4 * kMB), link_.now + 5s));
  link_.Finish(job);
  EXPECT_FALSE(link_.at(job[0]).turned_away);
}

TEST_F(Fetcher, SmallRestoresThatWereLateGetNoLargerOneRefused) {
  link_.Run(1min);
  link_.lag = 100ms;
  for (int i = 0; i < 30; ++i) link_.Finish(Start(Restore(40'000)));
  const auto job = Start(Optional(Restore(8 * kMB), link_.now + 5s));
  EXPECT_LT(link_.Finish(job), 5);
  EXPECT_FALSE(link_.at(job[0]).turned_away);
}

TEST_F(Fetcher, ATinyRestorePassesALineThatIsTooLongForOthers) {
  link_.AddForeignTraffic(100 * kMB);
  Start(Restore(100'000 * kMB));
  link_.Run(3s);
  EXPECT_EQ(link_.Finish(Start(Optional(Restore(kMB), link_.now + 5s))), 0);
  const auto tiny = Start(Optional(Restore(24), link_.now + 5s));
  EXPECT_LT(link_.Finish(tiny), 1);
  EXPECT_EQ(link_.Moved(tiny), 24);
}

TEST_F(Fetcher, RestoresThatWaitForAFullUplinkDoNotKeepTheirServersPutsWaiting) {
  link_.AddForeignTraffic(100 * kMB);
  Start(Restore(100'000 * kMB));
  link_.Run(20s);
  const auto put = link_.Start(link_.NewProcess(), Put(100 * kMB));
  link_.Run(1s);
  EXPECT_GT(link_.Moved(put), 0);
}

TEST_F(Fetcher, RepairsRestBehindAQueueOnlyWhileThePoolServesRestores) {
  link_.AddForeignTraffic(20 * kMB);
  const auto repair = Start({.job = {.kind = wire::Job::REPAIR}, .bytes = 100'000 * kMB});
  const auto moved_in_two_seconds = [&] {
    const double before = link_.Moved(repair);
    link_.Run(2s);
    return link_.Moved(repair) - before;
  };
  EXPECT_GT(moved_in_two_seconds(), 2 * kRate / 10);
  process_.NoteServedRestore(link_.now);
  moved_in_two_seconds();
  EXPECT_NEAR(moved_in_two_seconds(), 2 * kRate / 64, 2 * kRate / 200);
  link_.foreign_traffic_ends = true;
  process_.NoteServedRestore(link_.now);
  moved_in_two_seconds();
  EXPECT_GT(moved_in_two_seconds(), 2 * kRate * 0.9);
}

TEST_F(Fetcher, AnOldMeasurementProvesNothing) {
  EXPECT_NEAR(process_.ProvenBytesPerSecond(link_.now), kRate, kRate / 20);
  EXPECT_EQ(process_.ProvenBytesPerSecond(link_.now + 11s), 0);
}

TEST(Window, TheCapHoldsOnThisHostTooButNotForANodesOwnReaderAndIdleTimeSavesLittle) {
  ModelledLink link(100 * kRate);
  LinkSchedule& node = link.NewProcess(50 * kMB, MakeSender);
  link.Run(10s);
  const auto capped = link.Start(node, {.bytes = 100 * kMB, .crosses_link = false});
  EXPECT_LT(link.Finish(link.Start(node, {.bytes = 100 * kMB, .crosses_link = false, .capped = false})),
            0.01);
  EXPECT_NEAR(link.Finish(capped), 2, 0.02);
}

TEST_F(Fetcher, ALongLineAsksForAboutOnePollForEachRange) {
  std::vector<FlowId> last;
  for (uint64_t i = 0; i < 50'000; ++i) last = Start(Optional(Restore(kMB, {}, i % 2000), link_.now + 1h), 1);
  link_.polls = 0;
  EXPECT_LT(link_.Finish(last), 50.1);
  EXPECT_LT(link_.polls, 55'000);
}

// The victim is another tenant, another token of a sitter's tenant, or the pool's token.
TEST_F(Sender, NoNumberOfTokensThatSitOnGrantsHoldsUpAnother) {
  for (uint64_t peer = 10; peer < 130; ++peer) {
    link_.stalled_peers.insert(peer);
    Start({.job = {.due = link_.now - 1h},
           .party = {1 + peer % 2, 1 + peer % 12},
           .peer = peer,
           .bytes = 100 * kMB},
          1);
  }
  link_.Run(3s);
  for (const Party victim : {Party{100, 100}, Party{1, 100}, Party{}})
    EXPECT_LT(link_.Finish(Start(Restore(100 * kMB, victim))), 0.11) << victim.tenant;
}

// Three endless restores, in every arrangement over two nodes, two tenants and three tokens.
void ExpectAFullLinkAndAQuarterForTheEarliest(uint64_t peers) {
  constexpr std::array<Party, 4> kParties{{{0, 0}, {1, 1}, {1, 2}, {2, 3}}};
  for (size_t arrangement = 0; arrangement < 512; ++arrangement) {
    ModelledLink link(kRate);
    const std::array nodes{&link.NewProcess(0, MakeSender), &link.NewProcess(0, MakeSender)};
    for (LinkSchedule* node : nodes) link.Finish(link.Start(*node, Restore(200 * kMB)));
    std::vector<std::vector<FlowId>> jobs;
    for (size_t rest = arrangement; jobs.size() < 3; rest /= 8) {
      LinkSchedule::Demand demand = Restore(10'000 * kMB, kParties.at(rest % 8 / 2), jobs.size() * peers);
      demand.job.due = link.now + jobs.size() * 10ms;
      jobs.push_back(link.Start(*nodes.at(rest % 2), demand, peers));
    }
    link.Run(480ms);
    const double all = link.Moved(jobs[0]) + link.Moved(jobs[1]) + link.Moved(jobs[2]);
    ASSERT_GE(all, 0.9 * 0.48 * kRate) << arrangement;  // A lone reader gets that much.
    ASSERT_GE(link.Moved(jobs[0]), all / 4 - kMB) << arrangement;
  }
}

TEST(Window, TwoNodesOfAServerFillItsLinkAndGiveTheEarliestRestoreAQuarter) {
  ExpectAFullLinkAndAQuarterForTheEarliest(/*peers=*/1);
  ExpectAFullLinkAndAQuarterForTheEarliest(/*peers=*/4);
}

TEST(Window, ATokenThatLiesToOneNodeOfAServerGainsNothingFromTheOther) {
  const auto seconds_beside = [](Duration due_in, uint64_t peers) {
    ModelledLink link(kRate);
    const std::array nodes{&link.NewProcess(0, MakeSender), &link.NewProcess(0, MakeSender)};
    for (LinkSchedule* node : nodes) link.Finish(link.Start(*node, Restore(200 * kMB)));
    link.Start(*nodes[0], {.job = {.due = link.now + due_in}, .party = {1, 1}, .bytes = 100'000 * kMB},
               peers);
    link.Run(100ms);
    return link.Finish(link.Start(*nodes[1], Restore(100 * kMB, {2, 2})));
  };
  for (const uint64_t peers : {1, 4, 16}) {
    EXPECT_EQ(seconds_beside(-1h, peers), seconds_beside(100s, peers));
    EXPECT_LT(seconds_beside(-1h, peers), 0.25);
  }
}

TEST_F(Sender, ATokenOfManyTenantsHasOneShare) {
  for (uint64_t tenant = 1; tenant <= 12; ++tenant) Start(Restore(10'000 * kMB, {tenant, 1}, 10 + tenant), 1);
  const auto other = Start(Restore(10'000 * kMB, {100, 100}), 1);
  link_.Run(1s);
  EXPECT_NEAR(link_.Moved(other), 500 * kMB, 20 * kMB);
}

TEST_F(Fetcher, RubbishInTheLedgerHoldsUpNobody) {
  Random random(1);
  for (int i = 0; i < 250; ++i) {
    std::array<uint64_t, sizeof(LedgerEntry) / 8> words{};
    for (uint64_t& word : words) word = random.Next();
    link_.ledger.push_back(std::bit_cast<LedgerEntry>(words));
  }
  EXPECT_LT(link_.Finish(Start(Restore(10 * kMB))), 0.012);
}

TEST_F(Fetcher, ProcessesShareOneWindowAndOneOrder) {
  std::vector<std::vector<FlowId>> jobs;
  const auto put = link_.Start(link_.NewProcess(), Put(1000 * kMB));
  for (int i = 0; i < 8; ++i) {
    jobs.push_back(link_.Start(link_.NewProcess(), Restore(100 * kMB)));
    link_.Run(1ms);
  }
  EXPECT_LT(link_.queue(), 7ms);
  double perfect = 0;
  for (const auto& job : jobs) EXPECT_NEAR(link_.Finish(job), perfect += 0.1, 0.01);
  EXPECT_LT(link_.Moved(put), 10 * kMB);
}

TEST_F(Sender, PutsGiveWayOnlyToRestoresThatWait) {
  link_.ledger.push_back({link_.now, {.counted_bytes = {2 * kMB, 0}}});
  const auto put = Start(Put(1000 * kMB));
  link_.Run(20ms);
  const double moved = link_.Moved(put);
  EXPECT_GT(moved, 17 * kMB);
  link_.ledger.back() = {link_.now, {.counted_bytes = {2 * kMB, 0}, .first_due = {link_.now, kNever}}};
  link_.Run(20ms);
  EXPECT_LT(link_.Moved(put) - moved, 5 * kMB);
}

TEST(Window, AFalseLowRateInTheLedgerTurnsNobodyAway) {
  ModelledLink link(kRate);
  LinkSchedule& process = link.NewProcess();
  link.ledger.push_back({link.now, {.bytes_per_s = 1}});
  link.Start(process, Restore(10 * kMB));
  const auto second = link.Start(process, Optional(Restore(10 * kMB), link.now + 5s));
  link.Finish(second);
  EXPECT_EQ(link.Moved(second), 10 * kMB);
}

constexpr LinkUse kWholeLink{.counted_bytes = {UINT64_MAX, UINT64_MAX},
                             .first_due = {Instant::min(), Instant::min()},
                             .backlog_bytes = UINT64_MAX};

TEST_F(Fetcher, APausedProcessOrEntriesThatComeTrueInTurnHoldUpTheOthersOnce) {
  for (int i = 0; i < 250; ++i) link_.ledger.push_back({link_.now + i * 40ms, kWholeLink});
  link_.ledger.push_back({kNever, kWholeLink});
  link_.ledger.push_back({Instant::min(), kWholeLink});
  EXPECT_LT(link_.Finish(Start(Restore(10 * kMB))), 0.12);
}

TEST_F(Fetcher, HoweverOftenLiesAreRenewedAJobGivesWayForTwoSecondsAtMost) {
  link_.ledger.emplace_back();
  const auto restore = Start(Optional(Restore(100 * kMB), link_.now + 5s));
  const auto put = Start(Optional(Put(100 * kMB), link_.now + 5s));
  for (int i = 0; i < 225; ++i) {
    link_.ledger.back() = {link_.now, kWholeLink};
    link_.Run(10ms);
  }
  EXPECT_EQ(link_.Moved(restore), 100 * kMB);
  EXPECT_EQ(link_.Moved(put), 100 * kMB);
}

}  // namespace
}  // namespace kvtarn
