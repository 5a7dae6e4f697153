#include "meta/leader/removal/free_windows.h"

#include <gtest/gtest.h>

namespace kvtarn::meta {
namespace {

using Ids = std::vector<uint64_t>;

class FreeWindowsTest : public testing::Test {
 protected:
  // Those for which FREE is said.
  Ids Offer(Ids replicas, const std::string& node = "a") {
    std::erase_if(replicas, [&](uint64_t id) { return !windows_.Admit(now_, node, ReplicaId{id}); });
    return replicas;
  }

  Instant now_ = Instant() + 1h;
  FreeWindows windows_{FreeWindows::kFreesPerNode / 4, 1s};
};

TEST_F(FreeWindowsTest, OnlyAnAnswerMakesRoom) {
  EXPECT_EQ(Offer({1, 2, 3, 4, 5, 6}), (Ids{1, 2, 3, 4}));
  EXPECT_EQ(Offer({7}, "b"), Ids{7});
  now_ += 1min;
  EXPECT_EQ(Offer({5, 6}), Ids{});
  EXPECT_FALSE(windows_.TakeNext());
  windows_.Answered(now_, "a", ReplicaId{1});
  EXPECT_EQ(windows_.TakeNext(), ReplicaId{5});
  EXPECT_EQ(Offer({5}), Ids{5});
  EXPECT_FALSE(windows_.TakeNext());
}

TEST_F(FreeWindowsTest, OneThatWasOvertakenIsRepeated) {
  Offer({1, 2, 3, 4});
  windows_.Answered(now_, "a", ReplicaId{2});
  EXPECT_EQ(Offer({1, 3, 4}), Ids{1});
  EXPECT_EQ(Offer({1, 3, 4}), Ids{});
}

TEST_F(FreeWindowsTest, ASilentNodeIsAskedAboutOneAndGetsTheRestOnlyIfTheyWereLost) {
  Offer({1, 2, 3, 4});
  now_ += 1s;
  EXPECT_EQ(Offer({1, 2, 3, 4}), Ids{1});
  windows_.Answered(now_, "a", ReplicaId{1});
  EXPECT_EQ(Offer({2, 3, 4}), Ids{});
  now_ += 1s;
  EXPECT_EQ(Offer({2, 3, 4}), (Ids{2, 3, 4}));
}

TEST_F(FreeWindowsTest, ThoseThatLingerTakeNoPlaceAndOneIsAskedAboutForAll) {
  Offer({1, 2, 3, 4, 5});
  for (const uint64_t id : {1, 2, 3, 4}) windows_.Lingers(now_, "a", ReplicaId{id});
  EXPECT_EQ(windows_.TakeNext(), ReplicaId{5});
  now_ += 1min;
  EXPECT_EQ(Offer({1, 2, 3, 4, 5}), (Ids{1, 5}));
  windows_.Lingers(now_, "a", ReplicaId{1});
  windows_.Answered(now_, "a", ReplicaId{5});
  EXPECT_FALSE(windows_.TakeNext());

  EXPECT_EQ(Offer({1, 2, 3, 4}), Ids{1});
  windows_.Answered(now_, "a", ReplicaId{3});
  windows_.Answered(now_, "a", ReplicaId{1});
  EXPECT_EQ(windows_.TakeNext(), ReplicaId{2});
  EXPECT_EQ(windows_.TakeNext(), ReplicaId{4});
  EXPECT_EQ(Offer({2, 4}), (Ids{2, 4}));
}

}  // namespace
}  // namespace kvtarn::meta
