#include "net/seats.h"

#include <gtest/gtest.h>

#include <vector>

namespace kvtarn::net {
namespace {

class SeatsTest : public testing::Test {
 protected:
  Seats::Seated Take(const std::string& token, size_t room) {
    return seats_->Take(std::make_shared<Stream>(io_), token, 1, room);
  }

  asio::io_context io_;
  std::shared_ptr<Seats> seats_ = std::make_shared<Seats>();
};

TEST_F(SeatsTest, TheTokenWithTheMostMakesWayForOthersAndForThePool) {
  std::vector<Seats::Seated> hogs;
  for (int i = 0; i < 4; ++i) hogs.push_back(Take("hog", 4));
  EXPECT_EQ(Take("hog", 4).stream, nullptr);

  Seats::Seated other = Take("other", 4);
  const Seats::Seated pool = Take("", 4);
  ASSERT_TRUE(other.stream && pool.stream);
  for (int i = 0; i < 4; ++i) EXPECT_EQ(hogs[i].stream->aborted(), i >= 2);
  hogs.resize(2);
  EXPECT_EQ(Take("hog", 4).stream, nullptr);
  other = {};
  EXPECT_NE(Take("hog", 4).stream, nullptr);
}

TEST_F(SeatsTest, ThePoolsTokenIsNeverRefused) {
  const Seats::Seated first = Take("", 1), second = Take("", 1);
  ASSERT_TRUE(first.stream && second.stream);
  EXPECT_FALSE(first.stream->aborted());
  EXPECT_EQ(first.buffered, nullptr);
}

TEST_F(SeatsTest, OneTokenHasRoomForAWholeFleetAndNoEndlessMore) {
  static_assert(Seats::kMostOfOneToken >= size_t{4} * 1'800 * 8);
  std::vector<Seats::Seated> fleet;
  for (size_t i = 0; i < Seats::kMostOfOneToken; ++i)
    ASSERT_NE(fleet.emplace_back(Take("fleet", 1 << 20)).stream, nullptr);
  EXPECT_EQ(Take("fleet", 1 << 20).stream, nullptr);

  fleet.front().buffered->Add(int64_t{1} << 30);
  EXPECT_TRUE(fleet.back().buffered->Excludes(64 << 10));
  EXPECT_FALSE(fleet.back().buffered->Excludes(1 << 10));
  EXPECT_FALSE(Take("other", 1 << 20).buffered->Excludes(64 << 10));
}

TEST_F(SeatsTest, APoolTokenThatCanBeReplacedLeavesTheServerItsOwnDescriptors) {
  const auto take = [&] {
    return seats_->Take(std::make_shared<Stream>(io_), "", 1, 2, /*replaceable=*/true);
  };
  const Seats::Seated narrow = Take("narrow", 2), first = take();
  Seats::Seated second = take();
  ASSERT_TRUE(first.stream && second.stream);
  EXPECT_TRUE(narrow.stream->aborted());
  EXPECT_EQ(take().stream, nullptr);
  second = {};
  EXPECT_NE(take().stream, nullptr);
}

}  // namespace
}  // namespace kvtarn::net
