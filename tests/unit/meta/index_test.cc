// The index against a std::map, and copies of it against each other.
#include "meta/index/index.h"

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <thread>

#include "base/random.h"
#include "meta/index/apply_queue.h"

namespace kvtarn::meta {
namespace {

constexpr Instant kStart = Instant{} + 1000s;
constexpr uint32_t kSlots = 700;  // More than one part of a snapshot holds.

// Draws entries from a small universe, so that they keep meeting the same records.
class Entries {
 public:
  Entries(uint64_t seed, uint64_t keys) : random_(seed), keys_(keys) {}

  Entry Next(Instant now) {
    switch (random_.Below(10)) {
      case 0:
      case 1:
        return Lease{AnyKey(), Soon(now)};
      case 2:
        return EraseRecord{AnyKey()};
      case 3:
        return SetSession{AnySlot(),
                          {static_cast<Session::State>(random_.Below(4)), random_.NewId<SessionId>(),
                           random_.NewId<Incarnation>(), std::string(random_.Below(40), 'n')}};
      case 4:
        if (random_.Chance(0.2)) return EraseTombstone{AnyTombstone()};
        return SetTombstone{AnyTombstone(), {AnyKey(), Soon(now), Tombstone::Until::kFreed, {"node"}}};
      default:
        return SetRecord{AnyRecord(now)};
    }
  }

  // Keys share their halves and differ in namespace, as no honest digests would.
  Key AnyKey() {
    const uint64_t number = random_.Below(keys_);
    return {NamespaceId{number % 3}, number / 3 % 50, number / 150};
  }

