#include "node/shell/patience.h"

#include <gtest/gtest.h>

namespace kvtarn::node {
namespace {

TEST(Patience, InALastingSurgeARestoreBeginsOnlyWithTimeToEndOnOneTurn) {
  const Instant start = Instant() + 1h;
  LinkQueue queue(nullptr, 30'000'000);
  LinkQueue::Place waiter(queue, Priority::kRestore, [] {});
  waiter.Join(start, start);
  const auto patience_of = [&](Duration standing, uint64_t bytes, Duration patience = 1100ms) {
    wire::Read read;
    read.set_optional(true);
    read.set_patience_us(ToMicros(patience));
    read.set_time_left_us(2'000'000);
    read.set_lacking_bytes(bytes);
    return PatienceOf(start + standing, read, queue);
  };
  EXPECT_EQ(patience_of(1s, 6'000'000), 1750ms);
  EXPECT_EQ(patience_of(3s, 300'000), 1100ms);
  EXPECT_EQ(patience_of(3s, 4'500'000), 800ms);
  EXPECT_EQ(patience_of(3s, UINT64_MAX), 500ms);
  EXPECT_EQ(patience_of(3s, 6'000'000, 2s), 2s);
}

}  // namespace
}  // namespace kvtarn::node
