// A narrow token's requests are read only as fast as time or payload pays for them.
#include "peer/sockets/request_budgets.h"

#include <gtest/gtest.h>

namespace kvtarn {
namespace {

constexpr Instant kStart = Instant() + 1h;
constexpr uint64_t kToken = 7;

TEST(RequestBudgetsTest, HoldsBackOnlyTheTokenThatHasSpentItsSavings) {
  RequestBudgets budgets;
  budgets.Charge(kStart, kToken, RequestBudgets::kSavedBytes, 0);
  EXPECT_LE(budgets.PaidAt(kToken), kStart);
  budgets.Charge(kStart, kToken, 1, 0);
  EXPECT_GT(budgets.PaidAt(kToken), kStart);
  EXPECT_LE(budgets.PaidAt(kToken + 1), kStart);
}

TEST(RequestBudgetsTest, ResumesConnectionsOneByOneOnceTheDebtIsPaid) {
  RequestBudgets budgets;
  std::vector<uint64_t> resumed;
  const auto resume = [&](ConnectionId id) { resumed.push_back(Raw(id)); };
  budgets.Charge(kStart, kToken, RequestBudgets::kSavedBytes + RequestBudgets::kHeaderBytesPerSecond, 0);
  for (const uint64_t id : {2, 1}) budgets.HoldBack(kToken, ConnectionId{id});
  budgets.Charge(kStart + 999ms, kToken + 1, 1, 0);
  EXPECT_EQ(budgets.Poll(kStart + 999ms, resume), kStart + 1s);
  EXPECT_TRUE(resumed.empty());
  EXPECT_EQ(budgets.Poll(kStart + 1s, resume), kStart + 1s);
  EXPECT_EQ(budgets.Poll(kStart + 1s, resume), kNever);
  EXPECT_EQ(resumed, (std::vector<uint64_t>{2, 1}));
}

TEST(RequestBudgetsTest, PayloadPaysForHeadersButCannotBeHoarded) {
  RequestBudgets budgets;
  for (int read = 0; read < 100'000; ++read) {
    budgets.Charge(kStart, kToken, 200, 0);
    budgets.Charge(kStart, kToken, 0, 256 << 10);
  }
  EXPECT_LE(budgets.PaidAt(kToken), kStart);
  budgets.Charge(kStart, kToken, RequestBudgets::kSavedBytes + 1, 0);
  EXPECT_GT(budgets.PaidAt(kToken), kStart);
}

}  // namespace
}  // namespace kvtarn
