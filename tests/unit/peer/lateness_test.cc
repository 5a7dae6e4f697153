#include "peer/lateness.h"

#include <gtest/gtest.h>

#include "peer/watched_transfer.h"

namespace kvtarn {
namespace {

using enum Lateness;

constexpr uint64_t kBytes = 1000;
constexpr uint64_t kRate = 3000;
const Instant kNow = Instant() + 1h;

// Times are how long ago. The asker's link has a horizon of 4 ms, as one of 10 Gbit/s does.
struct Case {
  const char* story;
  Lateness verdict;
  Duration asked;
  Duration heard = asked;
  bool waiting = false;
  uint64_t node_rate = 0;
  Duration flowing{};
  uint64_t moved = 0;
  uint64_t earlier = 0;
  Expectation expected = {{kRate, 4ms}, kNow + 4s};
};

const Case kCases[] = {
    {"just asked", kOnTime, 20ms},
    {"paused before it answered", kSilent, 30ms},
    {"the same silence on a slow link", kOnTime, 30ms, 30ms, false, 0, {}, 0, 0, {{kRate, 42ms}}},
    {"the same on a link that has not been measured", kOnTime, 30ms, 30ms, false, 0, {}, 0, 0, {{0, 4ms}}},
    {"a longer one on the slowest link", kSilent, 600ms, 600ms, false, 0, {}, 0, 0, {{kRate, 300ms}}},
    {"paused for long", kDead, 1600ms},
    {"paused, but not yet for long", kSilent, 800ms},
    {"the same, after other nodes have died", kDead, 800ms, 800ms, false, 0, {}, 0, 0, {.patience = kWary}},
    {"paused for long, after other relays were given up",
     kSilent,
     2s,
     2s,
     false,
     0,
     {},
     0,
     0,
     {{kRate, 4ms}, kNever, PatienceAfter(1)}},

    {"in a short line", kOnTime, 30ms, 10ms, true, kRate},
    {"in a very long line, at a node as fast as the asker", kOnTime, 20s, 200ms, true, kRate},
    {"the same at a node that does not know its rate", kOnTime, 20s, 200ms, true},
    {"the same at a node that is half as fast", kOnTime, 20s, 200ms, true, kRate / 2},
    {"in line at a node that is a tenth as fast", kSlowLink, 30ms, 10ms, true, kRate / 10},
    {"the same, only briefly", kOnTime, 10ms, 10ms, true, kRate / 10},
    {"paused just after its first reminder", kSilent, 70ms, 69ms, true, kRate},
    {"paused in a long line", kSilent, 5s, 600ms, true, kRate},
    {"dead in a long line", kDead, 5s, 1600ms, true, kRate},

    {"an eighth of a full link", kOnTime, 12ms, 0ms, false, 0, 12ms, 750},
    {"slow, but nearly done", kOnTime, 100ms, 0ms, false, 0, 100ms, 900},
    {"slow, and far from done", kTrickling, 100ms, 0ms, false, 0, 100ms, 200},
    {"prompt after a long wait in line", kOnTime, 5s, 0ms, false, kRate, 10ms, 700, 200},
    {"slow after a long wait in line", kTrickling, 5s, 0ms, false, kRate, 100ms, 510, 500},
    {"stopped halfway", kSilent, 40ms, 30ms, false, 0, 40ms, 500},
    {"too slow for the deadline", kHopeless, 600ms, 0ms, false, 0, 600ms, 100},
    {"as slow, with no deadline", kTrickling, 600ms, 0ms, false, 0, 600ms, 100, 0, {{kRate, 4ms}}},
};

TEST(Lateness, FollowsTheTable) {
  for (const Case& each : kCases) {
    const TransferHistory history{.bytes = kBytes,
                                  .progress = {.moved_bytes = each.moved,
                                               .awaited_since = kNow - each.asked,
                                               .awaited_bytes = kBytes - each.moved,
                                               .waiting = each.waiting,
                                               .node_bytes_per_s = each.node_rate},
                                  .quiet_since = kNow - each.heard,
                                  .flowing_since = each.moved > 0 ? kNow - each.flowing : kNever,
                                  .earlier_bytes = each.earlier};
    EXPECT_EQ(Judge(kNow, history, each.expected, Timing()), each.verdict) << each.story;
  }
}

class Watching : public testing::Test, private Mover {
 protected:
  // Looks at the transfer once, after so long.
  Lateness After(Duration duration) {
    now_ += duration;
    transfer_.Observe(now_, *this, Timing());
    return Judge(now_, transfer_.history, {{kRate, 4ms}}, Timing());
  }

  Instant now_ = kNow;
  TransferProgress progress_;

 private:
  TransferId Start(Transfer /*transfer*/, Done /*done*/) override { return {}; }
  void Cancel(TransferId /*transfer*/) override {}
  TransferProgress ProgressOf(TransferId /*transfer*/) const override { return progress_; }
  InboundLink inbound() const override { return {}; }

  WatchedTransfer transfer_{.history = {.bytes = kBytes}};
};

TEST_F(Watching, TimeInTheAskersOwnLineDoesNotCount) {
  for (int look = 0; look < 30; ++look) ASSERT_EQ(After(100ms), kOnTime);
  progress_ = {.moved_bytes = 1, .awaited_since = now_, .awaited_bytes = 100, .heard_at = now_};
  EXPECT_EQ(After(10ms), kOnTime);
  // More urgent work has had the link between two looks.
  progress_ = {.moved_bytes = 2, .awaited_since = now_ + 90ms, .awaited_bytes = 100, .heard_at = now_};
  EXPECT_EQ(After(100ms), kOnTime);
  EXPECT_EQ(After(20ms), kSilent);
}

TEST_F(Watching, APauseOfTheAskerCountsForOneHeartbeat) {
  progress_.awaited_since = now_;
  for (int look = 0; look < 6; ++look) ASSERT_EQ(After(1min), kSilent);
  EXPECT_EQ(After(1ms), kDead);
}

}  // namespace
}  // namespace kvtarn
