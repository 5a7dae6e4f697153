#include "peer/link_queue.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <fstream>

#include "base/random.h"
#include "peer/link_file.h"

namespace kvtarn {
namespace {

constexpr uint64_t kRate = 1000 << 20;
const Instant kStart = Instant() + 1h;

// A transfer that wants every turn it can get.
struct Greedy {
  Greedy(LinkQueue& queue, Priority priority, Instant due)
      : place(queue, priority, [this] { ++wakes; }), time(due) {}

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

TEST(LinkRate, IsTheBestLatelyAndFollowsALinkThatHasSlowed) {
  LinkRate rate(0);
  Instant now = kStart;
  const auto carry = [&](uint64_t bytes_per_s, Duration duration) {
    for (const Instant end = now + duration; now < end;) {
      rate.WasBusy(10ms);
      rate.TurnEnded(now += 10ms, bytes_per_s / 100);
    }
    return static_cast<double>(rate.bytes_per_s());
  };
  EXPECT_EQ(carry(1'000'000, 100ms), 0);
  EXPECT_NEAR(carry(1'000'000, 1s), 1'000'000, 10);
  EXPECT_NEAR(carry(100'000, 3s), 1'000'000, 10);
  EXPECT_NEAR(carry(100'000, LinkRate::kMemory), 100'000, 10);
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

TEST_F(SharedLink, APausedProcessHoldsUpTheOthersForOneLapse) {
  Greedy paused(theirs_, Priority::kRestore, kStart);
  Greedy awake(ours_, Priority::kRestore, kStart + 1s);
  paused.TakeAll(kStart);
  const Duration lapse = ours_.lapse(Priority::kRestore);
  EXPECT_EQ(awake.TakeAll(kStart + lapse - 1ms), 0u);
  EXPECT_EQ(awake.TakeAll(kStart + lapse), LinkQueue::kRestoreTurns);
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
