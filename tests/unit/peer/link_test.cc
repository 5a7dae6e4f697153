#include "peer/link.h"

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

}  // namespace
}  // namespace kvtarn
