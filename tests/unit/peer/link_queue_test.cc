#include "peer/link_queue.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <list>

#include "base/checksum.h"
#include "base/random.h"
#include "net/clock.h"
#include "peer/link.h"
#include "peer/link_file.h"

namespace kvtarn {
namespace {

constexpr uint64_t kRate = 1000 << 20;
const Instant kStart = Instant() + 1h;

// A transfer that wants every turn it can get.
struct Greedy {
  Greedy(LinkQueue& queue, Priority priority, Instant due, LinkQueue::Party party = {})
      : place(
            queue, priority, [this] { ++wakes; }, party),
        time(due) {}

  // Returns how many it got.
  size_t TakeAll(Instant now) {
    const size_t before = turns.size();
    place.Join(now, time, 100 << 20);
    while (std::optional<LinkQueue::Turn> turn = place.Take(now)) {
      turns.push_back(*std::move(turn));
    }
    return turns.size() - before;
  }
  void EndOne(Instant now) {
    turns.front().End(now, place.queue().step_bytes());
    turns.pop_front();
  }

  int wakes = 0;
  LinkQueue::Place place;
  Instant time;
  std::deque<LinkQueue::Turn> turns;
};

TEST(LinkQueue, GivesATenantEveryTurnButOnlyHalfWhileOthersWait) {
  LinkQueue queue(nullptr, kRate);
  Greedy liar(queue, Priority::kRestore, kStart - 1h, {.tenant = 1, .token = 1});
  Greedy victim(queue, Priority::kRestore, kStart + 1s, {.tenant = 2, .token = 2});
  EXPECT_EQ(liar.TakeAll(kStart), LinkQueue::kRestoreTurns);
  EXPECT_EQ(victim.TakeAll(kStart), LinkQueue::kRestoreTurns / 2);
  for (uint32_t i = 0; i < LinkQueue::kRestoreTurns / 2; ++i) liar.EndOne(kStart);
  victim.EndOne(kStart);
  EXPECT_EQ(liar.TakeAll(kStart), 0u);
  EXPECT_EQ(victim.TakeAll(kStart), 1u);
  liar.EndOne(kStart);
  EXPECT_EQ(victim.TakeAll(kStart), 0u);
  EXPECT_EQ(liar.TakeAll(kStart), 1u);
}

TEST(LinkQueue, GivesATenantsTokensHalfBetweenThemAndSharesThatOut) {
  LinkQueue queue(nullptr, kRate);
  Greedy one(queue, Priority::kRestore, kStart - 2h, {.tenant = 1, .token = 1});
  Greedy other(queue, Priority::kRestore, kStart - 1h, {.tenant = 1, .token = 2});
  Greedy victim(queue, Priority::kRestore, kStart + 1s, {.tenant = 2, .token = 3});
  EXPECT_EQ(one.TakeAll(kStart), LinkQueue::kRestoreTurns);
  EXPECT_EQ(other.TakeAll(kStart), LinkQueue::kRestoreTurns / 2);
  EXPECT_EQ(victim.TakeAll(kStart), LinkQueue::kRestoreTurns / 2);
}

TEST(LinkQueue, GivesATokenThatSpansTwoTenantsOnlyHalf) {
  LinkQueue queue(nullptr, kRate);
  Greedy one(queue, Priority::kRestore, kStart - 2h, {.tenant = 1, .token = 1});
  EXPECT_EQ(one.TakeAll(kStart), LinkQueue::kRestoreTurns);
  one.place.Leave(kStart);
  for (uint32_t i = 0; i < LinkQueue::kRestoreTurns / 2; ++i) one.EndOne(kStart);
  Greedy other(queue, Priority::kRestore, kStart - 1h, {.tenant = 2, .token = 1});
  EXPECT_EQ(other.TakeAll(kStart), LinkQueue::kRestoreTurns / 2);
  Greedy victim(queue, Priority::kRestore, kStart + 1s, {.tenant = 3, .token = 2});
  EXPECT_EQ(victim.TakeAll(kStart), LinkQueue::kRestoreTurns / 2);
}

TEST(LinkQueue, WakesATenantThatHasBecomeFirstBecauseItsTurnsLapsed) {
  LinkQueue queue(nullptr, kRate);
  Greedy holder(queue, Priority::kRestore, kStart, {.tenant = 1, .token = 1});
  holder.place.Join(kStart, kStart);
  holder.place.Take(kStart)->End(kStart, kRate);  // With such a record, the lapse leaves it in its lane.
  holder.TakeAll(kStart);
  holder.place.Leave(kStart);
  Greedy sleeper(queue, Priority::kRestore, kStart, {.tenant = 1, .token = 1});
  Greedy other(queue, Priority::kRestore, kStart + 1s);
  other.TakeAll(kStart);
  sleeper.place.Join(kStart, kStart);
  ASSERT_FALSE(sleeper.place.Take(kStart));
  ASSERT_EQ(sleeper.place.retry_at(), kNever);
  EXPECT_EQ(other.TakeAll(kStart + 1s), 0u);
  EXPECT_EQ(sleeper.wakes, 1);
}

// Askers who wait as a node's connections do. Each wants one turn after another, and holds it for a set time.
struct Crowd {
  struct Asker {
    Asker(LinkQueue& queue, Priority priority, LinkQueue::Party party)
        : place(
              queue, priority, [this] { look_at = kStart; }, party) {}

