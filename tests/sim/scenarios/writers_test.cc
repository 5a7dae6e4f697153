// Writers of one prompt on slow links (docs/runs.md#writers-share-a-prompt).
#include <gmock/gmock.h>

#include <set>

#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

using enum PutResult;
using testing::Each;
using Items = std::vector<Item>;
using Results = std::vector<PutResult>;

constexpr uint32_t kChunkBytes = 1000;
constexpr uint64_t kLinkBytesPerSecond = 16 * kChunkBytes;
constexpr size_t kChunks = 64;

class Writers : public Scenario {
 protected:
  Writers() {
    Boot({.nodes = 12,
          .racks = 0,
          .clients = 3,
          .replicas = 1,
          .memory_bytes = 200'000,
          .link_bytes_per_s = kLinkBytesPerSecond,
          .least_range_bytes = 100});
    for (size_t i = 0; i < 2; ++i) client(i).endpoint_settings.link.cap_bytes_per_s = kLinkBytesPerSecond;
    Restart({&client(0), &client(1)});
    RunFor(1s);
    prompt_ = world().NewGroup(kChunks, kChunkBytes);
    world().network.filter = [this](const Packet& packet) { return Note(packet); };
  }

  void TearDown() override {
    client(0).endpoint_settings = {};
    Restart({&client(0)});
    Scenario::TearDown();
  }

  const Results& BeginPublish(size_t by, const Items& items, Duration timeout = 30s) {
    Results& results = results_.emplace_back();
    client(by).Publish(items, timeout, [&results](Results given) { results = std::move(given); });
    return results;
  }
  Results Await(const Results& results) {
    EXPECT_TRUE(RunUntil([&] { return !results.empty(); }, 31s));
    return results;
  }
  size_t Cached() {
    std::optional<ReadResult> result;
    client(2).Lookup(prompt_, 5s, [&](ReadResult given) { result = std::move(given); });
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    return result.value_or(ReadResult{}).count;
  }

  Items prompt_;
  std::vector<wire::Publish> publishes_;
  size_t claim_frames_ = 0;  // Those that have nothing but new claims.

 private:
  bool Note(const Packet& packet) {
    const wire::Message& message = *packet.message;
    publishes_.insert(publishes_.end(), message.publishes().begin(), message.publishes().end());
    claim_frames_ += !message.claims().empty() && message.publishes().empty() &&
                     std::ranges::none_of(message.claims(), &wire::Claim::renewal);
    return true;
  }

  std::deque<Results> results_;
};

TEST_F(Writers, TwoShareAPromptOutAndKeepItInOneGroup) {
  const Results& first = BeginPublish(0, prompt_);
  RunFor(100ms);
  Items longer = prompt_;
  longer.push_back(world().NewGroup(1, kChunkBytes).front());
  const Results& second = BeginPublish(1, longer);
  RunFor(2700ms);  // One link would take 4 s.
  EXPECT_EQ(Cached(), kChunks);
  EXPECT_GT(std::ranges::count(Await(first), kStored), kChunks / 3);
  EXPECT_GT(std::ranges::count(Await(second), kStored), kChunks / 3);
  std::set<uint32_t> groups;
  for (const wire::Publish& publish : publishes_) {
    if (publish.object().key().low() != longer.back().key.key.low) groups.insert(publish.object().group());
  }
  EXPECT_EQ(groups.size(), 1U);
}

TEST_F(Writers, OnePassesOverARivalThatHasDiedAndThenTakesItsKeys) {
  BeginPublish(0, prompt_);
  RunFor(50ms);
  client(0).Kill();
  const Results& second = BeginPublish(1, prompt_);
  RunFor(kTiming.claim_term * 3 / 4);
  EXPECT_FALSE(publishes_.empty());
  EXPECT_THAT(Await(second), Each(kStored));
}

TEST_F(Writers, AReaderWaitsForKeysThatAreNotYetClaimedButNotForADeadWriters) {
  const Items tail(prompt_.end() - 8, prompt_.end());
  std::optional<ReadResult> result;
  const auto look_up = [&] {
    result.reset();
    client(2).Lookup(tail, 5s, [&](ReadResult given) { result = std::move(given); });
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    return result.value().being_written;
  };
  BeginPublish(1, prompt_);
  for (int i = 0; i < 10; ++i) {
    RunFor(150ms);
    EXPECT_THAT(look_up(), Each(true));
  }
  client(1).Kill();
  RunFor(kTiming.claim_term + kTiming.resend);
  EXPECT_THAT(look_up(), Each(false));

  BeginPublish(0, prompt_);
  RunFor(100ms);
  result.reset();
  client(2).wait = 10s;
  client(2).Restore(tail, 20s, [&](ReadResult given) { result = std::move(given); });
  ASSERT_TRUE(RunUntil([&] { return result.has_value(); }));
  EXPECT_EQ(result.value().count, tail.size());
}

TEST_F(Writers, OneOnAFarSlowerLinkLeavesToItsRivalWhatItCannotStoreInTime) {
  client(1).endpoint_settings.link.cap_bytes_per_s = kLinkBytesPerSecond / 12;
  Restart({&client(1)});
  RunFor(1s);
  const Items prompt(prompt_.begin(), prompt_.begin() + 40);
  const Results& sound = BeginPublish(0, prompt, 5s);
  RunFor(100ms);
  const Results& slow = BeginPublish(1, prompt, 5s);
  EXPECT_THAT(Await(sound), Each(testing::AnyOf(kStored, kExists)));
  Await(slow);
  EXPECT_EQ(Cached(), prompt.size());
  client(1).endpoint_settings = {};
  Restart({&client(1)});
}

TEST_F(Writers, ALoneOneFillsItsLinkWithShortRunsAndFewFramesOfClaims) {
  const Results& results = BeginPublish(0, prompt_);
  RunFor(4200ms);
  EXPECT_EQ(results, Results(kChunks, kStored));
  for (const wire::Publish& publish : publishes_)
    EXPECT_LE(publish.object().size_bytes(), kLinkBytesPerSecond / 8);
  EXPECT_LE(claim_frames_, 4U);
}

TEST_F(Writers, OneThatTimesOutLosesItsTail) {
  const Results results = Await(BeginPublish(0, prompt_, 2s));
  EXPECT_GE(Cached(), kChunks / 3);
  EXPECT_EQ(results.back(), kRefused);
}

TEST_F(Writers, OneThatCannotReachThePoolDoesNotLearnThatForEachWindow) {
  for (Process* meta : Metas()) meta->Kill();
  const Results& results = BeginPublish(0, prompt_);
  RunFor(3 * kTiming.Failover());
  EXPECT_EQ(results, Results(kChunks, kRefused));
}

TEST_F(Writers, APublishIsHastenedOnlyOnceAReaderHasMissedIt) {
  const Results& results = BeginPublish(0, prompt_);
  RunFor(1s);
  EXPECT_FALSE(Reached("publish_is_wanted"));
  EXPECT_LT(Cached(), kChunks);
  RunFor(kTiming.claim_term / 2);
  EXPECT_TRUE(Reached("open_write_hastened"));
  EXPECT_THAT(Await(results), Each(kStored));
}

}  // namespace
}  // namespace kvtarn::sim
