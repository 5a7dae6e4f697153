#include "client/backlog.h"

#include <gtest/gtest.h>

namespace kvtarn::client {
namespace {

constexpr uint64_t kMiB = 1 << 20;

uint64_t Fill(Backlog& backlog, uint64_t enough_bytes = 0) {
  while (backlog.HasRoom(enough_bytes)) backlog.Add(kMiB);
  return backlog.bytes();
}

TEST(Backlog, CallsShareTheLeastButEachKeepsItsOwnPace) {
  Backlog::Total total;
  Backlog first(total);
  Backlog second(total);
  EXPECT_EQ(Fill(first), 64 * kMiB);
  EXPECT_EQ(Fill(second), 4 * kMiB);
  EXPECT_EQ(Fill(second, 10 * kMiB), 20 * kMiB);
  while (first.bytes() > 0) first.Remove(kMiB);
  EXPECT_EQ(Fill(second), 64 * kMiB);
}

TEST(Backlog, ARestoreAsksRelaysForMorePartsIfTheyAreSmall) {
  for (const auto& [part_bytes, parts] : {std::pair(kMiB, 32), {kMiB / 16, 64}, {kMiB / 1024, 128}}) {
    Backlog backlog;
    while (backlog.HasRoom(0)) backlog.Add(part_bytes, /*relayed=*/true);
    EXPECT_EQ(backlog.bytes() / part_bytes, parts);
  }
}

TEST(Backlog, PublishesOfferNoMoreThanASlowLinkSoonCarries) {
  for (const auto& [rate, bytes] : {std::pair(0, 64), {1, 8}, {40, 20}, {1000, 64}}) {
    Backlog::Total total;
    Backlog backlog(total);
    backlog.FitToLink(rate * kMiB);
    EXPECT_EQ(Fill(backlog), bytes * kMiB) << rate;
  }
}

}  // namespace
}  // namespace kvtarn::client