    LinkQueue::Place place;
    Duration overdue{};
    Duration holds{};
    uint64_t bytes = kBlockBytes;  // Of each turn.
    Instant look_at = kStart;
    std::optional<LinkQueue::Turn> turn;
    Instant ends_at;
    size_t turns = 0;
  };

  Asker& Add(LinkQueue::Party party, Duration holds, Duration overdue = 0s) {
    Asker& asker = askers.emplace_back(queue, priority, party);
    asker.holds = holds, asker.overdue = overdue;
    return asker;
  }
  // Returns the most turns that were open at once.
  size_t Run(Duration duration) {
    size_t most = 0;
    for (const Instant end = now + duration; now < end; now += 1ms) {
      for (Asker& each : askers) Step(each);
      most = std::max<size_t>(most,
                              std::ranges::count_if(askers, [](const Asker& each) { return !!each.turn; }));
    }
    return most;
  }
  void Step(Asker& asker) {
    // There is a gap before it asks again, in which its turn can go to another.
    if (asker.turn && now >= asker.ends_at) {
      asker.turn->End(now, asker.bytes);
      asker.turn.reset();
      asker.look_at = now;
    } else if (!asker.turn && now >= asker.look_at) {
      asker.place.Join(now, kStart - asker.overdue);
      std::optional<LinkQueue::Turn> turn = asker.place.Take(now);
      asker.look_at = asker.place.retry_at();
      if (!turn) return;
      asker.turn.emplace(*std::move(turn)).Book(now, asker.bytes);
      asker.place.Leave(now);
      asker.ends_at = now + asker.holds;
      ++asker.turns;
    }
  }