 private:
  Instant Soon(Instant now) { return now + 1ms * (1 + random_.Below(10'000)); }
  Slot AnySlot() { return static_cast<Slot>(random_.Below(random_.Chance(0.5) ? 3 : kSlots)); }
  ReplicaId AnyTombstone() { return ReplicaId{random_.Below(2000) * 0x9e3779b97f4a7c15}; }

  Record AnyRecord(Instant now) {
    Record record{.object = {.key = AnyKey(),
                             .generation = Generation{random_.Below(3)},
                             .id = random_.NewId<ObjectId>(),
                             .size_bytes = static_cast<uint32_t>(1 + random_.Below(kMaxObjectBytes)),
                             .wanted_replicas = static_cast<uint32_t>(1 + random_.Below(kMaxWantedReplicas)),
                             .checksum = {random_.Next(), random_.Next()}},
                  .used_at = now - 1ms * random_.Below(60'000),
                  .leased_until = Soon(now)};
    record.object.group = static_cast<GroupId>(random_.Next());
    record.object.data_pieces = static_cast<uint32_t>(1 + random_.Below(kMaxDataPieces));
    if (record.object.has_parity())
      record.object.wanted_replicas =
          static_cast<uint32_t>(record.object.data_pieces + 1 + random_.Below(kMaxParities));
    record.uses = static_cast<uint8_t>(random_.Below(kMostUses + 1));
    for (uint64_t i = random_.Below(9); i < 9; ++i) {
      record.replicas.push_back({random_.NewId<ReplicaId>(), AnySlot(), static_cast<Tier>(random_.Below(2))});
    }
    return record;
  }

  Random random_;
  uint64_t keys_;
};

using Model = std::map<Key, Record>;

void ApplyToModel(Instant now, const Entry& entry, Model& model) {
  if (const auto* lease = std::get_if<Lease>(&entry); lease && model.contains(lease->key)) {
    model[lease->key].used_at = now;
    model[lease->key].uses += model[lease->key].uses < kMostUses;
    model[lease->key].leased_until = std::max(model[lease->key].leased_until, lease->until);
  } else if (const auto* set = std::get_if<SetRecord>(&entry)) {
    Record& record = model[set->record.object.key];
    const Instant before = std::exchange(record, set->record).leased_until;
    record.leased_until = std::max(record.leased_until, before);
  } else if (const auto* erase = std::get_if<EraseRecord>(&entry)) {
    model.erase(erase->key);
  }
}

void ExpectMatches(Instant now, const Index& index, const Model& model) {
  ASSERT_EQ(index.records().size(), model.size());
  uint64_t short_records = 0;
  uint64_t fragments = 0;
  uint64_t leased_now = 0;
  uint64_t leased_a_tick_on = 0;
  std::map<Slot, uint32_t> records_at;
  for (const auto& [key, record] : model) {
    ASSERT_EQ(index.Find(key), record) << ToString(key);
    std::set<Slot> slots;
    for (const Replica& replica : record.replicas) slots.insert(replica.slot);
    for (const Slot slot : slots) ++records_at[slot];
    std::set<uint32_t> pieces;
    for (const Replica& replica : record.replicas) pieces.insert(record.object.PieceOf(replica.id));
    const size_t held = record.object.has_parity() ? pieces.size() : slots.size();
    fragments += held < record.object.data_pieces;
    short_records += held >= record.object.data_pieces && held < record.object.wanted_replicas;
    leased_now += record.leased_until > now;
    leased_a_tick_on += record.leased_until > now + 64ms;
  }
  EXPECT_EQ(index.short_records(), short_records);
  EXPECT_EQ(index.fragments(), fragments);
  for (uint32_t i = 0; i < index.slot_count(); ++i) ASSERT_EQ(index.RecordsAt(Slot{i}), records_at[Slot{i}]);
  EXPECT_LE(index.LiveLeases(now), leased_now);
  EXPECT_GE(index.LiveLeases(now), leased_a_tick_on);
}

bool Apply(Index& index, Instant now, std::string_view entries) {
  ApplyQueue queue;
  const bool valid = queue.Add(now, index, entries);
  queue.Flush();
  return valid;
}

std::string Encoded(Instant now, const Entry& entry) {
  std::string bytes;
  Encode(now, entry, bytes);
  return bytes;
}

TEST(Index, FollowsAModelThroughItsEncodedLog) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    Entries entries(seed, seed * seed * seed * 100);
    PagePool pages;
    Index index(pages);
    Model model;
    Instant now = kStart;
    for (int step = 1; step <= 40'000; ++step, now += 1ms) {
      const Entry entry = entries.Next(now);
      ASSERT_TRUE(Apply(index, now, Encoded(now, entry)));
      ApplyToModel(now, entry, model);
      const Key key = entries.AnyKey();
      ASSERT_EQ(index.Find(key).has_value(), model.contains(key));
      if (step % 10'000 == 0) ExpectMatches(now, index, model);
    }
  }
}

TEST(Index, EntriesThatAnotherThreadAppliesKeepTheirOrder) {
  Entries entries(1, 500);
  PagePool pages;
  Index index(pages);
  Model model;
  std::vector<std::jthread> threads;
  ApplyQueue queue;
  queue.set_executor([&](std::packaged_task<void()> task) { threads.emplace_back(std::move(task)); });
  Instant now = kStart;
  for (int step = 1; step <= 40'000; ++step, now += 1ms) {
    const Entry entry = entries.Next(now);
    ASSERT_TRUE(queue.Add(now, index, Encoded(now, entry)));
    ASSERT_FALSE(queue.Add(now, index, Encoded(now, entries.Next(now)) + '\xff'));
    ApplyToModel(now, entry, model);
    if (step % 10'000 != 0) continue;
    queue.Flush();
    ExpectMatches(now, index, model);
  }
  EXPECT_GE(threads.size(), 4);
}

TEST(Index, ASnapshotTakenWhileItChangesMakesAnEqualCopy) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Entries entries(seed, 6'000);
    PagePool pages;
    Index leader(pages);
    Index learner(pages);
    Model model;
    const auto change = [&](int count, bool joined) {
      std::string log;
      for (int i = 0; i < count; ++i) {
        const Entry entry = entries.Next(kStart);
        leader.Apply(kStart, entry);
        ApplyToModel(kStart, entry, model);
        Encode(kStart, entry, log);
      }
      ASSERT_TRUE(!joined || Apply(learner, kStart, log));
    };
    leader.Apply(kStart, SetGrace{kStart + 5s});
    change(15'000, false);

    uint64_t cursor = 0;
    int parts = 0;
    for (bool more = true; more; ++parts) {
      std::string part;
      more = leader.Snapshot(kStart, cursor, part);
      EXPECT_LT(part.size(), 256 * 1024);
      ASSERT_TRUE(Apply(learner, kStart, part));
      change(300, true);
    }

    EXPECT_GT(parts, 8);
    ExpectMatches(kStart, learner, model);
    EXPECT_EQ(learner.grace_until(), kStart + 5s);
    EXPECT_TRUE(learner.tombstones() == leader.tombstones());
    ASSERT_EQ(learner.slot_count(), leader.slot_count());
    for (uint32_t i = 0; i < leader.slot_count(); ++i) {
      ASSERT_EQ(learner.session(Slot{i}), leader.session(Slot{i}));
    }
  }
}

TEST(Index, ACopyCountsALeaseFromWhenItLearnedOfIt) {
  const Record record{.object = {.size_bytes = 1, .wanted_replicas = 1}, .replicas = {{ReplicaId{1}}}};
  const Instant elsewhere = kStart + 500h;
  PagePool pages;
  Index backup(pages);
  ASSERT_TRUE(Apply(backup, elsewhere, Encoded(kStart, SetRecord{record})));
  EXPECT_LT(backup.Find({})->leased_until, elsewhere);
  ASSERT_TRUE(Apply(backup, elsewhere + 1s, Encoded(kStart, Lease{{}, kStart + 2s + 1ns})));
  EXPECT_EQ(backup.Find({})->leased_until, elsewhere + 3s + 10us);
}

TEST(Index, RejectsEveryTruncatedEntryAndSurvivesNoise) {
  Entries entries(1, 100);
  Random random(2);
  for (int i = 0; i < 300; ++i) {
    std::string bytes = Encoded(kStart, entries.Next(kStart));
    PagePool pages;
    Index index(pages);
    for (size_t size = 1; size < bytes.size(); ++size)
      ASSERT_FALSE(Apply(index, kStart, bytes.substr(0, size)));
    EXPECT_EQ(index.records().size(), 0);
    bytes[random.Below(bytes.size())] = static_cast<char>(random.Next());
    Apply(index, kStart, bytes);
    ASSERT_TRUE(Apply(index, kStart, Encoded(kStart, entries.Next(kStart))));
  }
}

}  // namespace
}  // namespace kvtarn::meta
