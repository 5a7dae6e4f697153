// A probe only looks, and a prefetch brings what is on SSD into memory.
#include "sim/scenarios/scenario.h"

namespace kvtarn::sim {
namespace {

class Prefetch : public Scenario {
 protected:
  static constexpr client::LookupTerms kProbe{wire::Lookup::PROBE};
  static constexpr client::LookupTerms kPrefetch{wire::Lookup::PROBE, wire::Lookup::PREFETCH};
  static constexpr client::LookupTerms kReadAhead{wire::Lookup::LEASE, wire::Lookup::READ_AHEAD};

  ReadResult Ask(const ClientHost::Items& items, client::LookupTerms terms) {
    const auto result = std::make_shared<ReadResult>();
    client().Lookup(
        items, 1s, [result](ReadResult answer) { *result = std::move(answer); }, terms);
    RunFor(1s);
    return *result;
  }
};

TEST_F(Prefetch, AProbeSavesNothingFromEviction) {
  Boot({.nodes = 2});
  const Item item = Saved();
  EXPECT_EQ(Ask({item, NewItem(), item}, kProbe).found, (std::vector{true, false, true}));
  for (int puts = 0; puts < 16; ++puts) {
    Put(world().NewItem());
    Ask({item}, kProbe);
  }
  EXPECT_EQ(Ask({item}, kProbe).stopped_by, StopReason::kMiss);
}

TEST_F(Prefetch, OnlyTheCachedPrefixIsPromoted) {
  Boot({.nodes = 2, .ssd_bytes = 1'000'000});
  const Item head = Saved(), stranded = Saved();
  Demote(head);
  Demote(stranded);
  EXPECT_EQ(Ask({head, NewItem(), stranded}, kPrefetch).in_memory, 0);
  EXPECT_EQ(Ask({head, stranded}, kProbe).in_memory, 1);
  EXPECT_TRUE(ReplicasOf(stranded).empty());
  Ask({stranded}, kReadAhead);
  EXPECT_EQ(Ask({head, stranded}, kProbe).in_memory, 2);
}

TEST_F(Prefetch, NothingIsReadAheadWhileWritesAreScarce) {
  Boot({.nodes = 2, .ssd_bytes = 100'000, .drive_writes_per_day = 1});
  const Item item = Saved();
  Demote(item);
  const Item leaves_room = Saved();
  ASSERT_TRUE(world().ConfirmsRemove(client(), leaves_room));
  Ask({item}, kReadAhead);
  EXPECT_TRUE(ReplicasOf(item).empty());
  Ask({item}, kPrefetch);
  EXPECT_FALSE(ReplicasOf(item).empty());
}

TEST_F(Prefetch, OneThatIsLargerThanTheFreeMemoryWaitsForTheDemotions) {
  Boot({.nodes = 2, .memory_bytes = 32'000, .ssd_bytes = 1'000'000, .drive_writes_per_day = 1e6});
  ClientHost::Items prompt;
  for (int i = 0; i < 16; ++i) prompt.push_back(Saved());
  for (int i = 0; i < 64; ++i) Put(world().NewItem());
  RunFor(2s);
  ASSERT_EQ(Ask(prompt, kPrefetch).in_memory, 0);
  EXPECT_EQ(Ask(prompt, kProbe).in_memory, prompt.size());
}

}  // namespace
}  // namespace kvtarn::sim
