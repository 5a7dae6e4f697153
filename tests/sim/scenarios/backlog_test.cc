// A client with a backlog of calls opens only some of them, and the rest cost nothing until their turn.
#include <gmock/gmock.h>

#include <set>

#include "sim/scenarios/scenario.h"
#include "wire/joint_lookups.h"

namespace kvtarn::sim {
namespace {

constexpr size_t kCalls = 256;
constexpr size_t kKeys = 64;

class Backlog : public Scenario {
 protected:
  Backlog() { Boot({.replicas = 1, .memory_bytes = 1'000'000}); }

  std::vector<Item> NewPrompt() {
    std::vector<Item> items;
    for (size_t i = 0; i < kKeys; ++i) items.push_back({world().NewItem().key, 8});
    return items;
  }

  void HoldRequests() {
    Hold([this](const Packet& packet) {
      const wire::Message& message = *packet.message;
      return &packet.from == &client() && message.lookups_size() + message.claims_size() > 0;
    });
  }

  // Repeats count too.
  size_t HeldLookups() const {
    size_t count = 0;
    for (const Packet& packet : held_) {
      for (const wire::Lookup& lookup : packet.message->lookups())
        ForEachLookup(lookup, [&](uint64_t, const Key&) { ++count; });
    }
    return count;
  }

  void BeginRestores(Duration timeout) {
    const std::vector<Item> prompt = NewPrompt();
    bool saved = false;
    client().Publish(prompt, 5s, [&](const std::vector<PutResult>&) { saved = true; });
    ASSERT_TRUE(RunUntil([&] { return saved; }));
    HoldRequests();
    for (size_t i = 0; i < kCalls; ++i)
      client().Restore(prompt, timeout, [this](const ReadResult& read) { ends_.push_back(read.stopped_by); });
  }

  std::vector<StopReason> ends_;
};

TEST_F(Backlog, OfRestoresWaitsInLineAndThenClears) {
  BeginRestores(5s);
  RunFor(kTiming.resend / 4);
  EXPECT_EQ(HeldLookups(), client().settings.most_restored_keys);
  RunFor(kTiming.restore_lease);
  Release();
  ASSERT_TRUE(RunUntil([&] { return ends_.size() == kCalls; }));
  EXPECT_THAT(ends_, testing::Each(StopReason::kNone));
}

TEST_F(Backlog, OfRestoresIsTurnedAwayIfItCannotBeginInTime) {
  BeginRestores(kTiming.restore_lease);
  ASSERT_TRUE(RunUntil([&] { return ends_.size() == kCalls; }));
  Release();
  const size_t begun = client().settings.most_restored_keys / kKeys;
  EXPECT_EQ(std::ranges::count(ends_, StopReason::kTimeout), begun);
  EXPECT_EQ(std::ranges::count(ends_, StopReason::kOverloaded), kCalls - begun);
}

TEST_F(Backlog, OfPublishesWaitsInLineAndThenClears) {
  HoldRequests();
  std::vector<PutResult> results;
  for (size_t i = 0; i < kCalls / 4; ++i) {
    client().Publish(NewPrompt(), 30s, [&](const std::vector<PutResult>& puts) {
      results.insert(results.end(), puts.begin(), puts.end());
    });
  }
  RunFor(kTiming.restore_lease);
  std::set<uint64_t> attempts;
  for (const Packet& packet : held_) {
    for (const wire::Claim& claim : packet.message->claims()) attempts.insert(claim.attempt());
  }
  EXPECT_EQ(attempts.size(), client().settings.most_claims);
  Release();
  ASSERT_TRUE(RunUntil([&] { return results.size() == kCalls / 4 * kKeys; }));
  EXPECT_THAT(results, testing::Each(PutResult::kStored));
}

}  // namespace
}  // namespace kvtarn::sim
