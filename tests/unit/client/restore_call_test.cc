#include <gtest/gtest.h>

#include "client/client_actor.h"
#include "wire/convert.h"

namespace kvtarn::client {
namespace {

// Transfers that advance only when the test says so.
struct HeldMover final : Mover {
  TransferId Start(Transfer, Done) override {
    moved.push_back(0);
    return TransferId{moved.size() - 1};
  }
  void Cancel(TransferId) override { ++cancelled; }
  uint64_t BytesMoved(TransferId id) const override { return moved[Raw(id)]; }

  std::vector<uint64_t> moved;
  int cancelled = 0;
};

TEST(RestoreCall, ReadsOnFromANodeThatIsCalledAbsentOnlyWhileSomeStreamAdvances) {
  Instant now = Instant() + 1h;
  Random random(1);
  HeldMover mover;
  Counters counters;
  LinkQueues links;
  ClientActor client({.seeds = {"meta"}}, random, mover, links, counters);
  wire::Message map;
  map.mutable_map()->add_shards()->set_leader("meta");
  map.mutable_map()->mutable_shards(0)->set_epoch(1);
  client.Receive(now, "meta", map);

  std::vector<std::byte> buffer(2 << 20);
  const auto buffer_for = [&](size_t) { return Pieces{buffer}; };
  client.Restore({CallId{1}, now, now + 1min}, {.keys = {HashedKey{}}, .buffers = {buffer_for}},
                 [](ReadResult) {});

  // The first lookup hits, and every renewal finds the holder absent.
  const auto pass = [&](Duration duration, bool one_advances) {
    for (const Instant end = now + duration; now < end; now += 10ms) {
      if (one_advances) mover.moved.at(0) += 1000;
      client.Poll(now);
      wire::Message answers;
      for (const wire::Lookup& lookup : client.outbox().To("meta").lookups()) {
        wire::LookupAnswer& answer = *answers.add_lookup_answers();
        answer.set_tag(lookup.tag());
        answer.set_outcome(mover.moved.empty() ? wire::LookupAnswer::HIT : wire::LookupAnswer::UNAVAILABLE);
        ToWire(Key{}, answer.mutable_object()->mutable_key());
        answer.mutable_object()->set_size_bytes(buffer.size());
        answer.add_locations()->set_node("node");
      }
      client.outbox() = {};
      client.Receive(now, "meta", answers);
    }
  };
  pass(50ms, false);
  ASSERT_EQ(mover.moved.size(), 2u);
  pass(1s, true);
  EXPECT_EQ(mover.cancelled, 0);
  pass(800ms, false);
  EXPECT_EQ(mover.cancelled, 2);
}

}  // namespace
}  // namespace kvtarn::client