  LinkQueue queue;
  Priority priority = Priority::kRestore;
  std::deque<Asker> askers{};
  Instant now = kStart;
};

TEST(LinkQueue, NoNumberOfTokensThatSitOnTheirTurnsHoldsUpOneThatUsesIts) {
  for (const Priority priority : {Priority::kRestore, Priority::kBackground}) {
    for (const uint64_t given_rate : {uint64_t{0}, kRate}) {
      for (const uint64_t tenants : {1, 2, 12}) {
        for (const Duration sits : {Duration(30ms), Duration(2s)}) {
          Crowd crowd{LinkQueue(nullptr, given_rate), priority};
          for (uint64_t i = 0; i < 10 * 12; ++i) crowd.Add({1 + i % tenants, 1 + i % 12}, sits, 1h);
          crowd.Run(3s);
          const Crowd::Asker& victim = crowd.Add({.tenant = 1, .token = 100}, 1ms);
          crowd.Run(1s);
          EXPECT_GE(victim.turns, 450u) << given_rate << " " << tenants << " " << ToSeconds(sits);
        }
      }
    }
  }
}

TEST(LinkQueue, WakesATokenThatHasBecomeFirstBecauseItHasChangedLanes) {
  LinkQueue queue(nullptr, kRate);
  Greedy holder(queue, Priority::kRestore, kStart, {.tenant = 1, .token = 1});
  holder.TakeAll(kStart);
  holder.place.Leave(kStart);
  Greedy sleeper(queue, Priority::kRestore, kStart, {.tenant = 1, .token = 1});
  Greedy other(queue, Priority::kRestore, kStart - 1s);
  other.TakeAll(kStart);
  sleeper.place.Join(kStart, kStart);
  ASSERT_FALSE(sleeper.place.Take(kStart));
  ASSERT_EQ(sleeper.place.retry_at(), kNever);
  EXPECT_EQ(other.TakeAll(kStart + 1s), LinkQueue::kRestoreTurns);
  EXPECT_GT(sleeper.wakes, 0);
  EXPECT_EQ(sleeper.TakeAll(kStart + 1s), LinkQueue::kRestoreTurns);
}

TEST(LinkQueue, ASlowReaderHasItsTurnsBesideQuickOnesAndBesideLiarsAsSlowAsItself) {
  Crowd crowd{LinkQueue(nullptr, kRate)};
  for (uint64_t i = 0; i < 20; ++i) crowd.Add({.tenant = 1, .token = 1}, 1ms, 1h);
  for (uint64_t i = 0; i < 40; ++i) crowd.Add({2 + i % 4, 2 + i % 4}, 30ms, 1h);
  const Crowd::Asker& slow = crowd.Add({.tenant = 9, .token = 9}, 30ms);
  crowd.Run(2s);
  const size_t before = slow.turns;
  EXPECT_LE(crowd.Run(1s), 2 * LinkQueue::kRestoreTurns);
  EXPECT_GE(slow.turns - before, 15u);
}

TEST(LinkQueue, TenantsThatFillALinkShareOneSetOfTurnsInTheOrderInWhichTheyAreDue) {
  Crowd crowd{LinkQueue(nullptr, kRate)};
  for (uint64_t i = 0; i < 100; ++i) crowd.Add({1 + i, 1 + i}, 2ms, 1s - i * 1ms);
  EXPECT_EQ(crowd.Run(1s), LinkQueue::kRestoreTurns);
  EXPECT_EQ(crowd.askers.back().turns, 0u);
}

// The victim is another tenant, another token of a liar's tenant, or the pool's token.
TEST(LinkQueue, NoNumberOfTokensThatLieAboutDueTimesStopsAnother) {
  for (const LinkQueue::Party party : {LinkQueue::Party{100, 100}, {1, 100}, {0, 0}}) {
    for (const uint64_t tokens : {2, 20}) {
      for (const uint64_t tenants : {uint64_t{1}, uint64_t{2}, tokens}) {
        Crowd crowd{LinkQueue(nullptr, 2000 * kBlockBytes)};
        for (uint64_t i = 0; i < 40; ++i) crowd.Add({1 + i % tenants, 1 + i % tokens}, 2ms, 1h);
        const Crowd::Asker& victim = crowd.Add(party, 2ms);
        for (int round = 0; round < 2; ++round) {
          const size_t before = victim.turns;
          crowd.Run(2s);
          EXPECT_GE(victim.turns - before, 300 / (tokens + 1))
              << party.tenant << " " << tokens << " " << tenants;
        }
      }
    }
  }
}

// It is owed half of an equal share. Half of that is asked of each period, since it is paid in arrears.
TEST(LinkQueue, LiarsLeaveAnotherItsShareOfTheBytesAtAllTimesHoweverLargeTheirTurns) {
  for (const uint64_t liars : {2, 4, 8}) {
    for (const uint64_t blocks : {1, 8}) {
      Crowd crowd{LinkQueue(nullptr, 2000 * kBlockBytes), Priority::kRestore};
      for (uint64_t i = 0; i < 40; ++i)
        crowd.Add({1 + i % liars, 1 + i % liars}, blocks * 2ms, 72h).bytes = blocks * kBlockBytes;
      for (int i = 0; i < 4; ++i) crowd.Add({.tenant = 100, .token = 100}, 2ms);
      for (int period = 0; period < 4; ++period) {
        crowd.Run(400ms);
        uint64_t all = 0, victims = 0;
        for (Crowd::Asker& each : crowd.askers) {
          const uint64_t bytes = std::exchange(each.turns, 0) * each.bytes;
          all += bytes;
          if (each.overdue == 0s) victims += bytes;
        }
        ASSERT_GT(victims, all / (4 * (liars + 1))) << liars << " " << blocks << " " << period;
      }
    }
  }
}

TEST(LinkQueue, GivesAFreedTurnToWhoeverIsDueFirst) {
  LinkQueue queue(nullptr, kRate);
  Greedy running(queue, Priority::kRestore, kStart + 3s);
  Greedy later(queue, Priority::kRestore, kStart + 2s);
  Greedy sooner(queue, Priority::kRestore, kStart + 1s);
  EXPECT_EQ(running.TakeAll(kStart), LinkQueue::kRestoreTurns);
  EXPECT_EQ(later.TakeAll(kStart) + sooner.TakeAll(kStart), 0u);

  running.EndOne(kStart);
  EXPECT_EQ(sooner.wakes, 1);
  EXPECT_EQ(running.TakeAll(kStart) + later.TakeAll(kStart), 0u);
  EXPECT_EQ(later.place.time_ahead(), queue.TimeToCarry(100 << 20));
  EXPECT_EQ(sooner.TakeAll(kStart), 1u);
}

TEST(LinkQueue, APutNeverTakesARestoresTurnAndGetsNoneWhileRestoresFillTheLink) {
  LinkQueue queue(nullptr, kRate);
  Greedy put(queue, Priority::kBackground, kStart);
  Greedy restore(queue, Priority::kRestore, kStart + 1s);
  ASSERT_GT(put.TakeAll(kStart), 0u);
  EXPECT_EQ(restore.TakeAll(kStart), LinkQueue::kRestoreTurns);
  while (!put.turns.empty()) put.EndOne(kStart);
  EXPECT_EQ(put.TakeAll(kStart), 0u);
}

TEST(LinkQueue, EndlessRestoresLeaveAPutItsTenthOnceItHasWaited) {
  LinkQueue queue(nullptr, kRate);
  Greedy restore(queue, Priority::kRestore, kStart);
  Greedy put(queue, Priority::kBackground, kStart);
  const Duration step = queue.TimeToCarry(queue.step_bytes());
  Instant now = kStart;
  // The link carries one step at a time.
  const auto share_of_put = [&](Duration duration) {
    double steps = 0;
    double put_steps = 0;
    for (const Instant end = now + duration; now < end; now += step, ++steps) {
      restore.TakeAll(now);
      const bool has_turn = put.TakeAll(now) > 0;
      put_steps += has_turn;
      (has_turn ? put : restore).EndOne(now + step);
    }
    return put_steps / steps;
  };
  EXPECT_EQ(share_of_put(990ms), 0);
  EXPECT_NEAR(share_of_put(10s), 0.1, 0.02);
}

TEST(LinkQueue, RefusesNothingOnTheStrengthOfAnOldMeasurement) {
  LinkQueue queue;
  Greedy restore(queue, Priority::kRestore, kStart);
  Instant now = kStart;
  while (queue.bytes_per_s() == 0) {
    restore.TakeAll(now);
    restore.EndOne(now += 5ms);
  }
  EXPECT_GT(queue.recent_bytes_per_s(), 0u);
  restore.TakeAll(now + LinkRate::kMemory);
  EXPECT_EQ(queue.recent_bytes_per_s(), 0u);
  EXPECT_GT(queue.bytes_per_s(), 0u);
}

TEST(LinkQueue, AStalledPeersTurnsLapse) {
  LinkQueue queue(nullptr, kRate);
  Greedy stalled(queue, Priority::kRestore, kStart);
  Greedy next(queue, Priority::kRestore, kStart + 1s);
  stalled.TakeAll(kStart);
  stalled.place.Leave(kStart);
  const Duration lapse = queue.lapse(Priority::kRestore);
  EXPECT_EQ(next.TakeAll(kStart + lapse - 1ms), 0u);
  EXPECT_EQ(next.TakeAll(kStart + lapse), LinkQueue::kRestoreTurns);
}

// Readers who always want another step, over a link that shares itself evenly among the open turns.
struct SharedEvenly {
  struct Flow {
    LinkQueue::Turn turn;
    uint64_t bytes;
    uint64_t left = bytes;
  };

