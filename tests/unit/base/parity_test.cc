#include "base/parity.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <numeric>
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

Bytes Made(Random& random, uint32_t piece, const std::vector<uint32_t>& known,
           const std::vector<Bytes>& pieces) {
  std::vector<ConstPieces> others;
  for (size_t i = 1; i < known.size(); ++i) others.push_back({pieces[known[i]]});
  XorFilter filter(others, 0, /*sum_inputs=*/false, {}, FactorsFor(piece, known));
  return Filtered(random, filter, {pieces[known.front()]});
}

void AddParities(Random& random, std::vector<Bytes>& pieces) {
  std::vector<uint32_t> data(pieces.size());
  std::iota(data.begin(), data.end(), 0);
  while (pieces.size() < data.size() + 2) pieces.push_back(Made(random, pieces.size(), data, pieces));
}

TEST(Parity, AnyTwoPiecesAreRebuiltFromTheOthers) {
  Random random(2);
  for (uint32_t k = 2; k <= kMaxDataPieces; ++k) {
    for (const size_t size : {1, 15, 63, 64, 65, 9001}) {
      std::vector<Bytes> pieces;
      while (pieces.size() < k) pieces.push_back(RandomBytes(random, size));
      AddParities(random, pieces);
      for (uint32_t one = 0; one < k + 2; ++one) {
        for (uint32_t other = 0; other < k + 2; ++other) {
          if (one == other) continue;
          std::vector<uint32_t> known;
          for (uint32_t piece = k + 2; piece-- > 0;) {
            if (piece != one && piece != other) known.push_back(piece);
          }
          ASSERT_EQ(Made(random, one, known, pieces), pieces[one])
              << k << " " << size << " " << one << " " << other;
        }
      }
    }
  }
}

// These bytes are stored, so they must never change (docs/formats.md). The library has other code for each
// kind of processor, and for short ranges: the steps are of every length.
TEST(Parity, TheParitiesAreTheSameEverywhere) {
  constexpr std::array<uint8_t, 8> kFirst = {0x10, 0xb0, 0xd0, 0x50, 0x30, 0x30, 0xf0, 0xd0};
  constexpr std::array<uint8_t, 8> kSecond = {0x1c, 0x2c, 0x4e, 0xb6, 0x82, 0xb4, 0x98, 0x20};
  Random random(3);
  for (size_t size = 1; size < 10'000; size += 1 + size / 8) {
    std::vector<Bytes> pieces(kMaxDataPieces, Bytes(size));
    for (size_t piece = 0; piece < pieces.size(); ++piece) {
      for (size_t at = 0; at < size; ++at)
        pieces[piece][at] = static_cast<std::byte>(37 * piece * piece + 101 * (at % 8) + 11);
    }
    AddParities(random, pieces);
    for (size_t at = 0; at < size; ++at) {
      ASSERT_EQ(pieces[8][at], std::byte{kFirst.at(at % 8)}) << at << " of " << size;
      ASSERT_EQ(pieces[9][at], std::byte{kSecond.at(at % 8)}) << at << " of " << size;
    }
  }
}

TEST(Parity, TheShapeFollowsTheObjectTheNodesAndTheRacks) {
  constexpr Shape kTwo{.parities = 2};
  EXPECT_EQ(DataPiecesFor(100, 100, 100), 4);
  EXPECT_EQ(DataPiecesFor(100, 11, 10, kTwo), 8);
  EXPECT_EQ(DataPiecesFor(100, 10, 10, kTwo), 7);
  EXPECT_EQ(DataPiecesFor(100, 100, 6, kTwo), 4);
  EXPECT_EQ(DataPiecesFor(5, 100, 100, kTwo), 5);
  EXPECT_EQ(DataPiecesFor(100, 3, 3, kTwo), 1);
  EXPECT_EQ(DataPiecesFor(100, 100, 100, {.parities = 2, .most_data_pieces = 4}), 4);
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
  for (uint32_t shape = 0; shape < 2 * kMaxDataPieces; ++shape) {
    const uint32_t k = 1 + shape / 2;
    const Object object{.wanted_replicas = k + 1 + shape % 2, .data_pieces = k};
    EXPECT_EQ(object.piece_count(), k == 1 ? 1 : object.wanted_replicas);
    for (uint32_t piece = 0; piece < object.piece_count(); ++piece) {
      for (const uint64_t random : {uint64_t{0}, uint64_t{12345}, ~uint64_t{0}}) {
        const ReplicaId id = object.NewReplicaId(piece, random);
        EXPECT_NE(id, ReplicaId{});
        EXPECT_EQ(object.PieceOf(id), piece);
        EXPECT_EQ(object.IsParity(id), piece >= k);
      }
    }
  }
}

}  // namespace
}  // namespace kvtarn
