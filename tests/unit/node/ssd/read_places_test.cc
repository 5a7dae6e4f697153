#include "node/ssd/read_places.h"

#include <gmock/gmock.h>

namespace kvtarn::node {
namespace {

using testing::ElementsAre;

class ReadPlacesTest : public testing::Test {
 protected:
  bool Take(ReadPlaces::Name name, Reader reader = {}) {
    return places_.Take(name, reader, [this, name] { woken_.push_back(name); });
  }
  // Of a hundred new reads.
  size_t Admitted(Reader reader) {
    size_t admitted = 0;
    for (int i = 0; i < 100; ++i) admitted += Take(next_++, reader);
    return admitted;
  }

  ReadPlaces places_;
  ReadPlaces::Name next_ = 0;
  std::vector<ReadPlaces::Name> woken_;
};

TEST_F(ReadPlacesTest, APlaceGoesToTheOldestThatStillWaitsThoughItHasHadOneBefore) {
  ASSERT_EQ(Admitted({}), 32u);
  places_.Leave(32, {});
  places_.Leave(0, {});
  EXPECT_FALSE(Take(0));
  places_.Leave(1, {});
  places_.Leave(2, {});
  EXPECT_THAT(woken_, ElementsAre(33, 0, 34));
  EXPECT_TRUE(Take(0) && Take(33) && Take(34));
  EXPECT_FALSE(Take(35));
}

TEST_F(ReadPlacesTest, NeitherATokenNorATenantHasThemAll) {
  EXPECT_EQ(Admitted({.tenant = 1, .token = 1}), 16u);
  EXPECT_EQ(Admitted({.tenant = 2, .token = 1}), 0u);
  EXPECT_EQ(Admitted({.tenant = 1, .token = 2}), 8u);
  EXPECT_EQ(Admitted({.tenant = 1, .token = 3}), 0u);
  EXPECT_EQ(Admitted({.tenant = 3, .token = 4}), 4u);
  EXPECT_EQ(Admitted({.tenant = 4, .token = 5}), 2u);
  places_.Leave(400, {.tenant = 3, .token = 4});
  EXPECT_THAT(woken_, ElementsAre(502));
}

TEST_F(ReadPlacesTest, NoNumberOfTokensWhoseReadersTakeNothingKeepsOutAnother) {
  for (uint64_t token = 1; token <= 100; ++token) {
    size_t held = 0;
    for (; Take(next_, {.tenant = 1 + token % 2, .token = token}); ++next_, ++held) {
      if (!places_.Keep(next_)) places_.StepOut(next_);
    }
    ++next_;
    ASSERT_EQ(held, 16u) << "token " << token;
  }
  EXPECT_EQ(Admitted({.tenant = 2, .token = 101}), 8u);
}

TEST_F(ReadPlacesTest, AReadThatHasSteppedOutHasTheNextPlaceWhateverItsTokenHolds) {
  const Reader reader{.tenant = 1, .token = 1};
  ASSERT_EQ(Admitted(reader), 16u);
  Admitted({});
  places_.StepOut(3);
  places_.StepOut(4);
  EXPECT_FALSE(Take(3, reader) || Take(4, reader));
  places_.Leave(3, reader);
  places_.Leave(100, {});
  EXPECT_THAT(woken_, ElementsAre(116, 117, 4));
  EXPECT_TRUE(Take(4, reader));
}

TEST_F(ReadPlacesTest, OnlyAFewKeepTheirPlacesWhileTheyWaitForTheLink) {
  Admitted({});
  for (ReadPlaces::Name name = 0; name < 8; ++name) EXPECT_TRUE(places_.Idle(name));
  EXPECT_FALSE(places_.Idle(8));
  EXPECT_TRUE(Take(0));
  places_.Leave(1, {});
  EXPECT_TRUE(places_.Idle(8) && places_.Idle(9));
  EXPECT_FALSE(places_.Idle(10));
}

}  // namespace
}  // namespace kvtarn::node
