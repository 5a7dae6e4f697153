#include "peer/order/copy_brake.h"

#include <gtest/gtest.h>

namespace kvtarn::order {
namespace {

// After a range that took the link 10 ms.
Duration RestAfter(CopyBrake& brake, Instant now) {
  brake.NoteGrant(now, 10ms);
  return std::max(brake.rests_until(), now) - now;
}

TEST(CopyBrake, CopiesRestOnlyWhileRestoresMeetAQueue) {
  Instant now = Instant() + 1h;
  CopyBrake brake;
  for (int i = 0; i < 3; ++i) brake.NoteQueue(now, 200ms);
  EXPECT_LE(RestAfter(brake, now), 10ms);

  brake.NoteRestore(now += 1s);
  for (int i = 0; i < 3; ++i) brake.NoteQueue(now, 200ms);
  EXPECT_GE(RestAfter(brake, now), 50ms);

  brake.NoteRestore(now += 1s);
  for (int i = 0; i < 20; ++i) brake.NoteQueue(now, 0s);
  EXPECT_LE(RestAfter(brake, now), 10ms);
}

}  // namespace
}  // namespace kvtarn::order
