#include "near/shared_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace kvtarn::near {
namespace {

TEST(SharedMemory, TakesNoPagesInAProcessThatLocksAllItsMemory) {
  if (mlockall(MCL_FUTURE) != 0) GTEST_SKIP() << "this process may not lock memory";
  const auto memory = SharedMemory::Create(1 << 20);
  munlockall();
  ASSERT_TRUE(memory.ok()) << memory.status();
  EXPECT_EQ((*memory)->taken_bytes(), 0);
}

}  // namespace
}  // namespace kvtarn::near
