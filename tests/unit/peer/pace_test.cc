#include "peer/pace.h"

#include <gtest/gtest.h>

namespace kvtarn {
namespace {

TEST(Throttle, BookingsQueueUpAndIdleTimeSavesLittle) {
  Throttle throttle(1'000'000);
  const Instant start = Instant() + 1h;
  const Duration first = throttle.Book(start, 500'000);
  EXPECT_GE(first, 490ms);
  EXPECT_EQ(throttle.Book(start + 100ms, 500'000), first + 400ms);
  EXPECT_EQ(throttle.Book(start + 1min, 500'000), first);
}

TEST(Pace, RestoresGoAheadOfPutsAndBothAheadOfRepair) {
  for (const uint64_t bytes_per_s : {0ul, 1ul, 125'000'000ul, 100'000'000'000ul}) {
    Throttle throttle(bytes_per_s);
    const auto turn = [&](Priority priority) { return Pace{priority, &throttle}.turn_bytes(); };
    EXPECT_GT(turn(Priority::kRestore), turn(Priority::kPut));
    EXPECT_GT(turn(Priority::kPut), turn(Priority::kBackground));
    EXPECT_GT(turn(Priority::kBackground), 0);
  }
}

}  // namespace
}  // namespace kvtarn
