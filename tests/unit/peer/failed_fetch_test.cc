// The policy for a failed fetch, as a table.
#include "peer/failed_fetch.h"

#include <gtest/gtest.h>

namespace kvtarn {
namespace {

constexpr Timing kTiming;
constexpr Instant kStart = Instant() + 24h;

TEST(FailedFetch, ACancelSaysOnlyWhatItsAskerHeldAgainstTheSource) {
  EXPECT_EQ(EndingOf({.status = wire::CANCELLED}, Ending::kNoNews), Ending::kNoNews);
  EXPECT_EQ(EndingOf({.status = wire::CANCELLED}, Ending::kStalled), Ending::kStalled);
  EXPECT_EQ(EndingOf({.status = wire::OK}, Ending::kStalled), Ending::kDelivered);
  EXPECT_EQ(EndingOf({.status = wire::BROKEN}, Ending::kNoNews), Ending::kBroke);
  EXPECT_EQ(EndingOf({.status = wire::CANCELLED}, std::nullopt), Ending::kBroke) << "no node may say so";
}

TEST(FailedFetch, DoubtLastsAsLongAsTheEndingDeserves) {
  const struct {
    Ending ending;
    Duration doubt;
  } rows[] = {
      {Ending::kDelivered, 0s}, {Ending::kNoNews, 0s},  {Ending::kRefused, 0s}, {Ending::kTurnedAway, 0s},
      {Ending::kBadCopy, 0s},   {Ending::kLate, 250ms}, {Ending::kStalled, 3s}, {Ending::kBroke, 3s},
  };
  for (const auto& row : rows) {
    SCOPED_TRACE(static_cast<int>(row.ending));
    SourceRecord record;
    record.Note(kStart, row.ending, kTiming);
    EXPECT_EQ(record.InDoubt(kStart + std::max<Duration>(row.doubt - 1ns, 0s)), row.doubt > 0s);
    EXPECT_FALSE(record.InDoubt(kStart + row.doubt));
    record.Note(kStart, Ending::kDelivered, kTiming);
    EXPECT_TRUE(record.IsBlank(kStart));
  }
}

TEST(FailedFetch, SourcesInDoubtAreTriedInTurnAfterTheOthers) {
  SourceRecords records(kTiming);
  records.Note(kStart, "older", Ending::kBroke);
  records.Note(kStart + 1s, "newer", Ending::kStalled);
  const auto rank = [&](const Address& node, Duration at) { return records.Of(node).Rank(kStart + at); };
  EXPECT_LT(rank("sound", 2s), rank("older", 2s));
  EXPECT_LT(rank("older", 2s), rank("newer", 2s));
  EXPECT_EQ(rank("sound", 4s), rank("newer", 4s));
  EXPECT_EQ(records.OthersInDoubt(kStart + 2s, "newer"), 1);
}

TEST(FailedFetch, ACopyWaitsLongerForASourceThatHasStalledUntilItDelivers) {
  SourceRecords records(kTiming);
  const auto extra = [&](Duration spent) { return records.Of("a").ExtraPatience(kStart, spent, kTiming); };
  EXPECT_EQ(extra(1s), 3s);
  records.Note(kStart, "a", Ending::kBroke);
  EXPECT_EQ(extra(0s), 0s);
  for (const int stalls : {1, 2, 3, 3}) {
    records.Note(kStart, "a", Ending::kStalled);
    EXPECT_EQ(extra(0s), stalls * kTiming.write_stall);
  }
  EXPECT_EQ(extra(1h), 1min);
  records.Note(kStart, "a", Ending::kDelivered);
  EXPECT_EQ(extra(0s), 0s);
}

}  // namespace
}  // namespace kvtarn
