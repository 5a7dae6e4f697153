#include "peer/sockets/work_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <latch>
#include <thread>

namespace kvtarn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr uint64_t kMiB = 1 << 20;

class WorkQueueTest : public testing::Test {
 protected:
  WorkQueueTest() {
    queue_.AskForReportsBy([this] { ++asked_; });
  }

  WorkId Add(int name, Work work) {
    if (!work.run) work.run = [](size_t) {};
    return queue_.Add(std::move(work),
                      [this, name](Instant, bool whole) { ended_.emplace_back(name, whole); });
  }

  std::vector<std::pair<int, bool>> Report() {
    queue_.Report({});
    return std::exchange(ended_, {});
  }

  WorkQueue queue_;
  std::atomic<int> asked_ = 0;
  std::vector<std::pair<int, bool>> ended_;
};

TEST_F(WorkQueueTest, SmallWorksEndTogetherUntilNoneWaits) {
  for (int name = 0; name < 3; ++name) Add(name, {.bytes = kMiB / 2});
  EXPECT_TRUE(queue_.RunOnePart());
  EXPECT_EQ(asked_, 0);
  EXPECT_TRUE(queue_.RunOnePart());
  EXPECT_EQ(asked_, 1);
  EXPECT_THAT(Report(), ElementsAre(Pair(0, true), Pair(1, true)));
  EXPECT_TRUE(queue_.RunOnePart());
  EXPECT_EQ(asked_, 2);
  EXPECT_THAT(Report(), ElementsAre(Pair(2, true)));
  EXPECT_FALSE(queue_.RunOnePart());
}

TEST_F(WorkQueueTest, OneReportCoversAllThatEndsBeforeIt) {
  Add(0, {.bytes = kMiB, .due = Instant(2s)});
  Add(1, {.bytes = kMiB, .due = Instant(1s)});
  while (queue_.RunOnePart()) continue;
  EXPECT_EQ(asked_, 1);
  EXPECT_THAT(Report(), ElementsAre(Pair(1, true), Pair(0, true)));
}

TEST_F(WorkQueueTest, ACancelledWorkEndsJustAfterItsRunningPart) {
  std::latch began(1);
  std::latch may_end(1);
  const auto run = [&](size_t) {
    began.count_down();
    may_end.wait();
  };
  const WorkId work = Add(0, {.parts = 2, .bytes = 2, .run = run});
  Add(1, {});
  std::jthread thread([this] { queue_.RunOnePart(); });
  began.wait();
  queue_.Cancel(work);
  EXPECT_THAT(Report(), IsEmpty());
  may_end.count_down();
  thread.join();
  EXPECT_EQ(asked_, 1);
  EXPECT_EQ(queue_.waiting().parts, 1U);
  EXPECT_THAT(Report(), ElementsAre(Pair(0, false)));
}

TEST_F(WorkQueueTest, CancellingAWorkThatHasRunChangesNothing) {
  const WorkId work = Add(0, {});
  queue_.RunOnePart();
  queue_.Cancel(work);
  EXPECT_THAT(Report(), ElementsAre(Pair(0, true)));
  queue_.Cancel(work);
  EXPECT_THAT(Report(), IsEmpty());
}

TEST_F(WorkQueueTest, NoPartRunsTwiceOrOutlastsItsReport) {
  constexpr int kWorks = 500;
  constexpr size_t kParts = 3;
  std::vector<std::array<int, kParts>> runs(kWorks);
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (!queue_.RunOnePart()) std::this_thread::yield();
      }
    });
  }
  for (int name = 0; name < kWorks; ++name) {
    const WorkId work = Add(
        name, {.parts = kParts, .bytes = kMiB, .run = [&runs, name](size_t part) { ++runs[name][part]; }});
    if (name % 3 == 0) queue_.Cancel(work);
  }
  for (int ended = 0, reports = 0; ended < kWorks; ++reports) {
    while (asked_ == reports) std::this_thread::yield();
    for (const auto& [name, whole] : Report()) {
      ++ended;
      const auto once = static_cast<size_t>(std::ranges::count(runs[name], 1));
      EXPECT_EQ(once == kParts, whole);
      EXPECT_LE(std::ranges::max(runs[name]), 1);
    }
  }
}

}  // namespace
}  // namespace kvtarn
