// How long relays keep their copies (docs/fan-out.md).
#include "base/fan_out_room.h"
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Relaying : public Scenario {
 protected:
  static constexpr uint32_t kLongPromptBytes = 4'000'000;  // Over six seconds at a crowd's pace.
  static constexpr size_t kReaders = 16;

  Item SavedInNewPool(uint32_t size_bytes) {
    Boot({.metas = 1,
          .nodes = 16,
          .racks = 0,
          .clients = 1,
          .replicas = 0,
          .object_bytes = size_bytes,
          .memory_bytes = uint64_t{8} * size_bytes,
          .link_bytes_per_s = 2000});
    return Saved();
  }

  void ReadInCrowd(const Item& item) {
    size_t restored = 0;
    for (size_t reader = 0; reader < kReaders; ++reader)
      client().Restore({item}, 20s, [&](const ReadResult& result) { restored += result.count; });
    ASSERT_TRUE(RunUntil([&] { return restored == kReaders; }));
  }

  uint64_t Total(uint64_t (wire::NodeStats::*figure)() const) {
    uint64_t total = 0;
    for (const NodeHost& node : world().nodes) total += (node.Stats().*figure)();
    return total;
  }
  uint64_t BytesReceived() { return Total(&wire::NodeStats::payload_bytes_received); }
  uint64_t BytesHeld() { return Total(&wire::NodeStats::memory_used_bytes); }
};

TEST_F(Relaying, ALongPromptCrossesItsTreesOnceThoughItsReadersComeFarApart) {
  const Item item = SavedInNewPool(kLongPromptBytes);
  const uint64_t stored = BytesReceived();
  ReadInCrowd(item);
  const uint64_t relayed = BytesReceived();
  ASSERT_GT(relayed, stored);
  for (int again = 0; again < 3; ++again) {
    RunFor(2 * kTiming.FanOutCopyLife());
    ReadInCrowd(item);
  }
  EXPECT_EQ(BytesReceived(), relayed);
}

TEST_F(Relaying, TheCopiesOfARemovedPromptGoInTimeFromNodesThatHaveNothingElseToDo) {
  const Item item = SavedInNewPool(kLongPromptBytes);
  ReadInCrowd(item);
  const Instant read_at = client().Now();
  ASSERT_TRUE(world().ConfirmsRemove(client(), item));
  RunFor(LongestCopyLife(kTiming) - 1s);
  EXPECT_GT(BytesHeld(), 0);
  RunFor(read_at + Guarded(LongestCopyLife(kTiming)) + kTiming.resend - client().Now());
  EXPECT_EQ(BytesHeld(), 0);
}

TEST_F(Relaying, AShortPromptsCopiesGoSoon) {
  const Item item = SavedInNewPool(kLongPromptBytes / 10);
  const uint64_t stored = BytesHeld();
  ReadInCrowd(item);
  ASSERT_GT(BytesHeld(), stored);
  RunFor(kTiming.FanOutCopyLife() + kTiming.resend);
  EXPECT_EQ(BytesHeld(), stored);
}

// Each client is on a server of its own, and a link needs two seconds for the prompt.
class FeedingReaders : public Scenario {
 protected:
  static constexpr uint32_t kClients = 8;

  FeedingReaders() {
    Boot({.metas = 1,
          .nodes = 24,
          .racks = 0,
          .clients = kClients,
          .replicas = 0,
          .object_bytes = 4000,
          .memory_bytes = 32'000,
          .link_bytes_per_s = 2000});
    item_ = Saved();
    for (size_t i = 0; i < world().nodes.size(); ++i) {
      if (world().nodes[i].Stats().memory_used_bytes() == 0) servers_.push_back(i);
    }
    for (size_t i = 0; i < kClients; ++i) {
      client(i).Kill();
      client(i).settings.local_node = server(i).name();
      client(i).Start();
    }
  }

  NodeHost& server(size_t reader) { return world().nodes[servers_.at(reader)]; }
  void Read(size_t reader) {
    EXPECT_EQ(world().Get(client(reader), item_), StopReason::kNone);
    RunFor(1s);
  }

  Item item_;
  std::vector<size_t> servers_;  // Those that hold none of it.
};

TEST_F(FeedingReaders, OnlyTheServersThatReadAPromptReceiveIt) {
  for (size_t reader = 0; reader < kClients; ++reader) Read(reader);
  EXPECT_TRUE(Reached("reader_feeds_reader"));
  for (size_t i = 0; i < servers_.size(); ++i)
    EXPECT_EQ(server(i).Stats().payload_bytes_received() > 0, i > 0 && i < kClients) << i;
}

TEST_F(FeedingReaders, AReaderDoesWithoutTheEarlierOnesThatHaveJustDied) {
  for (size_t reader = 0; reader + 1 < kClients; ++reader) Read(reader);
  for (size_t reader = 1; reader + 1 < kClients; ++reader) server(reader).CutPower();
  Read(kClients - 1);
  EXPECT_TRUE(Reached("relay_lost_its_source"));
}

TEST_F(FeedingReaders, ARelayWhoseOwnLinkBringsNothingSendsItsReadersOn) {
  Read(0);
  for (const NodeHost& other : world().nodes) world().network.CutPayload(other, server(1));
  client(1).Restore({item_}, 60s, [](auto) {});
  RunFor(300ms);
  const Instant began = client(2).Now();
  EXPECT_EQ(world().Get(client(2), item_, 5s), StopReason::kNone);
  EXPECT_LT(client(2).Now() - began, 2s);
  EXPECT_TRUE(Reached("slow_relay_sent_its_reader_on"));
}

TEST_F(FeedingReaders, AFullQuotaEvictsNothingForCopiesThatNoCrowdNeeds) {
  std::vector<Item> items;
  while (items.size() < 6) {
    ASSERT_EQ(Put(items.emplace_back(world().NewItem(kLimitedNamespace))), PutResult::kStored);
  }
  RunFor(1s);
  world().SetQuota(leader(), 1 << 30);
  RunFor(2s);
  world().SetQuota(leader(), leader().Status().quotas(0).used_bytes() * 21 / 20);
  RunFor(2s);
  item_ = items.back();
  for (size_t reader = 0; reader < kClients; ++reader) {
    Read(reader);
    RunFor(3s);
  }
  EXPECT_EQ(leader().Status().quotas(0).evictions(), 0);
}

}  // namespace
}  // namespace kvtarn::sim
