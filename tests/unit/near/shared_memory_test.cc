#include "near/shared_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>

namespace kvtarn::near {
namespace {

TEST(SharedMemory, TakesNoPagesInAProcessThatLocksAllItsMemory) {
  if (mlockall(MCL_FUTURE) != 0) GTEST_SKIP() << "this process may not lock memory";
  const auto memory = SharedMemory::Create(1 << 20);
  munlockall();
  ASSERT_TRUE(memory.ok()) << memory.status();
  EXPECT_EQ((*memory)->taken_bytes(), 0);
}

// Linux charges a page to whoever makes it. A process without huge pages is refused every collapse, as all
// are before Linux 6.1.
TEST(SharedMemory, LeavesARankNoPageToMakeWhenACollapseFails) {
  constexpr uint64_t kPage = SharedMemory::kHugePageBytes;
  const auto keeper = SharedMemory::Create(4 * kPage);
  ASSERT_TRUE(keeper.ok()) << keeper.status();
  ASSERT_EQ(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0), 0);
  const bool made = (*keeper)->MakeBoard() && (*keeper)->MakePage(0) && (*keeper)->MakePage(kPage);
  const uint64_t taken_bytes = (*keeper)->taken_bytes();

  const auto rank = SharedMemory::Open((*keeper)->file());
  ASSERT_TRUE(rank.ok()) << rank.status();
  std::ranges::fill((*rank)->region().slots.first(2 * kPage), std::byte{1});
  for (uint64_t n = 0; n < 256; ++n)
    EXPECT_FALSE((*rank)->region().board.Shows({NamespaceId{}, n << 10, n << 10}));
  prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
  EXPECT_TRUE(made);
  EXPECT_EQ((*keeper)->taken_bytes(), taken_bytes);
}

}  // namespace
}  // namespace kvtarn::near
