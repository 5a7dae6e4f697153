#include "client/call_line.h"

#include <gtest/gtest.h>

namespace kvtarn::client {
namespace {

constexpr Duration kPatience = 100ms;
constexpr size_t kMost = 8192;
constexpr Instant kStart = Instant() + 1h;

// Calls of 4,096 keys come at this interval for 5 s, and each is given up after 0.5 s. The servers answer one
// call's worth in 8 ms, shared evenly among the calls that are asking. Returns how many are answered whole.
int Answered(Duration interval) {
  struct Call {
    bool asking() const { return CallLine::MayBegin(place); }

    Instant deadline;
    CallLine::Place place;
    double unanswered = 8;
  };
  CallLine line(kMost, kPatience);
  std::list<Call> calls;
  int answered = 0;
  for (Instant now = kStart; now < kStart + 5s; now += 1ms) {
    if ((now - kStart) % interval == 0s)
      calls.push_back({now + 500ms, line.Join(now, 4096, now + kPatience, [] {})});
    line.Poll(now);
    const auto asking = static_cast<double>(std::ranges::count_if(calls, &Call::asking));
    calls.remove_if([&](Call& call) {
      if (call.asking()) call.unanswered -= 1 / asking;
      if (call.unanswered > 0 && now < call.deadline) return false;
      answered += call.unanswered <= 0;
      line.Leave(call.place);
      return true;
    });
  }
  return answered;
}

TEST(CallLine, AsManyCallsAreAnsweredPastTheServersCapacityAsAtIt) {
  const int best = Answered(8ms);
  EXPECT_EQ(best, 5s / 8ms);
  for (const Duration interval : {7ms, 4ms, 1ms}) EXPECT_GE(Answered(interval), best * 95 / 100);
}

TEST(CallLine, ACallThatGetsNoAnswerHoldsUpTheNextOnlyBriefly) {
  CallLine line(kMost, kPatience);
  bool woken = false;
  EXPECT_TRUE(CallLine::MayBegin(line.Join(kStart, 2 * kMost - 1, kNever, [] {})));
  line.Join(kStart, 2 * kMost, kNever, [&] { woken = true; });
  EXPECT_EQ(line.Poll(kStart), kStart + kPatience);
  EXPECT_FALSE(woken);
  EXPECT_EQ(line.Poll(kStart + kPatience), kNever);
  EXPECT_TRUE(woken);
}

TEST(CallLine, TheLargestCallHoldsUpTheNextTwiceAsLong) {
  CallLine line(kMost, kPatience);
  line.Join(kStart, 2 * kMost, kNever, [] {});
  const auto next = line.Join(kStart, 2 * kMost, kNever, [] {});
  line.Poll(kStart + 2 * kPatience);
  EXPECT_TRUE(CallLine::MayBegin(next));
}

TEST(CallLine, ShortAndLongCallsDoNotWaitForOneAnother) {
  for (const auto& [many, lone] : {std::pair<size_t, size_t>{64, kMost + 1}, {kMost, 1}, {kMost, 2000}}) {
    CallLine line(kMost);
    while (CallLine::MayBegin(line.Join(kStart, many, kNever, [] {}))) continue;
    EXPECT_TRUE(CallLine::MayBegin(line.Join(kStart, lone, kNever, [] {})));
  }
}

TEST(CallLine, TheOldestGoesFirstOnlyWhileItIsPatient) {
  CallLine line(1);
  std::vector<CallLine::Place> places;
  std::vector<int> order = {0};
  for (int i = 0; i < 5; ++i)
    places.push_back(line.Join(kStart, 1, kStart + kPatience, [&order, i] { order.push_back(i); }));
  for (const Duration waited : {0ms, 99ms, 100ms, 101ms}) {
    CallLine::SetLoad(places[order.back()], 0);
    line.Poll(kStart + waited);
  }
  EXPECT_EQ(order, (std::vector{0, 1, 2, 4, 3}));
}

}  // namespace
}  // namespace kvtarn::client
