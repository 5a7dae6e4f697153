#include "base/units.h"

#include <gtest/gtest.h>

namespace kvtarn {
namespace {

TEST(Units, SizesAreBytesOrCarryAUnit) {
  EXPECT_EQ(ParseSize("0"), 0u);
  EXPECT_EQ(ParseSize("4097"), 4097u);
  EXPECT_EQ(ParseSize("40MB"), 40'000'000u);
  EXPECT_EQ(ParseSize("1.5GiB"), 3u << 29);
  EXPECT_EQ(ParseSize("64 mib"), 64u << 20);
  EXPECT_EQ(ParseSize("2T"), uint64_t{2} << 40);
  for (const char* bad : {"", "GiB", "-1", "1.2.3", "1e9", "12 bananas", "99999999999TiB", "nan"}) {
    EXPECT_EQ(ParseSize(bad), std::nullopt) << bad;
  }
}

TEST(Units, DurationsAreSecondsOrCarryAUnit) {
  EXPECT_EQ(ParseDuration("2"), 2s);
  EXPECT_EQ(ParseDuration("250ms"), 250ms);
  EXPECT_EQ(ParseDuration("1.5m"), 90s);
  EXPECT_EQ(ParseDuration("soon"), std::nullopt);
}

TEST(Units, FormatsAreShort) {
  EXPECT_EQ(FormatSize(1023), "1023 B");
  EXPECT_EQ(FormatSize(1 << 30), "1 GiB");
  EXPECT_EQ(FormatSize(3 << 19), "1.5 MiB");
  EXPECT_EQ(FormatSize(UINT64_MAX), "16 EiB");
  EXPECT_EQ(FormatDuration(250ms), "250ms");
  EXPECT_EQ(FormatDuration(1500ms), "1.5s");
  EXPECT_EQ(FormatDuration(2h), "2h");
}

}  // namespace
}  // namespace kvtarn