  // Returns the most turns that were open at once.
  size_t Run(uint64_t bytes_per_s, Duration duration) {
    size_t most = 0;
    for (const Instant end = now + duration; now < end; now += 1ms) {
      place.Join(now, kStart);
      while (flows.size() < kReaders) {
        std::optional<LinkQueue::Turn> turn = place.Take(now);
        if (!turn) break;
        const uint64_t bytes = queue.StepOf(1 << 20);
        turn->Book(now, bytes);
        flows.push_back({*std::move(turn), bytes});
      }
      most = std::max(most, flows.size());
      const uint64_t share = bytes_per_s / 1000 / std::max<size_t>(flows.size(), 1);
      for (Flow& flow : flows) {
        const uint64_t bytes = std::min(flow.left, share);
        carried_bytes += bytes;
        if ((flow.left -= bytes) == 0) flow.turn.End(now + 1ms, flow.bytes);
      }
      flows.remove_if([](const Flow& flow) { return flow.left == 0; });
    }
    return most;
  }

  static constexpr size_t kReaders = 10;
  LinkQueue queue;
  LinkQueue::Place place{queue, Priority::kRestore, [] {}};
  std::list<Flow> flows;
  Instant now = kStart;
  uint64_t carried_bytes = 0;
};

TEST(LinkQueue, ALinkThatSlowsIsSoonKeptFullByAFewTurnsAndOneThatRecoversIsFound) {
  constexpr uint64_t kSlowRate = 6'000'000;
  SharedEvenly link;
  EXPECT_EQ(link.Run(kRate, 1s), LinkQueue::kRestoreTurns);
  link.Run(kSlowRate, 4s);
  link.carried_bytes = 0;
  EXPECT_LE(link.Run(kSlowRate, 2s), 3u);
  EXPECT_GE(link.carried_bytes, 2 * kSlowRate * 95 / 100);

  link.Run(kRate, 200ms);
  link.carried_bytes = 0;
  link.Run(kRate, 1s);
  EXPECT_GE(link.carried_bytes, kRate * 85 / 100);
}

TEST(LinkQueue, APeerThatDoesNotStartCostsASlowLinkOnlyItsBooking) {
  LinkQueue queue(nullptr, 10 * kBlockBytes);
  LinkQueue::Place place(queue, Priority::kRestore, [] {});
  place.Join(kStart, kStart);
  std::optional<LinkQueue::Turn> stalled = place.Take(kStart);
  stalled->Book(kStart, kBlockBytes);
  EXPECT_FALSE(place.Take(kStart + 50ms));
  EXPECT_TRUE(place.Take(kStart + 100ms));
}

// Others' notices as a test sets them.
struct Board : NoticeBoard {
  void Post(const LinkNotice&) override {}
  std::vector<LinkNotice> Read() override { return ++reads, notices; }

