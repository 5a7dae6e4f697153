// Packed objects (docs/packing.md). The ledger makes most of a packing client's Puts fit, and some overflow.
#include <gmock/gmock.h>

#include "sim/scenarios/scenario.h"
#include "wire/convert.h"

namespace kvtarn::sim {
namespace {

using testing::Each;
using Items = std::vector<Item>;

constexpr uint32_t kRawBytes = 1024;

class Packing : public Scenario {
 protected:
  void BootWithStaging(uint64_t bytes) {
    Boot({.nodes = 7,
          .racks = 0,
          .replicas = 0,
          .object_bytes = kRawBytes,
          .block_bytes = 64,
          .memory_bytes = 400'000});
    client().layout = Layout{.block_tokens = 2, .row = 2};
    client().settings.staging_bytes = bytes;
    Restart({&client()});
  }

  Items NewPrompt() {
    Items items;
    for (int group = 0; group < 6; ++group) {
      for (const Item& item : world().NewGroup(5, kRawBytes)) items.push_back(item);
    }
    return items;
  }

  template <typename Result>
  Result Await(const std::optional<Result>& result) {
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    return result.value_or(Result{});
  }
  std::vector<PutResult> Publish(const Items& items, Duration timeout = 20s) {
    std::optional<std::vector<PutResult>> results;
    client().Publish(items, timeout, [&](std::vector<PutResult> given) { results = std::move(given); });
    return Await(results);
  }
  ReadResult Restore(const Items& items, size_t by = 0, Duration timeout = 20s) {
    std::optional<ReadResult> result;
    client(by).Restore(items, timeout, [&](ReadResult given) { result = std::move(given); });
    return Await(result);
  }
};

TEST_F(Packing, KeysThatOverflowPartFromTheirRunAndAreStoredRaw) {
  BootWithStaging(1 << 20);
  const Items prompt = NewPrompt();
  EXPECT_THAT(Publish(prompt), Each(PutResult::kStored));
  EXPECT_TRUE(Reached("client_stores_an_overflow_raw"));
  const client::Counters& written = client().counters();
  EXPECT_EQ(written.bytes_packed + written.bytes_overflowed, prompt.size() * kRawBytes);
  EXPECT_EQ(Restore(prompt, 1).count, prompt.size());
  EXPECT_EQ(client(1).counters().bytes_unpacked, written.bytes_packed);
}

TEST_F(Packing, AKeyGoesOnlyIfANodeCannotUnpackItEither) {
  BootWithStaging(1 << 20);
  const Items prompt = NewPrompt();
  ASSERT_THAT(Publish(prompt), Each(PutResult::kStored));
  const auto run_of = [&](const Item& item) { return world().ledger.ObjectsOf(item.key.key).back(); };
  const Item& item = *std::ranges::find_if(prompt, [&](const Item& each) {
    return run_of(each)->packed && run_of(each)->data_pieces > 1 &&
           run_of(each)->keys.front() != each.key.key;
  });
  const ObjectFacts& run = *run_of(item);
  const auto complain = [&] {
    auto message = std::make_unique<wire::Message>();
    wire::Complaint& complaint = *message->add_complaints();
    ToWire(run.key, complaint.mutable_key());
    complaint.set_replica(Raw(run.replicas.front()->id));
    complaint.set_member(std::ranges::find(run.keys, item.key.key) - run.keys.begin());
    complaint.set_does_not_unpack(true);
    world().network.Send(client(), leader().name(), std::move(message));
    RunFor(2s);
  };
  complain();
  EXPECT_EQ(Restore(prompt).count, prompt.size());

  // With another raw size, the same bytes do not unpack.
  world().history.ExpectCollisions(item.key.key);
  world().network.filter = [](Packet& packet) {
    for (wire::TrialOrder& order : *packet.message->mutable_trial_orders()) {
      if (order.has_unpack()) order.mutable_unpack()->mutable_object()->set_unpacked_bytes(2 * kRawBytes);
    }
    return true;
  };
  complain();
  for (const Item& each : prompt) EXPECT_EQ(Restore({each}).count, &each != &item);
}

TEST_F(Packing, WithHardlyAnyStagingAllCallsStillEnd) {
  BootWithStaging(1);
  const Items first = NewPrompt();
  const Items second = NewPrompt();
  std::optional<std::vector<PutResult>> results;
  client().Publish(first, 20s, [&](std::vector<PutResult> given) { results = std::move(given); });
  EXPECT_THAT(Publish(second), Each(PutResult::kStored));
  EXPECT_THAT(Await(results), Each(PutResult::kStored));
  EXPECT_EQ(Restore(first).count, first.size());
  EXPECT_TRUE(Reached("publish_waits_for_staging"));
  EXPECT_TRUE(Reached("packed_bytes_moved_out_of_their_buffer"));
}

TEST_F(Packing, APublishThatIsNotAnsweredGivesUpItsStaging) {
  BootWithStaging(1);
  const Items stuck = world().NewGroup(5, kRawBytes);
  const auto is_stuck = [&](const wire::Publish& publish) {
    return std::ranges::any_of(
        KeysOf(publish.object().key(), publish.object().members()), [&](const Key& key) {
          return std::ranges::count(stuck, key, [](const Item& item) { return item.key.key; }) > 0;
        });
  };
  Hold([&](const Packet& packet) {
    return !packet.message->publishes().empty() && std::ranges::all_of(packet.message->publishes(), is_stuck);
  });
  client().Publish(stuck, 20s, [](const std::vector<PutResult>&) {});
  RunFor(10ms);
  ASSERT_FALSE(held_.empty());
  EXPECT_THAT(Publish(NewPrompt(), 800ms), Each(PutResult::kStored));
  Release();
}

TEST_F(Packing, NothingIsPackedForKeysThatExist) {
  BootWithStaging(1);
  const Items prompt = NewPrompt();
  std::optional<std::vector<PutResult>> results;
  client(1).Publish(prompt, 20s, [&](std::vector<PutResult> given) { results = std::move(given); });
  EXPECT_THAT(Await(results), Each(PutResult::kStored));
  EXPECT_THAT(Publish(prompt), Each(PutResult::kExists));
  EXPECT_FALSE(Reached("publish_waits_for_staging"));
}

TEST_F(Packing, ARebuiltIndexKnowsWhatIsPacked) {
  BootWithStaging(1 << 20);
  const Items prompt = NewPrompt();
  EXPECT_THAT(Publish(prompt), Each(PutResult::kStored));
  Restart(Metas());
  ASSERT_TRUE(AwaitReady());
  EXPECT_EQ(Restore(prompt, 1).count, prompt.size());
}

// The host's checks judge these: each ends in time, with its buffers left alone, and its bytes right.
TEST_F(Packing, CallsEndAtAnyMomentOfTheirWork) {
  BootWithStaging(4 * kRawBytes);
  const Items saved = NewPrompt();
  EXPECT_THAT(Publish(saved), Each(PutResult::kStored));
  size_t cut_in_the_midst = 0;
  for (Duration timeout = 200us; timeout < 400ms; timeout += timeout / 8) {
    Publish(world().NewGroup(5, kRawBytes), timeout);
    const size_t count = Restore(saved, 0, timeout).count;
    cut_in_the_midst += count > 0 && count < saved.size();
  }
  EXPECT_GT(cut_in_the_midst, 0U);
}

}  // namespace
}  // namespace kvtarn::sim
