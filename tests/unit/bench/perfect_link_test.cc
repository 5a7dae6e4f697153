#include "bench/replay/perfect_link.h"

#include <gtest/gtest.h>

#include "bench/replay/link_limit.h"

namespace kvtarn::bench {
namespace {

// The mean wait, in ms, of restores that are each {arrival, time alone} in seconds, on one server.
double PerfectMeanMs(const std::vector<std::pair<double, double>>& restores) {
  bench::Setup setup;
  setup.set_servers(2);
  setup.set_link_gbit_per_s(1);
  setup.set_mtu(1500);
  std::vector<Sample> samples(restores.size());
  Samples all;
  for (const auto& [arrival_s, alone_s] : restores) {
    Sample& sample = samples[all.size()];
    sample.set_arrival_s(arrival_s);
    sample.set_restored(1);
    sample.set_chunk_bytes(alone_s * LinkBytesPerS(setup) / RemoteShare(setup));
    all.push_back(&sample);
  }
  return AgainstPerfectLink(setup, all, all)["perfect_mean_wait_ms"];
}

TEST(PerfectLink, RestoresThatDoNotMeetTakeTheirOwnTime) {
  EXPECT_NEAR(PerfectMeanMs({{0, 1}, {5, 3}}), (1000 + 3000) / 2., 1);
}

TEST(PerfectLink, AShortRestorePassesALongOneThatHasJustBegun) {
  EXPECT_NEAR(PerfectMeanMs({{0, 1}, {0.1, 0.01}}), (1010 + 10) / 2., 1);
}

TEST(PerfectLink, ButNotOneThatHasWaitedLong) {
  EXPECT_NEAR(PerfectMeanMs({{0, 3}, {2, 0.01}}), (3000 + 1010) / 2., 1);
}

}  // namespace
}  // namespace kvtarn::bench
