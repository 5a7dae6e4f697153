#include "wire/joint_lookups.h"

#include <gtest/gtest.h>

namespace kvtarn {
namespace {

constexpr uint32_t kShards = 4;

wire::Lookup& AddLookup(wire::Message& batch, uint64_t number) {
  wire::Lookup& lookup = *batch.add_lookups();
  lookup.set_tag(number);
  ToWire(Key{NamespaceId{7}, number * kShards, number}, lookup.mutable_key());
  return lookup;
}

TEST(JointLookups, KeepEveryTagAndKeyInOrder) {
  wire::Message batch;
  for (uint64_t number = 0; number < 130; ++number) {
    AddLookup(batch, number);
    JoinLastLookup(batch, kShards);
  }
  EXPECT_EQ(batch.lookups_size(), 3);
  uint64_t next = 0;
  for (const wire::Lookup& lookup : batch.lookups()) {
    ForEachLookup(lookup, [&](uint64_t tag, const Key& key) {
      EXPECT_EQ(key, (Key{NamespaceId{7}, next * kShards, next}));
      EXPECT_EQ(tag, next++);
    });
  }
  EXPECT_EQ(next, 130);
}

TEST(JointLookups, ThoseThatDifferInAnythingElseStayApart) {
  const std::function<void(wire::Lookup&)> changes[] = {
      [](wire::Lookup& lookup) { lookup.mutable_key()->set_high(1); },
      [](wire::Lookup& lookup) { lookup.mutable_key()->set_name_space(1); },
      [](wire::Lookup& lookup) { lookup.set_term_us(1); },
      [](wire::Lookup& lookup) { lookup.set_will_read(true); },
      [](wire::Lookup& lookup) { lookup.set_local_node("node"); },
      [](wire::Lookup& lookup) { lookup.set_failed_relay(1); },
      [](wire::Lookup& lookup) { lookup.set_machine(1); },
      [](wire::Lookup& lookup) { lookup.set_wish(1); },
      [](wire::Lookup& lookup) { lookup.set_watch_from(1); },
      [](wire::Lookup& lookup) { lookup.set_without_relays(true); },
      [](wire::Lookup& lookup) { lookup.set_intent(wire::Lookup::PROBE); },
      [](wire::Lookup& lookup) { lookup.set_waiting(true); }};
  ASSERT_EQ(wire::Lookup::descriptor()->field_count(), 15)
      << "a new field must be compared before lookups are joined";
  for (const auto& change : changes) {
    wire::Message batch;
    AddLookup(batch, 1);
    change(AddLookup(batch, 2));
    JoinLastLookup(batch, kShards);
    EXPECT_EQ(batch.lookups_size(), 2) << batch.ShortDebugString();
  }
}

TEST(JointLookups, AnOverlongListIsCutShort) {
  wire::Lookup lookup;
  lookup.set_others(std::string(1 << 20, 'x'));
  size_t keys = 0;
  ForEachLookup(lookup, [&](uint64_t, const Key&) { ++keys; });
  EXPECT_EQ(keys, kMaxRunMembers);
  EXPECT_EQ(KeysIn(lookup), keys);
}

}  // namespace
}  // namespace kvtarn