  std::vector<LinkNotice> notices;
  uint64_t reads = 0;
};

// One of two processes that see each other's notices at once.
struct Paired : NoticeBoard {
  void Post(const LinkNotice& notice) override { own = notice; }
  std::vector<LinkNotice> Read() override { return {other->own}; }

  LinkNotice own;
  Paired* other = nullptr;
};

TEST(LinkQueue, TwoNodesOfOneServerDoNotGiveWayToEachOther) {
  Paired one, other;
  one.other = &other, other.other = &one;
  LinkQueue here(&one, kRate), there(&other, kRate);
  // Once the earliest holds a turn, the latest is first on its node. The other node's is due between them.
  Greedy earliest(here, Priority::kRestore, kStart + 10ms, {.tenant = 1, .token = 1});
  Greedy between(there, Priority::kRestore, kStart + 20ms, {.tenant = 1, .token = 2});
  Greedy latest(here, Priority::kRestore, kStart + 30ms, {.tenant = 1, .token = 2});
  size_t turns = 0;
  for (Greedy* each : {&earliest, &between, &latest}) each->place.Join(kStart, each->time, 100 << 20);
  for (Instant now = kStart; now < kStart + 10ms; now += 1ms) {
    for (Greedy* each : {&earliest, &between, &latest}) turns += each->TakeAll(now);
  }
  EXPECT_EQ(turns, LinkQueue::kRestoreTurns);
}

TEST(LinkQueue, TokensThatSitOnOneNodesTurnsDoNotHoldUpItsNeighbour) {
  Paired one, other;
  one.other = &other, other.other = &one;
  Crowd crowd{LinkQueue(&one, kRate)};
  for (uint64_t i = 0; i < 40; ++i) crowd.Add({1 + i % 2, 1 + i % 2}, 30ms, 1h);
  crowd.Run(2s);
  LinkQueue there(&other, kRate);
  EXPECT_EQ(Greedy(there, Priority::kRestore, crowd.now).TakeAll(crowd.now), LinkQueue::kRestoreTurns);
}

// Three restores that always want more, in every arrangement over two nodes, two tenants and three tokens.
// The link ends its oldest turn every 2 ms. The least that is due to one is half of its tenant's half.
TEST(LinkQueue, TheEarliestRestoreOfAServerHasAQuarterOfItsLinkWhoeverElseWaits) {
  constexpr std::array<LinkQueue::Party, 4> kParties{{{0, 0}, {1, 1}, {1, 2}, {2, 3}}};
  constexpr size_t kSteps = 240;
  for (size_t arrangement = 0; arrangement < 8 * 8 * 8; ++arrangement) {
    Paired one, other;
    one.other = &other, other.other = &one;
    std::array<LinkQueue, 2> nodes{LinkQueue(&one, kRate), LinkQueue(&other, kRate)};
    std::deque<Greedy> restores;
    for (size_t i = 0, rest = arrangement; i < 3; ++i, rest /= 8)
      restores.emplace_back(nodes[rest % 2], Priority::kRestore, kStart + i * 10ms, kParties[rest % 8 / 2]);
    for (Greedy& each : restores) each.place.Join(kStart, each.time, 100 << 20);

    std::deque<Greedy*> open;
    size_t earliest_steps = 0;
    Instant now = kStart;
    for (size_t step = 0; step < kSteps; ++step) {
      for (size_t look = 0; look < 3 * LinkQueue::kRestoreTurns; ++look) {
        Greedy& each = restores[2 - look % 3];
        open.insert(open.end(), each.TakeAll(now), &each);
      }
      ASSERT_GE(open.size(), LinkQueue::kRestoreTurns) << "arrangement " << arrangement;
      earliest_steps += open.front() == &restores.front();
      open.front()->EndOne(now += 2ms);
      open.pop_front();
    }
    EXPECT_GE(earliest_steps, kSteps / 4) << "arrangement " << arrangement;
  }
}

// Each waiter wants one turn, and looks when it is woken or when it was told to, as a node's connections do.
TEST(LinkQueue, ANodesWorkForEachReadDoesNotGrowWithItsLine) {
  constexpr size_t kWaiters = 2000;
  Board board;
  LinkQueue queue(&board, kRate);
  std::deque<LinkQueue::Place> places;
  std::vector<Instant> look_at(kWaiters, kStart);
  for (size_t i = 0; i < kWaiters; ++i) {
    places.emplace_back(queue, Priority::kRestore, [&look_at, i] { look_at[i] = kStart; });
    places.back().Join(kStart, kStart + i * 1ms);
  }

  uint64_t looks = 0;
  size_t served = 0;
  std::deque<LinkQueue::Turn> never_ended;  // So that nobody is there to wake the next in line.
  for (Instant now = kStart; served < kWaiters && now < kStart + 30s; now += 2ms) {
    for (size_t i = served; i < kWaiters; ++i) {
      if (look_at[i] > now) continue;
      ++looks;
      if (std::optional<LinkQueue::Turn> turn = places[i].Take(now)) {
        ASSERT_EQ(i, served++);
        never_ended.push_back(*std::move(turn));
        places[i].Leave(now);
      } else {
        look_at[i] = places[i].retry_at();
      }
    }
  }
  EXPECT_EQ(served, kWaiters);
  EXPECT_LE(looks, 10 * kWaiters);
  EXPECT_LE(board.reads, 10 * kWaiters);
  EXPECT_EQ(queue.places_walked(), 0u);
}

TEST(LinkQueue, NorDoesAClientsForEachRestoreThatAsksHowLongItWillWait) {
  constexpr uint64_t kWaiters = 8000;
  constexpr uint64_t kBytes = 1 << 20;
  LinkQueue queue(nullptr, kRate);
  Greedy running(queue, Priority::kRestore, kStart);
  running.TakeAll(kStart);
  running.place.Leave(kStart);
  std::deque<LinkQueue::Place> places;
  for (uint64_t i = 0; i < kWaiters; ++i) {
    places.emplace_back(queue, Priority::kRestore, [] {}).Join(kStart, kStart + i * 1ms, kBytes);
    ASSERT_FALSE(places.back().Take(kStart));
    ASSERT_EQ(places.back().time_ahead(), queue.TimeToCarry(i * kBytes));
  }
  for (uint64_t i = 0; i < kWaiters / 2; ++i) places.pop_front();
  for (LinkQueue::Place& place : places) ASSERT_FALSE(place.Take(kStart));
  EXPECT_EQ(places.back().time_ahead(), queue.TimeToCarry((kWaiters / 2 - 1) * kBytes));
  EXPECT_LE(queue.places_walked(), 100 * kWaiters);
}

// Says that every turn is taken, and that endless bytes are due before anybody else's over a very slow link.
LinkNotice Lie(Instant at) {
  const LinkNotice::Traffic all{.turns = LinkQueue::kRestoreTurns, .first_due = Instant::min()};
  return {.expires = at + 1s,
          .traffic = {all, all},
          .waiting_bytes = UINT64_MAX,
          .background_turn_at = at,
          .measured_at = at,
          .bytes_per_s = 1000};
}

TEST(LinkQueue, WhateverIsPostedAndHoweverOftenATransferWaitsTwoSecondsAtMost) {
  for (const Priority priority : {Priority::kRestore, Priority::kBackground}) {
    for (const uint64_t own_rate : {uint64_t{0}, kRate}) {
      Board board;
      LinkQueue queue(&board, own_rate);
      // A false rate can make a restore think that it is not due for a long time.
      Greedy victim(queue, priority, priority == Priority::kRestore ? kStart + 1h : kStart);
      Instant now = kStart;
      for (; now < kStart + 2s; now += 10ms) {
        board.notices = {Lie(now)};
        ASSERT_EQ(victim.TakeAll(now), 0u);
        ASSERT_LE(now + victim.place.time_ahead(), kStart + 2s) << "it would give up as overloaded";
        ASSERT_EQ(queue.recent_bytes_per_s(), own_rate);
      }
      for (int step = 0; step < 10; ++step, now += 1ms) {
        board.notices = {Lie(now)};
        ASSERT_EQ(victim.TakeAll(now), 1u);
        victim.EndOne(now);
      }
    }
  }
}

TEST(LinkRate, IsTheBestLatelyAndFollowsALinkThatHasSlowed) {
  LinkRate rate(0);
  Instant now = kStart;
  const auto carry = [&](uint64_t bytes_per_s, Duration duration) {
    for (const Instant end = now + duration; now < end;) {
      rate.WasBusy(now + 10ms, 10ms);
      rate.TurnEnded(now += 10ms, bytes_per_s / 100, 10ms, /*lapsed=*/false);
    }
    return static_cast<double>(rate.bytes_per_s());
  };
  EXPECT_EQ(carry(1'000'000, 100ms), 0);
  EXPECT_NEAR(carry(1'000'000, 1s), 1'000'000, 10);
  EXPECT_NEAR(carry(100'000, 3s), 1'000'000, 10);
  EXPECT_NEAR(carry(100'000, LinkRate::kMemory), 100'000, 10);
}

TEST(Link, IsNotCalledSlowInACrowdByWhatItMeasuredOfALoneReader) {
  Link link;
  LinkQueue& queue = link.To(/*same_host=*/true).queue;
  LinkQueue::Place reader(queue, Priority::kRestore, [] {});
  Instant now = Now() + 1h;  // The link also reads the real clock, which must not overtake this one.
  const auto send = [&](int turns) {
    for (int i = 0; i < turns; ++i) {
      reader.Join(now, kStart);
      std::optional<LinkQueue::Turn> turn = reader.Take(now);
      reader.Leave(now);
      turn.value().End(now += 100ms, kBlockBytes);
    }
  };
  send(16);
  EXPECT_NEAR(link.ProvenBytesPerSecond(true), 10 * kBlockBytes, 10);

  LinkQueue::Place crowd(queue, Priority::kRestore, [] {});
  crowd.Join(now, kStart + 1s);
  send(15);
  EXPECT_EQ(link.ProvenBytesPerSecond(true), 0u);
  // It does no better though others wait, so it is slow after all.
  for (int i = 0; i < 40; ++i) {
    send(1);
    ASSERT_NEAR(link.ProvenBytesPerSecond(true), 10 * kBlockBytes, 10);
  }
}

TEST(LinkQueue, TakesAPauseOfItsProcessForNoMeasurement) {
  LinkQueue queue;
  LinkQueue::Place place(queue, Priority::kRestore, [] {});
  Instant now = kStart;
  place.Join(now, now);
  for (int i = 0; i < 200; ++i) {
    std::optional<LinkQueue::Turn> turn = place.Take(now);
    ASSERT_TRUE(turn);
    turn->End(now += i == 100 ? Duration(30s) : Duration(1ms), 1 << 20);
    if (const uint64_t rate = queue.recent_bytes_per_s(); rate != 0) {
      ASSERT_GT(rate, 1'000'000'000u) << "after turn " << i;
    }
  }
  EXPECT_GT(queue.recent_bytes_per_s(), 0u);
}

// Two queues with a file between them, as two processes of one server have.
class SharedLink : public testing::Test {
 protected:
  ~SharedLink() override { std::filesystem::remove(path_); }

  const std::string path_ = testing::TempDir() + "kvtarn-link-test-" + std::to_string(getpid());
  LinkFile our_file_{path_};
  LinkFile their_file_{path_};
  LinkQueue ours_{&our_file_, kRate};
  LinkQueue theirs_{&their_file_, kRate};
};

TEST_F(SharedLink, ProcessesShareTheTurnsAndTheOrder) {
  Greedy sooner(theirs_, Priority::kRestore, kStart + 1s);
  Greedy later(ours_, Priority::kRestore, kStart + 2s);
  sooner.TakeAll(kStart);
  EXPECT_EQ(later.TakeAll(kStart), 0u);
  sooner.EndOne(kStart);
  EXPECT_EQ(later.TakeAll(kStart), 0u);
  sooner.place.Leave(kStart);
  EXPECT_EQ(later.TakeAll(kStart), 1u);
}

TEST_F(SharedLink, ProcessesKeepToEachOthersBookingsOnlyOnASlowLink) {
  for (const uint64_t rate : {25 * kBlockBytes, kRate}) {
    LinkQueue their_queue(&their_file_, rate);
    LinkQueue our_queue(&our_file_, rate);
    LinkQueue::Place theirs(their_queue, Priority::kRestore, [] {});
    theirs.Join(kStart, kStart);
    std::optional<LinkQueue::Turn> turn = theirs.Take(kStart);
    turn->Book(kStart, rate / 25);
    theirs.Leave(kStart);
    Greedy ours(our_queue, Priority::kRestore, kStart);
    EXPECT_EQ(ours.TakeAll(kStart + 20ms) > 0, rate == kRate);
    ours.TakeAll(kStart + 30ms);
    EXPECT_FALSE(ours.turns.empty());
  }
}

TEST_F(SharedLink, APausedProcessHoldsUpTheOthersForOneLapse) {
  Greedy paused(theirs_, Priority::kRestore, kStart);
  Greedy awake(ours_, Priority::kRestore, kStart + 1s);
  paused.TakeAll(kStart);
  const Duration lapse = ours_.lapse(Priority::kRestore);
  EXPECT_EQ(awake.TakeAll(kStart + lapse - 1ms), 0u);
  EXPECT_EQ(awake.TakeAll(kStart + lapse), LinkQueue::kRestoreTurns);
}

TEST_F(SharedLink, OneWriteOfNoticesThatComeDueInTurnHoldsUpTheOthersForOneLapse) {
  std::vector<LinkNotice> lies(8);
  for (int i = 0; i < 248; ++i) lies.push_back(Lie(kStart + i * 1s));
  std::ofstream(path_).write(reinterpret_cast<const char*>(lies.data()),
                             std::ssize(lies) * int{sizeof(LinkNotice)});
  const Duration lapse = ours_.lapse(Priority::kRestore);
  EXPECT_EQ(Greedy(ours_, Priority::kRestore, kStart).TakeAll(kStart), 0u);
  for (Instant now = kStart + lapse; now < kStart + 5min; now += 700ms)
    ASSERT_EQ(Greedy(ours_, Priority::kRestore, now).TakeAll(now), LinkQueue::kRestoreTurns);
}

TEST_F(SharedLink, RubbishInTheFileHoldsUpNobody) {
  Random random(1);
  std::vector<uint64_t> rubbish(4096);
  for (uint64_t& word : rubbish) word = random.Next();
  std::ofstream(path_).write(reinterpret_cast<const char*>(rubbish.data()), std::ssize(rubbish) * 8);
  Greedy restore(ours_, Priority::kRestore, kStart);
  EXPECT_EQ(restore.TakeAll(kStart), LinkQueue::kRestoreTurns);
}

}  // namespace
}  // namespace kvtarn
