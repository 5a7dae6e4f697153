#include "client/backlog.h"

#include <gtest/gtest.h>

namespace kvtarn::client {
namespace {

constexpr uint64_t kMB = 1'000'000;
constexpr Instant kStart = Instant() + 1h;

// As of kStart, it has seen 100 MB a second: two transfers side by side, at half that each.
Backlog Timed() {
  Backlog backlog;
  const Backlog::Mark mark = backlog.Begin(kStart - 1s);
  backlog.NoteDelivered(kStart, mark, 50 * kMB);
  backlog.NoteDelivered(kStart, mark, 50 * kMB);
  return backlog;
}

TEST(Backlog, AdmitsOnlyWhatWouldClearInGoodTime) {
  const struct {
    std::string_view claim;
    uint64_t outstanding_bytes;
    uint64_t bytes;
    Duration asked_at;
    bool admitted;
  } scenarios[] = {
      {"the backlog fits a third of the time", 50 * kMB, 49 * kMB, 0s, true},
      {"it does not", 50 * kMB, 51 * kMB, 0s, false},
      {"a call that is alone may use all its time", 0, 299 * kMB, 0s, true},
      {"but is not begun in vain", 0, 301 * kMB, 0s, false},
      {"unless the pace may be out of date", 0, 301 * kMB, 501ms, true},
      {"a small object never waits", 900 * kMB, 1000, 0s, true},
  };
  for (const auto& scenario : scenarios) {
    Backlog backlog = Timed();
    backlog.Add(scenario.outstanding_bytes);
    const Instant now = kStart + scenario.asked_at;
    EXPECT_EQ(backlog.Admits(now, scenario.bytes, now + 3s), scenario.admitted) << scenario.claim;
  }
}

TEST(Backlog, OneSlowTransferDoesNotLowerThePaceButASlowSpellDoes) {
  Backlog backlog = Timed();
  backlog.Add(10 * kMB);
  backlog.NoteDelivered(kStart + 400ms, backlog.Begin(kStart), 2 * kMB);
  EXPECT_TRUE(backlog.Admits(kStart + 400ms, 10 * kMB, kStart + 3s));
  backlog.NoteDelivered(kStart + 800ms, backlog.Begin(kStart + 400ms), 2 * kMB);
  EXPECT_FALSE(backlog.Admits(kStart + 800ms, 10 * kMB, kStart + 3s));
}

TEST(Backlog, SmallTransfersAreTimedAndHeldBackOnlyWhenThereAreMany) {
  constexpr uint64_t kSmall = 10'000;
  Backlog backlog;
  Backlog::Mark mark = backlog.Begin(kStart);
  backlog.Add(40 * kSmall);
  backlog.NoteDelivered(kStart + 1s, mark, kSmall);
  for (int i = 0; i < 40; ++i) mark = backlog.Begin(kStart + 1s);
  EXPECT_TRUE(backlog.Admits(kStart + 1s, kSmall, kStart + 4s));

  backlog.NoteDelivered(kStart + 2s, mark, kSmall);
  EXPECT_FALSE(backlog.Admits(kStart + 2s, kSmall, kStart + 5s));
  for (int i = 0; i < 20; ++i) backlog.End();
  EXPECT_TRUE(backlog.Admits(kStart + 2s, kSmall, kStart + 5s));
}

}  // namespace
}  // namespace kvtarn::client
