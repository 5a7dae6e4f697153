#include "meta/control/give_back.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace kvtarn::meta {
namespace {

class GiveBackTest : public testing::Test {
 protected:
  using Edit = std::function<void(PoolRecord&)>;

  PoolRecord InNewEra(const PoolRecord& record, const Edit& edit = nullptr, uint64_t past = 0) {
    PoolRecord next = record;
    next.BeginEra(random_.Next(), past);
    if (edit) edit(next);
    next.Succeed(record);
    return ParseRecord(Serialize(next)).value();
  }
  PoolRecord Given(const PoolRecord& record, const PoolRecord& lost) {
    return InNewEra(
        record, [&](PoolRecord& next) { GiveBack(lost, next); }, lost.version);
  }
  PoolRecord WithQuota(const PoolRecord& record, const std::string& pattern, uint64_t limit_bytes) {
    return InNewEra(record, [&](PoolRecord& next) {
      next.quotas[pattern] = limit_bytes;
      next.quota_changed_in[pattern] = next.version + 1;
    });
  }

  Random random_{1};
  const PoolRecord backup_ = InNewEra({.id = PoolId{1}, .shards = {ShardRecord{}}});
};

TEST_F(GiveBackTest, ALostEraRanksLowestAndThenJustAfterTheOneThatItFollowed) {
  const PoolRecord lost = InNewEra(InNewEra(InNewEra(backup_)));
  const PoolRecord restored = InNewEra(backup_);
  EXPECT_TRUE(restored.eras.Before(lost.version, backup_.version));

  const PoolRecord mended = Given(restored, lost);
  EXPECT_TRUE(mended.eras.Before(backup_.version, lost.version));
  EXPECT_TRUE(mended.eras.Before(lost.version, restored.version));
  EXPECT_TRUE(mended.IsHeld(Epoch{backup_.version}) && mended.IsHeld(Epoch{lost.version}));
  EXPECT_FALSE(mended.IsHeld(Epoch{restored.version}));
  EXPECT_GT(mended.version, lost.version);
}

TEST_F(GiveBackTest, ASecondRestoreKeepsTheOrderThatTheFirstFound) {
  const PoolRecord first_lost = InNewEra(InNewEra(InNewEra(backup_)));
  const PoolRecord second_lost = InNewEra(backup_);
  const PoolRecord mended = Given(InNewEra(backup_), Given(second_lost, first_lost));
  EXPECT_TRUE(mended.eras.Before(first_lost.version, second_lost.version));
  EXPECT_TRUE(AccountsFor(mended, first_lost.version));
}

TEST_F(GiveBackTest, MoreNewsOfALossThatWasReleasedHoldsNothing) {
  const PoolRecord lost = InNewEra(backup_);
  PoolRecord released = Given(InNewEra(backup_), lost);
  released.holding = false;
  EXPECT_FALSE(Given(released, InNewEra(InNewEra(InNewEra(lost)))).holding);
}

TEST_F(GiveBackTest, EachOfTwoLossesIsHeldOnceWhicheverIsShownFirst) {
  const PoolRecord older = InNewEra(backup_);
  const PoolRecord second_backup = InNewEra(backup_);
  const PoolRecord later = InNewEra(second_backup);
  for (const auto& [first, second] : {std::pair(older, later), std::pair(later, older)}) {
    PoolRecord record = Given(InNewEra(second_backup), first);
    const uint64_t first_hold = record.hold();
    record.holding = false;
    EXPECT_FALSE(AccountsFor(record, second.version));
    record = Given(record, second);
    EXPECT_GT(record.hold(), first_hold);
    record.holding = false;
    EXPECT_FALSE(Given(Given(record, InNewEra(first)), InNewEra(second)).holding);
  }
}

TEST_F(GiveBackTest, ALostHoldOfAnOlderLossComesBackUnlessItWasReleased) {
  const PoolRecord second_backup = InNewEra(backup_);
  PoolRecord noticed = Given(second_backup, InNewEra(backup_));
  PoolRecord released = InNewEra(second_backup, [](PoolRecord& next) { HoldBefore(next.version, next); });
  released.holding = false;
  EXPECT_TRUE(Given(released, noticed).holding);
  noticed.holding = false;
  EXPECT_FALSE(Given(released, noticed).holding);
}

TEST_F(GiveBackTest, AChangeOfAQuotaSinceTheRestoreStands) {
  const PoolRecord backup = WithQuota(WithQuota(backup_, "a/*", 1), "e/x", 1);
  PoolRecord lost = WithQuota(WithQuota(backup, "a/*", 0), "e/x", 0);
  for (const char* pattern : {"b/*", "c/*", "d/*", "e/*"}) lost = WithQuota(lost, pattern, 2);
  const PoolRecord restored = WithQuota(WithQuota(WithQuota(backup, "b/*", 3), "c/*", 0), "d/x", 3);
  using testing::Pair;
  EXPECT_THAT(Given(restored, lost).quotas,
              testing::ElementsAre(Pair("b/*", 3), Pair("d/x", 3), Pair("e/*", 2)));
}

TEST_F(GiveBackTest, ErasTakeBoundedRoomAndForgottenOnesRaiseNoAlarm) {
  PoolRecord record = backup_;
  for (size_t i = 0; i < Eras::kMostKept + 100; ++i, ++record.version) record.BeginEra(random_.Next());
  EXPECT_EQ(record.eras.by_rank().size(), Eras::kMostKept);
  EXPECT_LT(Serialize(record).size(), 32 << 10);
  EXPECT_TRUE(record.Contains(backup_.version));
  EXPECT_TRUE(record.eras.Before(backup_.version, record.eras.floor()));
  EXPECT_TRUE(record.eras.Before(record.eras.floor(), record.eras.by_rank().front().base + 1));
}

TEST_F(GiveBackTest, ALostEraThatIsForgottenKeepsItsOrderAndRaisesNoAlarm) {
  const PoolRecord lost = InNewEra(InNewEra(InNewEra(backup_)));
  PoolRecord record = Given(InNewEra(backup_), lost);
  const uint64_t later = record.version;
  for (size_t i = 0; i < Eras::kMostKept + 10; ++i) {
    record.BeginEra(random_.Next());
    ++record.version;
    EXPECT_TRUE(record.eras.Before(backup_.version, lost.version)) << i;
    EXPECT_TRUE(record.eras.Before(lost.version, later)) << i;
    EXPECT_TRUE(AccountsFor(record, lost.version)) << i;
  }
}

TEST_F(GiveBackTest, AHistoryThatHasForgottenTheBackupStillRanksAfterIt) {
  const PoolRecord early = InNewEra(backup_);
  PoolRecord lost = early;
  for (size_t i = 0; i < Eras::kMostKept + 10; ++i, ++lost.version) lost.BeginEra(random_.Next());
  const PoolRecord recovered = InNewEra(backup_, [](PoolRecord& next) { HoldBefore(next.version, next); });
  const Eras eras = Given(recovered, lost).eras;
  EXPECT_TRUE(eras.Before(backup_.version, early.version));
  EXPECT_TRUE(eras.Before(early.version, lost.version));
  EXPECT_TRUE(eras.Before(lost.version, recovered.version));
}

TEST_F(GiveBackTest, ACallAfterTheRestoreOutranksLostOnesWhenAllAreForgotten) {
  const PoolRecord lost = InNewEra(InNewEra(InNewEra(backup_)));
  const PoolRecord restored = InNewEra(backup_);
  PoolRecord record = Given(restored, lost);
  for (size_t i = 0; i < Eras::kMostKept; ++i, ++record.version) record.BeginEra(random_.Next());
  EXPECT_TRUE(InNewEra(record).eras.Before(lost.version, restored.version));
}

TEST_F(GiveBackTest, AStampIsKeptForAsLongAsItsEra) {
  PoolRecord late = backup_;
  late.Succeed(backup_);
  PoolRecord record = late;
  for (size_t i = 1; i < Eras::kMostKept; ++i, ++record.version) record.BeginEra(random_.Next());
  EXPECT_FALSE(record.Contains(record.Distinct(late.version, late.stamp + 1)));
}

TEST_F(GiveBackTest, ARemovalOfAQuotaStandsThoughItIsForgotten) {
  const auto with_forgotten_removal = [&](PoolRecord record) {
    for (size_t i = 0; i < Remembered().removed_quotas; ++i) record = WithQuota(record, std::to_string(i), 0);
    record.quotas.erase("a/*");
    record.quota_changed_in.erase("a/*");
    return record;
  };
  const PoolRecord limited = WithQuota(backup_, "a/*", 1);
  EXPECT_TRUE(Given(limited, with_forgotten_removal(limited)).quotas.empty());
  EXPECT_TRUE(Given(with_forgotten_removal(backup_), limited).quotas.empty());
}

TEST_F(GiveBackTest, AShortListOfRemovalsStillShowsThatSomeWereForgotten) {
  const PoolRecord limited = WithQuota(backup_, "a/*", 1);
  PoolRecord lost = WithQuota(limited, "b/*", 0);
  lost.quotas.erase("a/*");
  lost.quota_changed_in.erase("a/*");
  lost.quota_removals_listed_from = lost.quota_changed_in.at("b/*");
  EXPECT_EQ(ParseRecord(Serialize(lost)).value_or(backup_).quota_removals_listed_from,
            lost.quota_removals_listed_from);
  EXPECT_TRUE(Given(limited, lost).quotas.empty());
  EXPECT_TRUE(Given(Given(backup_, lost), limited).quotas.empty());
}

}  // namespace
}  // namespace kvtarn::meta
