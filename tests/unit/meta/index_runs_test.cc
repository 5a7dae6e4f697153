// Runs in the index, against a std::map; and a copy that is made while they change.
#include <gtest/gtest.h>

#include <map>

#include "meta/index/apply_queue.h"

namespace kvtarn::meta {
namespace {

constexpr Instant kNow = Instant{} + 1000s;
constexpr uint64_t kRuns = 600;

bool Apply(Index& index, std::string_view entries) {
  ApplyQueue queue;
  const bool valid = queue.Add(kNow, index, entries);
  queue.Flush();
  return valid;
}

bool Apply(Index& index, const Entry& entry) {
  std::string bytes;
  Encode(kNow, entry, bytes);
  return Apply(index, bytes);
}

// Three runs at a time have the same digests, in different namespaces.
Record NewRun(uint64_t number, uint32_t count, Random& random) {
  std::vector<RunMember> list(count);
  for (uint64_t place = 0; place < count; ++place)
    list[place] = {number / 3, place + 1, {random.Next(), random.Next()}};
  return {.object = {.key = {NamespaceId{number % 3}, number / 3, 0},
                     .id = random.NewId<ObjectId>(),
                     .size_bytes = 100 * count,
                     .wanted_replicas = 2,
                     .member_count = count,
                     .members = RunMembers(std::move(list))},
          .replicas = {{random.NewId<ReplicaId>()}}};
}

class IndexRunsTest : public testing::Test {
 protected:
  // Changes the model, and returns the entry that does the same to an index.
  Entry Change() {
    const Record fresh =
        NewRun(random_.Below(kRuns), static_cast<uint32_t>(2 + random_.Below(kMaxRunMembers - 1)), random_);
    const Key key = fresh.object.key;
    if (!model_.contains(key) || random_.Chance(0.1)) return SetRecord{model_[key] = fresh};
    if (random_.Chance(0.3)) {
      model_.erase(key);
      return EraseRecord{key};
    }
    Record& record = model_[key];
    if (random_.Chance(0.5)) {
      const MemberSet members = random_.Next();
      if ((record.live() & ~members) != 0) record.dropped |= members & record.live();
      return DropMembers{key, members};
    }
    record.replicas = fresh.replicas;
    Record without_list{.object = record.object, .replicas = record.replicas};
    without_list.object.members = {};
    return SetRecord{without_list};
  }

  static void ExpectHolds(const Index& index, const Record& record) {
    const Record found = index.Find(record.object.key).value();
    EXPECT_EQ(index.WithList(found.object), record.object);
    EXPECT_EQ(found.replicas, record.replicas);
    EXPECT_EQ(found.dropped, record.dropped);
    for (uint32_t place = 0; place < record.object.member_count; ++place) {
      const auto home = index.records().HomeOf(record.object.KeyAt(place));
      ASSERT_EQ(home.has_value(), (record.live() & OnlyMember(place)) != 0);
      EXPECT_TRUE(!home ||
                  (home->place == place && home->position == index.records().Locate(record.object.key)));
    }
    EXPECT_FALSE(index.records().HomeOf(record.object.key));
  }

  void ExpectMatches(const Index& index) const {
    ASSERT_EQ(index.records().size(), model_.size());
    uint64_t keys = 0;
    for (const auto& [key, record] : model_) {
      ExpectHolds(index, record);
      keys += record.live_keys();
    }
    EXPECT_EQ(index.records().spaces().objects(), keys);
    EXPECT_EQ(index.short_records(), keys);
    EXPECT_EQ(index.RecordsAt(Slot{}), keys);
  }

  Random random_{1};
  PagePool pages_;
  std::map<Key, Record> model_;
  Index index_{pages_};
};

TEST_F(IndexRunsTest, FollowsAModelAndSoDoesACopyThatIsMadeMeanwhile) {
  for (int i = 0; i < 20'000; ++i) ASSERT_TRUE(Apply(index_, Change()));
  ExpectMatches(index_);

  Index copy(pages_);
  uint64_t cursor = 0;
  int parts = 0;
  for (bool more = true; more; ++parts) {
    for (int i = 0; i < 100; ++i) {
      const Entry entry = Change();
      ASSERT_TRUE(Apply(index_, entry) && Apply(copy, entry));
    }
    std::string part;
    more = index_.Snapshot(kNow, cursor, part);
    ASSERT_TRUE(Apply(copy, part));
  }
  EXPECT_GT(parts, 3);
  ExpectMatches(copy);
}

TEST_F(IndexRunsTest, RefusesRunsThatCannotBe) {
  const std::function<void(Record&)> faults[] = {
      [](Record& run) { run.dropped = 0b1111; }, [](Record& run) { run.object.member_count = 2; },
      [](Record& run) { ++run.object.size_bytes; }, [&](Record& run) { run = NewRun(0, 1, random_); },
      [&](Record& run) { run = NewRun(0, kMaxRunMembers + 1, random_); }};
  for (const auto& spoil : faults) {
    Record run = NewRun(0, 4, random_);
    spoil(run);
    EXPECT_FALSE(Apply(index_, SetRecord{run}));
  }
}

TEST(MemberTable, ShortListsLeaveRoomForLongOnes) {
  PagePool pages;
  MemberTable table(pages);
  const std::vector<RunMember> list(6);
  for (uint32_t run = 0; run < 4; ++run) ASSERT_EQ(table.Add(run, {}, std::span(list).first(2)), 2 * run);
  for (const uint32_t first : {0, 4, 2}) {
    table.Drop(first, 0b11);
    table.Release(first, 2);
  }
  EXPECT_EQ(table.Add(0, {}, list), 0);
}

}  // namespace
}  // namespace kvtarn::meta
