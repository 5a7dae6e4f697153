#include "node/shell/memory/host_memory.h"

#include <gmock/gmock.h>

#include "unit/node/ssd/scratch.h"

namespace kvtarn::node {
namespace {

using testing::HasSubstr;

constexpr uint64_t kGiB = uint64_t{1} << 30;

// A machine of 64 GiB with 32 available.
class HostMemoryTest : public testing::Test {
 protected:
  HostMemoryTest() {
    Write("proc/meminfo", "MemTotal: 67108864 kB\nMemFree: 1 kB\nMemAvailable: 33554432 kB\n");
  }

  void Write(const std::string& name, const absl::AlphaNum& text) {
    std::filesystem::create_directories((root_.path() / name).parent_path());
    std::ofstream(root_.path() / name) << text.Piece();
  }
  absl::Status Check(uint64_t gibibytes, uint64_t held = 0) {
    return CheckMemoryFits(gibibytes * kGiB, held * kGiB, root_.path());
  }

  Scratch root_;
};

TEST_F(HostMemoryTest, TellsWhatCanNeverFitFromWhatDoesNotFitNow) {
  EXPECT_TRUE(Check(31).ok());
  EXPECT_TRUE(absl::IsResourceExhausted(Check(32)));
  EXPECT_TRUE(absl::IsInvalidArgument(Check(64)));
}

TEST_F(HostMemoryTest, CountsTheNodesOwnImageAsAvailable) {
  EXPECT_TRUE(Check(60, /*held=*/30).ok());
  EXPECT_FALSE(Check(64, /*held=*/60).ok());
}

TEST_F(HostMemoryTest, HonoursTheLimitOfAnAncestorCgroupLessWhatIsNotCache) {
  Write("proc/self/cgroup", "0::/pod/node\n");
  Write("sys/fs/cgroup/pod/node/memory.max", "max\n");
  Write("sys/fs/cgroup/pod/memory.max", 16 * kGiB);
  Write("sys/fs/cgroup/pod/memory.current", 10 * kGiB);
  Write("sys/fs/cgroup/pod/memory.stat",
        absl::StrCat("anon 1\ninactive_file ", 4 * kGiB, "\nactive_file ", 2 * kGiB));
  EXPECT_TRUE(Check(11).ok());
  EXPECT_TRUE(absl::IsResourceExhausted(Check(12)));
  EXPECT_TRUE(absl::IsInvalidArgument(Check(16)));
  EXPECT_THAT(std::string(Check(16).message()), HasSubstr("pod/memory.max) has only 16 GiB"));
}

TEST_F(HostMemoryTest, FindsAVersionOneLimitInAContainerThatSeesOnlyItsOwnGroup) {
  Write("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n0::/\n");
  Write("sys/fs/cgroup/memory/memory.limit_in_bytes", 8 * kGiB);
  EXPECT_TRUE(Check(7).ok());
  EXPECT_TRUE(absl::IsInvalidArgument(Check(8)));
}

}  // namespace
}  // namespace kvtarn::node
