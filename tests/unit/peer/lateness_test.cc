#include "peer/lateness.h"

#include <gtest/gtest.h>

namespace kvtarn {
namespace {

using enum Lateness;

constexpr uint64_t kBytes = 1000;
constexpr uint64_t kRate = 3000;
const Instant kNow = Instant() + 1h;

// Times are how long ago. The asker's link gives a step 48 ms, as one of 10 Gbit/s does.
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
  Expectation expected = {48ms, kRate, kNow + 4s};
};

const Case kCases[] = {
    {"just asked", kOnTime, 20ms},
    {"paused before it answered", kSilent, 30ms},
    {"the same silence on a slow link", kOnTime, 30ms, 30ms, false, 0, {}, 0, 0, {500ms, kRate}},
    {"the same on a link that has not been measured", kOnTime, 30ms, 30ms, false, 0, {}, 0, 0, {48ms, 0}},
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
     {48ms, kRate, kNever, PatienceAfter(1)}},
    {"the same, to a writer who has no other choice", kOnTime, 800ms, 800ms, false, 0, {}, 0, 0, {}},

    {"in a short line", kWaiting, 30ms, 10ms, true, kRate},
    {"in a very long line, at a node as fast as the asker", kWaiting, 20s, 200ms, true, kRate},
    {"the same at a node that does not know its rate", kWaiting, 20s, 200ms, true},
    {"the same at a node that is half as fast", kWaiting, 20s, 200ms, true, kRate / 2},
    {"in line at a node that is a tenth as fast", kSlowLink, 30ms, 10ms, true, kRate / 10},
    {"the same, only briefly", kWaiting, 10ms, 10ms, true, kRate / 10},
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
    {"as slow, with no deadline", kTrickling, 600ms, 0ms, false, 0, 600ms, 100, 0, {48ms, kRate}},
};

TEST(Lateness, FollowsTheTable) {
  for (const Case& each : kCases) {
    const TransferHistory history{.bytes = kBytes,
                                  .moved_bytes = each.moved,
                                  .asked_at = kNow - each.asked,
                                  .heard_at = kNow - each.heard,
                                  .waiting = each.waiting,
                                  .node_bytes_per_s = each.node_rate,
                                  .flowing_since = each.moved > 0 ? kNow - each.flowing : kNever,
                                  .earlier_bytes = each.earlier};
    EXPECT_EQ(Judge(kNow, history, each.expected, Timing()), each.verdict) << each.story;
  }
}

}  // namespace
}  // namespace kvtarn
