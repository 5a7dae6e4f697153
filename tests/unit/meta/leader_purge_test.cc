// When nodes are told to free a whole space at once.
#include <gmock/gmock.h>

#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

using testing::IsEmpty;

class PurgeTest : public LeaderTest {
 protected:
  PurgeTest() { AddNodes({"a", "b"}); }
};

TEST_F(PurgeTest, NoneIsNeededIfTheSweeperKeepsUp) {
  const wire::Target replica = Put(1).front();
  ClearNamespace();
  Pass(3 * timing_.max_lease);
  EXPECT_FALSE(Holds(replica));
  EXPECT_THAT(nodes_["a"].purges, IsEmpty());
}

TEST_F(PurgeTest, EveryNodeGetsOneOnceNoLeaseCanRemainIfFreesAreBehind) {
  for (uint64_t key = 0; key < 1000; ++key) Put(key);
  const wire::Object object = Lookup(0, timing_.max_lease).object();
  congested_ = true;
  ClearNamespace();
  Pass(timing_.max_lease);
  EXPECT_THAT(nodes_["a"].purges, IsEmpty());
  Pass(1s);
  congested_ = false;
  Pass(1s);
  for (const char* node : {"a", "b"}) {
    ASSERT_EQ(nodes_[node].purges.size(), 1);
    const wire::Purge& purge = nodes_[node].purges.front();
    EXPECT_EQ(purge.scope().session(), nodes_[node].session);
    ASSERT_EQ(purge.spaces_size(), 1);
    EXPECT_EQ(purge.spaces(0).generation(), object.generation());
    EXPECT_EQ(purge.spaces(0).epoch(), object.epoch());
    EXPECT_GT(purge.spaces(0).before_id(), object.id());
  }
}

TEST(AgeLimit, EveryIdBelowItsBoundHasExpired) {
  const Today today{.date = Date{ToMicros(100s)}};
  EXPECT_EQ(AgeLimit().ExpiredBelow(today), ObjectId{});
  for (const AgeLimit limit : {AgeLimit{.age = 10s}, AgeLimit{.expired_before = Date{ToMicros(90s)}},
                               AgeLimit{.age = 50s, .expired_before = Date{ToMicros(90s)}}}) {
    const ObjectId bound = limit.ExpiredBelow(today);
    EXPECT_TRUE(limit.HasExpired({.id = ObjectId{Raw(bound) - 1}}, today));
    EXPECT_TRUE(limit.HasExpired({.id = ObjectId{1}}, today));
    EXPECT_FALSE(limit.HasExpired({.id = ObjectId{Raw(bound) + (1 << kShardBitsOfId)}}, today));
  }
}

}  // namespace
}  // namespace kvtarn::meta
