#include "node/ssd/read_queue.h"

#include <gtest/gtest.h>

namespace kvtarn::node {
namespace {

TEST(ReadQueue, ALineForPlacesShedsOnlyThoseWhoWouldJoinIt) {
  ReadQueue queue{Timing()};
  Instant now = Instant() + 1h;
  for (uint64_t i = 0; i < 100; ++i) queue.Join(now, ReadQueue::Awaits::kPlace, {.id = i}, 1 << 20);
  queue.Join(now, ReadQueue::Awaits::kDisk, {.id = 100}, 1 << 20);
  for (int tick = 0; tick < 20; ++tick) queue.Tick(now += 100ms);
  EXPECT_FALSE(queue.Sheds(1s, /*has_place=*/true));
  EXPECT_TRUE(queue.Sheds(1s, /*has_place=*/false));

  for (uint64_t i = 0; i < 16; ++i) queue.Join(now, ReadQueue::Awaits::kDisk, {.id = i}, 1 << 20);
  for (int tick = 0; tick < 20; ++tick) queue.Tick(now += 100ms);
  EXPECT_TRUE(queue.Sheds(1s, /*has_place=*/true));
}

TEST(ReadQueue, OneRestoreIsNoQueueHoweverManyReadsItHas) {
  ReadQueue queue{Timing()};
  Instant now = Instant() + 1h;
  for (int i = 0; i < 100; ++i) queue.Join(now, ReadQueue::Awaits::kDisk, {}, 1 << 20);
  for (int tick = 0; tick < 20; ++tick) queue.Tick(now += 100ms);
  EXPECT_FALSE(queue.behind());
}

}  // namespace
}  // namespace kvtarn::node
