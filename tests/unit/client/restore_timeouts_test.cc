#include "client/restore_timeouts.h"

#include <gtest/gtest.h>

namespace kvtarn::client {
namespace {

TEST(RestoreTimeouts, APatientPublishGetsNoHeadStartThatRestoresCannotBear) {
  Instant now = Instant() + 1h;
  RestoreTimeouts timeouts{Timing{}};
  EXPECT_LT(timeouts.LongestHeadStart(now, 60s), 2s);

  timeouts.Note(now, 30s);
  EXPECT_EQ(timeouts.LongestHeadStart(now, 60s), 10s);
  EXPECT_EQ(timeouts.LongestHeadStart(now, 6s), 2s);

  timeouts.Note(now, 3s);
  timeouts.Note(now += 30s, 30s);
  EXPECT_EQ(timeouts.LongestHeadStart(now, 60s), 1s);
  timeouts.Note(now += 31s, 30s);
  EXPECT_EQ(timeouts.LongestHeadStart(now, 60s), 10s);
}

}  // namespace
}  // namespace kvtarn::client
