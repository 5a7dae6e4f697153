#include "bench/storm/storm.h"

#include <gtest/gtest.h>

namespace kvtarn::bench {
namespace {

TEST(Storm, TheSummaryJudgesWhoseBytesWereSeen) {
  using enum PutResult;
  constexpr uint32_t kKilled = 2;
  const struct {
    std::string_view claim;
    PutResult told[2];
    uint32_t authors_read[2];
    bool kept;
  } scenarios[] = {
      {"one winner, read by all", {kStored, kExists}, {0, 0}, true},
      {"the winner was killed before it heard", {kExists, kExists}, {kKilled, kKilled}, true},
      {"the winner does not know", {kUnknown, kExists}, {0, 0}, true},
      {"two winners", {kStored, kStored}, {0, 0}, false},
      {"another's bytes than the winner's", {kStored, kExists}, {kKilled, kKilled}, false},
      {"a refused writer's bytes", {kRefused, kExists}, {0, 0}, false},
      {"readers disagree", {kUnknown, kUnknown}, {0, 1}, false},
  };
  for (const auto& scenario : scenarios) {
    StormRecord record;
    for (uint32_t number = 0; number < 2; ++number) {
      Writer& writer = *record.add_writers();
      writer.set_number(number);
      writer.add_puts(static_cast<uint32_t>(scenario.told[number]));
      writer.set_reading(Writer::RIGHT);
      writer.set_author(scenario.authors_read[number]);
    }
    EXPECT_EQ(Summarize(record)["promises_kept"], scenario.kept) << scenario.claim;
  }
}

}  // namespace
}  // namespace kvtarn::bench
