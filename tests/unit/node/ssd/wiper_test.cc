#include "node/ssd/wiper.h"

#include <gtest/gtest.h>

namespace kvtarn::node {
namespace {

constexpr DriveId kDrive{};
constexpr uint64_t kTerabyte = 1'000'000'000'000 / kSectorBytes * kSectorBytes;

// A drive on which each call to the file system takes as long as on a slow virtual disk.
class WiperTest : public testing::Test {
 protected:
  static constexpr Duration kCall = 400us;

  void Open(uint64_t bytes) { table_.OpenDrive(kDrive, bytes, kSectorBytes); }

  void Step() {
    now_ = std::max(now_, wiper_.due());
    const Instant began = now_;
    Zeroing zeroing{.overwrote = overwrites_};
    for (const Extent& extent : wiper_.Next(now_)) {
      for (uint64_t at = extent.offset, end = at + extent.length; at < end && now_ < began + 10ms;) {
        const uint64_t bytes = std::min(end - at, bytes_per_call_);
        data_.Take(at, at + bytes);
        zeroing.passed_bytes += bytes;
        at += bytes;
        now_ += kCall;
        ++calls_;
      }
    }
    if (zeroing.passed_bytes > 0) wiper_.Finished(now_, zeroing);
  }

  void RunUntil(Instant end) {
    while (std::max(now_, wiper_.due()) < end) Step();
    now_ = std::max(now_, end);
  }

  void Free(Extent extent) {
    data_.Include(extent.offset, extent.offset + extent.length);
    wiper_.Freed(now_, {extent});
  }

  // In no order, over ten seconds.
  void FreeMany(uint64_t count, uint64_t bytes, uint64_t stride) {
    constexpr uint64_t kPrime = 1'000'003;
    for (uint64_t i = 0; i < count; ++i) {
      RunUntil(kStart + Duration(10s) * static_cast<int64_t>(i) / static_cast<int64_t>(count));
      Free({i * kPrime % count * stride, bytes});
    }
  }

  static constexpr Instant kStart = Instant() + 1h;
  Instant now_ = kStart;
  ReplicaTable table_{{}, {.drives = 1}, 0};
  Wiper wiper_{table_, kDrive, Timing()};
  near::Stretches data_;
  uint64_t bytes_per_call_ = 256 << 20;
  bool overwrites_ = false;
  int calls_ = 0;
};

TEST_F(WiperTest, JoinsNeighboursThatWereFreedSecondsApart) {
  Open(kTerabyte);
  FreeMany(200'000, 8192, 8192);
  RunUntil(kStart + 20s);
  EXPECT_EQ(data_.total_bytes(), 0);
  EXPECT_EQ(wiper_.bytes_left(), 0);
  EXPECT_LT(calls_, 100);
}

TEST_F(WiperTest, KeepsItsBoundWhenAllOfALargeDriveGoes) {
  Open(2 * kTerabyte);
  wiper_.Opened(now_);
  FreeMany(2 * kTerabyte / (8 << 20), 8 << 20, 8 << 20);
  RunUntil(kStart + 30s);
  EXPECT_EQ(data_.total_bytes(), 0);
  EXPECT_EQ(table_.drive(kDrive).space.free_bytes(), 2 * kTerabyte);
}

TEST_F(WiperTest, KeepsItsBoundWhenEveryOtherChunkOfALargeDriveGoes) {
  constexpr uint64_t kChunk = 40 << 20;
  Open(2 * kTerabyte);
  FreeMany(kTerabyte / kChunk, kChunk, 2 * kChunk);
  RunUntil(kStart + 30s);
  EXPECT_EQ(data_.total_bytes(), 0);
}

TEST_F(WiperTest, WhatIsFreedDoesNotWaitForASlowWalkWhichKeepsToAFifthOfTheTime) {
  Open(2 * kTerabyte);
  overwrites_ = true;
  bytes_per_call_ = 1 << 20;
  wiper_.Opened(now_);
  RunUntil(kStart + 12s);
  Free({kTerabyte, kSectorBytes});
  RunUntil(kStart + 23s);
  EXPECT_EQ(data_.total_bytes(), 0);
  EXPECT_GT(wiper_.bytes_left(), kTerabyte);
  EXPECT_NEAR(ToSeconds(calls_ * kCall), 13.0 / 5, 0.1);
}

TEST_F(WiperTest, WhatFailedOrWasNotReachedIsWipedLater) {
  Open(kTerabyte);
  Free({0, 4 * kSectorBytes});
  Extents extents;
  while (extents.empty()) extents = wiper_.Next(now_ = wiper_.due());
  wiper_.Finished(now_, {kSectorBytes, absl::UnavailableError("broken")});
  EXPECT_EQ(wiper_.bytes_left(), 4 * kSectorBytes);
  RunUntil(kStart + 30s);
  EXPECT_EQ(data_.total_bytes(), 0);
}

}  // namespace
}  // namespace kvtarn::node
