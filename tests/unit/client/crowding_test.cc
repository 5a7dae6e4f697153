#include "client/crowding.h"

#include <gtest/gtest.h>

namespace kvtarn::client {
namespace {

constexpr uint64_t kMB = 1'000'000;

TEST(CrowdedWork, FitsIfItWouldTakeAThirdOfTheTimeLeft) {
  const struct {
    std::string_view claim;
    uint64_t stream_bytes_per_s;
    Duration lasted;
    int chunks;
    uint64_t stream_bytes;
    bool fits;
  } scenarios[] = {
      {"no crowd", 0, 0s, 100, 4 * kMB, true},
      {"one round of the streams fits", 5 * kMB, 1s, 8, 4 * kMB, true},
      {"two do not", 5 * kMB, 1s, 16, 4 * kMB, false},
      {"a burst is no reason", 5 * kMB, 299ms, 16, 4 * kMB, true},
      {"one stream is too slow by itself", 3 * kMB, 1s, 1, 4 * kMB, false},
      {"unless its chunk is split", 3 * kMB, 1s, 1, 2 * kMB, true},
  };
  for (const auto& scenario : scenarios) {
    wire::Crowding crowding;
    crowding.set_stream_bytes_per_s(scenario.stream_bytes_per_s);
    crowding.set_lasted_us(ToMicros(scenario.lasted));
    CrowdedWork work(3s);
    for (int i = 0; i < scenario.chunks; ++i) work.Add(crowding, 4 * kMB, scenario.stream_bytes);
    EXPECT_EQ(work.Fits(8), scenario.fits) << scenario.claim;
  }
}

}  // namespace
}  // namespace kvtarn::client
