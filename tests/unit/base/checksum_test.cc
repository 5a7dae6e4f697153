#include "base/checksum.h"

#include <gtest/gtest.h>

#include "base/key.h"
#include "base/random.h"

namespace kvtarn {
namespace {

std::vector<std::byte> RandomBytes(size_t size) {
  Random random(size);
  std::vector<std::byte> bytes(size);
  for (auto& byte : bytes) byte = static_cast<std::byte>(random.Next());
  return bytes;
}

TEST(PayloadSum, DoesNotDependOnHowTheBytesArrive) {
  Random random(1);
  for (const uint64_t size :
       {uint64_t{1}, uint64_t{241}, kBlockBytes, kBlockBytes + 1, 3 * kBlockBytes + 77}) {
    const auto bytes = RandomBytes(size);
    ConstPieces pieces;
    for (std::span rest(bytes); !rest.empty(); rest = rest.subspan(pieces.back().size())) {
      pieces.push_back(rest.first(std::min<uint64_t>(rest.size(), 1 + random.Below(size / 3))));
    }
    EXPECT_EQ(PayloadSum(pieces), PayloadSum({bytes})) << size;
  }
}

TEST(PayloadSum, RangesAddUpToTheWhole) {
  const auto bytes = RandomBytes(3 * kBlockBytes + 5);
  const std::span all(bytes);
  EXPECT_EQ(PayloadSum({all.first(kBlockBytes)}) + PayloadSum({all.subspan(kBlockBytes)}, kBlockBytes),
            PayloadSum({all}));
}

TEST(PayloadSum, NoticesSwappedBlocksAndOneFlippedBit) {
  auto bytes = RandomBytes(2 * kBlockBytes);
  const std::span all(bytes);
  const Checksum sum = PayloadSum({all});
  EXPECT_NE(PayloadSum({all.last(kBlockBytes), all.first(kBlockBytes)}), sum);
  bytes[kBlockBytes + 9] ^= std::byte{4};
  EXPECT_NE(PayloadSum({all}), sum);
}

TEST(PayloadSummer, EachStrideHasOneSumHoweverTheReplicaIsCut) {
  constexpr uint32_t kMembers = 3;
  for (const uint64_t stride : {uint64_t{1}, uint64_t{57'345}, kBlockBytes, 2 * kBlockBytes + 5}) {
    const auto bytes = RandomBytes(kMembers * stride);
    const BlockGrid grid(static_cast<uint32_t>(stride));
    PayloadSummer whole(0, bytes.size(), grid);
    for (size_t at = 0; at < bytes.size(); at += 10'000)
      whole.Add(std::span(bytes).subspan(at, std::min<size_t>(10'000, bytes.size() - at)));

    StrideSums by_block(kMembers);
    for (uint64_t at = 0; at < bytes.size(); at = grid.Next(at))
      by_block[at / stride] += PayloadSum({std::span(bytes).subspan(at, grid.Next(at) - at)}, at, grid);
    EXPECT_EQ(whole.stride_sums(), by_block) << stride;
    EXPECT_EQ(whole.sum(), by_block[0] + by_block[1] + by_block[2]);
    EXPECT_EQ(by_block[0], PayloadSum({std::span(bytes).first(stride)}));
    EXPECT_NE(by_block[0], PayloadSum({std::span(bytes).first(stride)}, stride, grid));
  }
}

TEST(PayloadSummer, ABrokenReadKeepsOnlyItsFinishedBlocks) {
  const auto bytes = RandomBytes(2 * kBlockBytes);
  PayloadSummer summer(0, bytes.size());
  summer.Add(std::span(bytes).first(kBlockBytes + 100));
  EXPECT_EQ(summer.summed_bytes(), kBlockBytes);
  EXPECT_EQ(summer.sum(), PayloadSum({std::span(bytes).first(kBlockBytes)}));
}

TEST(HashKey, TheNamespaceCannotRunIntoTheKey) {
  EXPECT_NE(HashKey("ab", "c").key.high, HashKey("a", "bc").key.high);
  EXPECT_NE(HashKey("ab", "c").binding, HashKey("a", "bc").binding);
}

}  // namespace
}  // namespace kvtarn
