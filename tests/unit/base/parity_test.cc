#include "base/parity.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <thread>

#include "base/random.h"

namespace kvtarn {
namespace {

using Bytes = std::vector<std::byte>;

Bytes RandomBytes(Random& random, size_t size) {
  Bytes bytes(size);
  for (auto& byte : bytes) byte = static_cast<std::byte>(random.Next());
  return bytes;
}

Bytes Joined(const ConstPieces& parts) {
  Bytes bytes;
  for (const auto part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
  return bytes;
}

// In steps of any length, as a socket would give them.
Bytes Filtered(Random& random, XorFilter& filter, const ConstPieces& from) {
  Bytes result;
  while (result.size() < SizeOf(from)) {
    const auto step = filter.Apply(Slice(from, result.size(), 1 + random.Below(SizeOf(from))));
    result.insert(result.end(), step.begin(), step.end());
  }
  return result;
}

TEST(Parity, AnyPieceIsRebuiltFromTheOthersWhateverTheSize) {
  Random random(1);
  for (uint32_t k = 2; k <= kMaxDataPieces; ++k) {
    for (const uint64_t size : {1ul, 2ul, 5ul, 4096ul, 4 * kBlockBytes, 9 * kBlockBytes + 1}) {
      SCOPED_TRACE(testing::Message() << size << " bytes in " << k);
      const Bytes object = RandomBytes(random, size);
      const size_t cut = random.Below(size);
      std::vector<ConstPieces> data(k);
      for (uint32_t piece = 0; piece < k; ++piece)
        AppendPiece({std::span(object).first(cut), std::span(object).subspan(cut)}, k, piece, data[piece]);

      Bytes padded;
      std::vector<Checksum> sums;
      for (const ConstPieces& piece : data) {
        EXPECT_EQ(SizeOf(piece), PieceBytes(size, k));
        std::ranges::copy(Joined(piece), std::back_inserter(padded));
        sums.push_back(PayloadSum(piece));
      }
      EXPECT_LT(padded.size(), size + k);
      EXPECT_TRUE(std::equal(object.begin(), object.end(), padded.begin()));

      XorFilter writer({data.begin() + 1, data.end()}, 0, /*sum_inputs=*/true);
      const Bytes parity = Filtered(random, writer, data[0]);
      EXPECT_EQ(writer.sum(), PayloadSum({parity}));
      EXPECT_EQ(writer.input_sums(), sums);

      for (uint32_t lost = 0; lost < k; ++lost) {
        auto others = data;
        others.erase(others.begin() + lost);
        XorFilter reader(others, 0);
        EXPECT_EQ(Filtered(random, reader, {parity}), Joined(data[lost]));
        EXPECT_EQ(reader.sum(), sums[lost]);
      }
    }
  }
}

// The page is changed through a second mapping, so that ThreadSanitizer allows the race.
TEST(Parity, TheSumsAreOfTheBytesInTheParityThoughAPieceIsBeingChanged) {
  constexpr size_t kBytes = 4096;
  void* page = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  void* alias = mremap(page, 0, kBytes, MREMAP_MAYMOVE);
  ASSERT_NE(alias, MAP_FAILED);
  std::jthread changer([byte = static_cast<volatile uint8_t*>(alias)](const std::stop_token& stop) {
    while (!stop.stop_requested()) *byte = *byte + 1;
  });

  const Bytes zeros(kBytes);
  const ConstPieces piece{{static_cast<const std::byte*>(page), kBytes}};
  Checksum last;
  for (int changes = 0; changes < 200 && !HasFailure();) {
    XorFilter writer({piece}, 0, /*sum_inputs=*/true);
    writer.Apply({zeros});
    EXPECT_EQ(writer.input_sums().back(), writer.sum());
    if (std::exchange(last, writer.sum()) != writer.sum()) ++changes;
  }
  changer = {};
  munmap(page, kBytes);
  munmap(alias, kBytes);
}

TEST(Parity, AChecksumTellsPiecesThatHaveChangedPlacesAndAnotherKey) {
  const std::array<Checksum, 3> sums{{{1, 2}, {3, 4}, {5, 6}}};
  const std::array<Checksum, 3> swapped{sums[1], sums[0], sums[2]};
  const Checksum checksum = ChecksumOf(sums, {7, 8});
  EXPECT_NE(checksum, ChecksumOf(swapped, {7, 8}));
  EXPECT_NE(checksum, ChecksumOf(sums, {7, 9}));
  EXPECT_NE(checksum, ChecksumOf(sums, {6, 8}));
  EXPECT_TRUE(MatchesPieces(checksum, sums));
  EXPECT_FALSE(MatchesPieces(checksum, swapped));
}

TEST(Parity, AReplicasIdSaysWhichPieceItIs) {
  for (uint32_t k = 1; k <= kMaxDataPieces; ++k) {
    const Object object{.data_pieces = k};
    for (uint32_t piece = 0; piece < object.piece_count(); ++piece) {
      for (const uint64_t random : {uint64_t{0}, uint64_t{12345}, ~uint64_t{0}}) {
        const ReplicaId id = object.NewReplicaId(piece, random);
        EXPECT_NE(id, ReplicaId{});
        EXPECT_EQ(object.PieceOf(id), piece);
        EXPECT_EQ(object.IsParity(id), piece == k);
      }
    }
  }
}

}  // namespace
}  // namespace kvtarn
