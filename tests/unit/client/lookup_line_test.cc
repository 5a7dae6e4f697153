#include "client/lookup_line.h"

#include <gtest/gtest.h>

namespace kvtarn::client {
namespace {

constexpr Duration kPatience = 100ms;
constexpr Instant kStart = Instant() + 1h;

// Calls of 4,096 keys come at this interval for 5 s, and each is given up after 0.5 s. The servers answer one
// call's worth in 8 ms, shared evenly among the calls that are asking. Returns how many are answered whole.
int Answered(Duration interval) {
  struct Call {
    Instant deadline;
    LookupLine::Place place = {};
    bool asking = false;
    double unanswered = 8;
  };
  LookupLine line(kPatience);
  std::list<Call> calls;
  int answered = 0;
  for (Instant now = kStart; now < kStart + 5s; now += 1ms) {
    if ((now - kStart) % interval == 0s) {
      Call& call = calls.emplace_back(Call{now + 500ms});
      call.place = line.Join(now, 4096, [&call](Instant) { call.asking = true; });
    }
    line.Poll(now);
    const auto asking = static_cast<double>(std::ranges::count_if(calls, &Call::asking));
    calls.remove_if([&](Call& call) {
      if (call.asking) call.unanswered -= 1 / asking;
      if (call.unanswered > 0 && now < call.deadline) return false;
      answered += call.unanswered <= 0;
      line.Leave(call.place);
      return true;
    });
  }
  return answered;
}

TEST(LookupLine, AsManyCallsAreAnsweredPastTheServersCapacityAsAtIt) {
  const int best = Answered(8ms);
  EXPECT_EQ(best, 5s / 8ms);
  for (const Duration interval : {7ms, 4ms, 1ms}) EXPECT_GE(Answered(interval), best * 95 / 100);
}

TEST(LookupLine, ACallThatGetsNoAnswerHoldsUpTheNextOnlyBriefly) {
  LookupLine line(kPatience);
  int asked = 0;
  for (int i = 0; i < 2; ++i) line.Join(kStart, 2 * LookupLine::kMostKeysAsked, [&](Instant) { ++asked; });
  EXPECT_EQ(line.Poll(kStart), kStart + kPatience);
  EXPECT_EQ(asked, 1);
  EXPECT_EQ(line.Poll(kStart + kPatience), kNever);
  EXPECT_EQ(asked, 2);
}

// Each small call is answered only after the next has come, so some call is always asking.
TEST(LookupLine, ALargeCallIsNotPassedByAStreamOfSmallOnes) {
  LookupLine line(kPatience);
  bool asked = false;
  line.Join(kStart, 1, [](Instant) {});
  line.Join(kStart, LookupLine::kMostKeysAsked + 1, [&](Instant) { asked = true; });
  auto small = line.Join(kStart, 1, [](Instant) {});
  for (Instant now = kStart; now <= kStart + 10 * kPatience; now += 1ms) {
    const auto previous = std::exchange(small, line.Join(now, 1, [](Instant) {}));
    line.Poll(now);
    line.Leave(previous);
    ASSERT_EQ(asked, now >= kStart + kPatience);
  }
}

}  // namespace
}  // namespace kvtarn::client
