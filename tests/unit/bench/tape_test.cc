#include "bench/tape.h"

#include <gtest/gtest.h>

#include <vector>

namespace kvtarn::bench {
namespace {

std::vector<std::byte> CopyOf(std::span<const std::byte> bytes) { return {bytes.begin(), bytes.end()}; }

TEST(Tape, NoticesAnyOneWrongByte) {
  const Tape tape(1 << 20, 200);
  for (const size_t size : {1, 31, 32, 33, 200}) {
    auto right = CopyOf(tape.Chunk(7, size));
    EXPECT_TRUE(tape.CheckAndSpoil(7, right));
    for (size_t at = 0; at < size; ++at) {
      auto wrong = CopyOf(tape.Chunk(7, size));
      wrong[at] ^= std::byte{4};
      EXPECT_FALSE(tape.CheckAndSpoil(7, wrong)) << at << " of " << size;
    }
  }
}

TEST(Tape, NoticesAnotherChunk) {
  const Tape tape(1 << 20, 100);
  auto other = CopyOf(tape.Chunk(8, 100));
  EXPECT_FALSE(tape.CheckAndSpoil(7, other));
}

TEST(Tape, ABufferPassesAgainOnlyIfEveryPageIsRewritten) {
  const Tape tape(1 << 20, 3 * 4096);
  const auto chunk = tape.Chunk(7, 3 * 4096);
  auto buffer = CopyOf(chunk);
  ASSERT_TRUE(tape.CheckAndSpoil(7, buffer));
  std::ranges::copy(chunk.first(2 * 4096), buffer.begin());
  EXPECT_FALSE(tape.CheckAndSpoil(7, buffer));
}

}  // namespace
}  // namespace kvtarn::bench
