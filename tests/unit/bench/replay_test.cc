// The harness against stores that misbehave: each fault must show in the report.
#include "bench/replay/replay.h"

#include <gtest/gtest.h>

#include <thread>

#include "bench/replay/summary.h"

namespace kvtarn::bench {
namespace {

enum class Vice {
  kNone,
  kFlipsAByte,
  kWritesNothingTwice,
  kForgets,
  kFailsOnce,
  kFreezesOnce,
  kFlipsAByteWhenIdle
};

class MapStore : public Store {
 public:
  explicit MapStore(Vice vice) : vice_(vice) {}

  void Restore(Restoring call) override {
    const bool now = ++restores_ == 30;
    if (now && vice_ == Vice::kFailsOnce) return call.done(0, StopReason::kUnavailable);
    if (now && vice_ == Vice::kFreezesOnce) std::this_thread::sleep_for(300ms);
    const bool flips =
        idle_ ? vice_ == Vice::kFlipsAByteWhenIdle && restores_ == 40 : vice_ == Vice::kFlipsAByte;
    size_t count = 0;
    for (; count < call.ids.size() && chunks_.contains(call.ids[count]); ++count) {
      if (!idle_ && vice_ == Vice::kWritesNothingTwice && hits_++ > 0) continue;
      std::ranges::copy(chunks_[call.ids[count]], call.buffers[count].begin());
      if (flips) call.buffers[count][777] ^= std::byte{1};
    }
    call.done(count, count == call.ids.size() ? StopReason::kNone : StopReason::kMiss);
  }

  void Publish(Publishing call) override {
    idle_ |= restores_ == 0;
    for (size_t i = 0; i < call.ids.size() && vice_ != Vice::kForgets; ++i)
      chunks_[call.ids[i]] = call.chunks[i];
    call.done(std::vector(call.ids.size(), PutResult::kStored));
  }

 private:
  const Vice vice_;
  bool idle_ = false;  // Serving the lone restores after the trace, which begin with a publish.
  int restores_ = 0;
  int hits_ = 0;
  std::map<uint64_t, std::span<const std::byte>> chunks_;
};

// One chunk, asked for once, and then 40 times from long after it was published.
Report ReplayAgainst(Vice vice) {
  Trace trace = {{0s, {1}, 10'000}};
  for (int i = 1; i <= 40; ++i) trace.push_back({1500ms + i * 1ms, {1}, 10'000});
  ReplayOptions options;
  options.setup.set_parts(1);
  options.setup.set_clients(1);
  options.setup.set_capacity_bytes(1 << 20);
  options.setup.set_seconds(1.54);
  options.setup.set_timeout_s(60);
  const Plan plan = MakePlan(trace, 1, options.setup);
  const Subject subject{
      [vice](const Tape&, std::span<std::byte>, uint32_t) { return std::make_unique<MapStore>(vice); }};
  return Summarize(Replay(plan, Tape(1 << 20, 10'000), subject, options).value());
}

TEST(Replay, AnHonestStoreIsValid) {
  const Report report = ReplayAgainst(Vice::kNone);
  EXPECT_EQ(report["valid"], true);
  EXPECT_EQ(report["restores"]["count"], 40) << "the warm-up is left out";
  EXPECT_EQ(report["hit_rate"]["bytes"], 1.0);
  EXPECT_EQ(report["restores"]["misses_of_saved_data"], 0);
}

TEST(Replay, WrongBytesAreCounted) {
  const Report report = ReplayAgainst(Vice::kFlipsAByte);
  EXPECT_EQ(report["wrong_chunks"], 40);
  EXPECT_EQ(report["valid"], false);
}

TEST(Replay, WrongBytesOnTheIdlePoolAreCountedToo) {
  const Report report = ReplayAgainst(Vice::kFlipsAByteWhenIdle);
  EXPECT_EQ(report["wrong_chunks"], 1);
  EXPECT_EQ(report["valid"], false);
}

TEST(Replay, BytesLeftInARecycledBufferDoNotPass) {
  EXPECT_EQ(ReplayAgainst(Vice::kWritesNothingTwice)["wrong_chunks"], 39);
}

TEST(Replay, AStoreCannotWinByMissing) {
  const Report report = ReplayAgainst(Vice::kForgets);
  EXPECT_EQ(report["valid"], false);
  EXPECT_EQ(report["restores"]["misses_of_saved_data"], 40);
}

TEST(Replay, AnErrorIsAnInfiniteWait) { EXPECT_EQ(ReplayAgainst(Vice::kFailsOnce)["wait_ms"]["p99"], "inf"); }

TEST(Replay, RequestsHeldUpByAnEarlierOneCountTheDelay) {
  EXPECT_GT(ReplayAgainst(Vice::kFreezesOnce)["harness"]["late_p99_ms"], 290);
}

}  // namespace
}  // namespace kvtarn::bench
