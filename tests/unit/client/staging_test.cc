#include "client/staging.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "base/random.h"

namespace kvtarn::client {
namespace {

uint64_t ResidentBytes() {
  uint64_t all = 0, resident = 0;
  std::ifstream("/proc/self/statm") >> all >> resident;
  return resident * sysconf(_SC_PAGESIZE);
}

TEST(Staging, BuffersOfManySizesTakeNoMoreMemoryThanItCounts) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer takes memory of its own";
#endif
  constexpr uint64_t kLimit = 32 << 20, kLargest = 4 << 20;
  Staging staging(kLimit, nullptr);
  Random random(1);
  std::vector<Staging::Buffer> held;
  const uint64_t before = ResidentBytes();
  uint64_t most = before;
  for (int turn = 0; turn < 1'000; ++turn) {
    while (!staging.has_room()) held.erase(held.begin() + static_cast<ptrdiff_t>(random.Below(held.size())));
    std::ranges::fill(*held.emplace_back(staging.Take(1 + random.Below(kLargest))), std::byte{1});
    most = std::max(most, ResidentBytes());
  }
  EXPECT_LE(most - before, kLimit + kLimit / 4 + kLargest);
}

}  // namespace
}  // namespace kvtarn::client
