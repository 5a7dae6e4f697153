// When nodes are told to free a whole space at once.
#include <gmock/gmock.h>

#include "meta/control/record.h"
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

using testing::IsEmpty;

class PurgeTest : public LeaderTest {
 protected:
  PurgeTest() { AddNodes({"a", "b"}); }

  // Whether one covers objects that are 30 s old by the bare calendar, under an age of 10 s.
  bool CoversAged(const StoredCalendar& calendar, bool may_lack_raises = false) {
    for (uint64_t key = 0; key < 1000; ++key) Put(key);
    const uint64_t id = Lookup(0).object().id();
    congested_ = true;
    held_ = may_lack_raises;
    leader_->FollowAges(calendar, calendar.unvoted_before != Epoch{}, may_lack_raises);
    Pass(30s);
    PoolRecord record;
    record.version = 1000;
    record.max_ages["*"].age = 10s;
    leader_->FollowQuotas(record, Incarnation{1});
    Pass(timing_.max_lease + 2s);
    congested_ = false;
    Pass(1s);
    return std::ranges::any_of(nodes_["a"].purges,
                               [&](const wire::Purge& purge) { return purge.spaces(0).before_id() > id; });
  }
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

TEST_F(PurgeTest, ItCoversWhatHasExpired) { EXPECT_TRUE(CoversAged({.skips = {{Epoch{1000}, 5s}}})); }

TEST_F(PurgeTest, ButNotWhatTheCalendarHasSkipped) {
  EXPECT_FALSE(CoversAged({.skips = {{Epoch{1000}, 1min}}}));
}

TEST_F(PurgeTest, NorWhatAwaitsTheVote) { EXPECT_FALSE(CoversAged({.unvoted_before = Epoch{1000}})); }

TEST_F(PurgeTest, NorWhatALostRaiseMaySpare) { EXPECT_FALSE(CoversAged({}, /*may_lack_raises=*/true)); }

TEST(AgeLimit, WithNoFloorAnObjectIsInDoubtAndHasNotExpired) {
  const AgeLimit limit{.age = 1h};
  const Object object{.id = DatedId(Date{1'800'000'000'000'000}, ShardId{})};  // In 2027.
  EXPECT_FALSE(limit.HasExpired(object, Today::NotBefore(Date{})));
  EXPECT_TRUE(limit.MayHaveExpired(object, Today::NotBefore(Date{})));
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
