#include "node/ssd/write_budget.h"

#include <gtest/gtest.h>

namespace kvtarn::node {
namespace {

constexpr uint64_t kCapacity = 1'600'000'000;
constexpr uint64_t kBucket = kCapacity / 16;
constexpr Instant kStart{1h};

TEST(WriteBudget, ADayOfPressureWritesTheStatedNumberOfDrives) {
  for (const Admission admission : {Admission::kLikeliest, Admission::kFirstCome}) {
    WriteBudget budget({3, admission}, kCapacity, kStart);
    uint64_t written = 0;
    for (Instant now = kStart; now < kStart + 24h; now += 1s) {
      if (!budget.Admits(0, true, now)) continue;
      budget.Spend(1'000'000, now);
      written += 1'000'000;
    }
    EXPECT_NEAR(static_cast<double>(written), 3 * kCapacity + kBucket, 2e6);
  }
}

TEST(WriteBudget, ALoanLeavesTheBucketAloneAndIsPaidBack) {
  WriteBudget budget({1, Admission::kLikeliest}, kCapacity, kStart);
  budget.Borrow(kCapacity, kStart);
  EXPECT_TRUE(budget.IsAmple(kStart));
  EXPECT_EQ(budget.LoanBytes(kStart + 25h), 0);  // With nothing else to write, from all of the allowance.

  uint64_t written = 0;
  for (Instant now = kStart; now < kStart + 24h; now += 1s) {
    for (; budget.Admits(0, true, now); written += kCapacity / 10'000) budget.Spend(kCapacity / 10'000, now);
  }
  EXPECT_NEAR(static_cast<double>(written) / kCapacity, 0.5 + 1.0 / 16, 0.01);
  EXPECT_NEAR(static_cast<double>(budget.LoanBytes(kStart + 24h)) / kCapacity, 0.5, 0.01);
}

TEST(WriteBudget, ZeroMeansNoLimit) {
  WriteBudget budget({0, Admission::kLikeliest}, kCapacity, kStart);
  budget.Spend(100 * kCapacity, kStart);
  EXPECT_TRUE(budget.Admits(10'000, false, kStart));
}

TEST(WriteBudget, GrowsChoosierAsItEmpties) {
  const struct {
    std::string_view claim;
    double spent;  // In buckets.
    uint32_t depth;
    bool was_read;
    bool admits;
    bool can_follow;
  } scenarios[] = {
      {"a full bucket takes anything", 0, 10'000, false, true, true},
      {"tails are turned away first", 0.4, 100, false, false, true},
      {"while heads are not", 0.4, 3, false, true, true},
      {"the last of it is not for the unread", 0.8, 0, false, false, true},
      {"but for what has been read", 0.8, 100, true, true, true},
      {"an empty bucket only follows", 1.1, 0, true, false, true},
      {"debt is bounded", 2.1, 0, true, false, false},
  };
  for (const auto& scenario : scenarios) {
    SCOPED_TRACE(scenario.claim);
    WriteBudget budget({1, Admission::kLikeliest}, kCapacity, kStart);
    budget.Spend(static_cast<uint64_t>(scenario.spent * kBucket), kStart);
    EXPECT_EQ(budget.Admits(scenario.depth, scenario.was_read, kStart), scenario.admits);
    EXPECT_EQ(budget.CanFollow(kStart), scenario.can_follow);
  }
}

TEST(WriteBudget, ATenantThatSpendsAllItCanLeavesAnotherItsHalfAndTheTotalAsItWas) {
  constexpr uint64_t kHog = 1, kOther = 3, kObject = kBucket / 1000;
  // The other wants a quarter of the allowance, and then twice all of it.
  for (const auto& [wanted, gets] : {std::pair(0.25, 0.25), {2.0, 0.5}}) {
    WriteBudget budget({1, Admission::kLikeliest}, kCapacity, kStart);
    double hogs = 0, others = 0, offered = 0;
    for (Instant now = kStart; now < kStart + 240h; now += 10s) {
      for (; budget.CanFollow(now, kHog); hogs += kObject) budget.Spend(kObject, now, kHog);
      for (; offered < wanted * kCapacity * ToSeconds(now - kStart) / ToSeconds(24h); offered += kObject) {
        if (!budget.Admits(0, true, now, kOther)) continue;
        budget.Spend(kObject, now, kOther);
        others += kObject;
      }
    }
    EXPECT_NEAR(others / kCapacity / 10, gets, 0.01);
    EXPECT_LE(hogs + others, 10 * kCapacity + 2 * kBucket + kObject);
    EXPECT_GE(hogs + others, 10 * kCapacity);
  }
}

}  // namespace
}  // namespace kvtarn::node
