#include "node/right_of_way.h"

#include <gtest/gtest.h>

#include <optional>

namespace kvtarn::node {
namespace {

constexpr Instant kStart = Instant() + 1h;

struct Writer {
  Writer(RightOfWay& way, Duration patience) : put(way, kStart + patience, [this] { woken = true; }) {
    put.GiveWay();
  }
  bool MayMove(Duration at) { return put.Wait(kStart + at) == 0s; }

  bool woken = false;
  RightOfWay::Put put;
};

TEST(RightOfWay, APutWaitsForTheLastRestoreAndIsWoken) {
  RightOfWay way;
  std::optional<RightOfWay::Restore> one(std::in_place, way, kStart);
  std::optional<RightOfWay::Restore> other(std::in_place, way, kStart);
  Writer writer(way, 300ms);
  EXPECT_FALSE(writer.MayMove(1ms));
  one.reset();
  EXPECT_FALSE(writer.woken);
  other.reset();
  EXPECT_TRUE(writer.woken);
  EXPECT_TRUE(writer.MayMove(2ms));
}

TEST(RightOfWay, APutUnderWayStopsForARestoreAndKeepsItsPlace) {
  RightOfWay way;
  Writer first(way, 100ms), second(way, 200ms), third(way, 300ms);
  EXPECT_TRUE(first.MayMove(0ms));
  EXPECT_TRUE(second.MayMove(0ms));
  EXPECT_FALSE(third.MayMove(0ms));
  {
    const RightOfWay::Restore restore(way, kStart + 1ms);
    first.put.GiveWay();
    EXPECT_FALSE(first.MayMove(2ms));
  }
  EXPECT_TRUE(first.MayMove(3ms));
  EXPECT_FALSE(third.MayMove(3ms));
}

TEST(RightOfWay, EndlessRestoresHoldAPutOnlyForItsPatience) {
  RightOfWay way;
  std::list<RightOfWay::Restore> restores;
  Writer writer(way, 120ms);
  Duration at = 0s;
  for (Duration wait = 0s; at += wait, at < 1s;) {
    restores.emplace_back(way, kStart + at);
    if ((wait = writer.put.Wait(kStart + at)) == 0s) break;
  }
  EXPECT_EQ(at, 120ms);
}

TEST(RightOfWay, StalledPeersSoonStopCounting) {
  RightOfWay way;
  Writer stalled(way, 1s), also_stalled(way, 1s);
  ASSERT_TRUE(stalled.MayMove(0ms) && also_stalled.MayMove(0ms));
  const RightOfWay::Restore stalled_restore(way, kStart);
  Writer writer(way, 1s);
  EXPECT_FALSE(writer.MayMove(RightOfWay::kLongestClaim - 1ms));
  EXPECT_TRUE(writer.MayMove(RightOfWay::kLongestClaim));
}

}  // namespace
}  // namespace kvtarn::node
