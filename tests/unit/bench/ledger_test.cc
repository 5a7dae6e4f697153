#include "bench/meta/ledger.h"

#include <gtest/gtest.h>

#include "net/clock.h"

namespace kvtarn::bench {
namespace {

class LedgerTest : public testing::Test {
 protected:
  static MetaBenchOptions Small() {
    MetaBenchOptions options;
    options.objects = 100;
    options.nodes = 10;
    return options;
  }

  LedgerTest() { ledger_.Preload(0, 1); }

  const Ledger ledger_{Small()};
};

TEST_F(LedgerTest, AnUnconfirmedPutCannotStandInForAnObjectThatIsLost) {
  ledger_[ledger_.Add(ledger_.NewKeys(1))].flags |= Ledger::kFound;
  ledger_.Add(ledger_.NewKeys(1));
  EXPECT_EQ(ledger_.TakeAudit(0).kept, 101u);
}

TEST(Prompts, AreCutAtEachGroupAndAtTheLongestRun) {
  const Prompts prompts({.objects = 37, .object_bytes = 100}, /*most_run_bytes=*/1050);
  std::vector<uint32_t> lengths;
  for (ObjectNumber object = 0; object < prompts.first_objects(); ++object) {
    const KeySpan keys = prompts.KeysOf(object);
    lengths.push_back(keys.count);
    for (KeyNumber key = keys.first; key < keys.end(); ++key) EXPECT_EQ(prompts.ObjectOf(key), object);
  }
  EXPECT_EQ(lengths, (std::vector<uint32_t>{2, 2, 4, 8, 10, 6, 2, 2, 1}));
}

TEST_F(LedgerTest, AMissIsExcusedOnlyWhileTooManyHoldersWereThemselvesSilent) {
  const auto holders = ledger_.FirstNodesOf(0);
  Instant now = Now();
  const auto pass = [&](int seconds, size_t silent) {
    for (int i = 0; i < seconds; ++i) {
      now += 1s;
      for (size_t holder = silent; holder < holders.size(); ++holder)
        ledger_.NoteHeartbeat(holders[holder], now);
    }
    return ledger_.HoldersOutstayed(ledger_[0], now);
  };
  EXPECT_FALSE(pass(1, 0));
  EXPECT_FALSE(pass(20, 1));
  EXPECT_FALSE(pass(10, 2));
  EXPECT_TRUE(pass(5, 2));
  EXPECT_TRUE(pass(5, 0));
  EXPECT_FALSE(pass(10, 0));
}

}  // namespace
}  // namespace kvtarn::bench
