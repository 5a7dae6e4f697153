#include "base/parity.h"

#include <isa-l/erasure_code.h>

#include <cstring>

#include "base/check.h"

namespace kvtarn {
namespace {

// Not the plain total of the sums, which would pass pieces in each other's places.
Checksum SumOfSums(std::span<const Checksum> piece_sums) { return PayloadSum({std::as_bytes(piece_sums)}); }

// All inputs are XORed in one loop, which keeps many reads from memory in flight. They are then summed, so a
// tile of each must still be in the cache.
constexpr size_t kTileBytes = 4 << 10;
using Tile = std::array<std::byte, kTileBytes>;

// Each input is read once, and `seen` gets what was read. A writer's caller may be changing its buffer, and
// sums from a second reading would vouch for a parity of other bytes.
//
// A line at a time, spelled out: at -O2 the compiler leaves a plain loop to go byte by byte. The processor's
// own prefetching stops while a tile is summed.
template <typename Lane>
[[gnu::always_inline]] inline void XorBy(std::span<const std::byte* const> inputs, std::span<Tile> seen,
                                         std::span<std::byte> result) {
  constexpr size_t kLanes = 64 / sizeof(Lane);
  constexpr size_t kPrefetchBytes = 1 << 10;
  size_t at = 0;
  for (; at + kLanes * sizeof(Lane) <= result.size(); at += kLanes * sizeof(Lane)) {
    std::array<Lane, kLanes> line{};
    for (size_t input = 0; input < inputs.size(); ++input) {
      const std::byte* from = inputs[input] + at;
      __builtin_prefetch(from + kPrefetchBytes);
#pragma GCC unroll 4
      for (size_t i = 0; i < kLanes; ++i) {
        Lane lane{};
        std::memcpy(&lane, from + i * sizeof lane, sizeof lane);
        std::memcpy(&seen[input][at + i * sizeof lane], &lane, sizeof lane);
        line[i] ^= lane;
      }
    }
#pragma GCC unroll 4
    for (size_t i = 0; i < kLanes; ++i) std::memcpy(&result[at + i * sizeof(Lane)], &line[i], sizeof(Lane));
  }
  for (; at < result.size(); ++at) {
    result[at] = {};
    for (size_t input = 0; input < inputs.size(); ++input) result[at] ^= seen[input][at] = inputs[input][at];
  }
}

#if defined(__x86_64__)
[[gnu::target("avx512f")]] void XorWide(std::span<const std::byte* const> inputs, std::span<Tile> seen,
                                        std::span<std::byte> result) {
  XorBy<uint64_t __attribute__((vector_size(64)))>(inputs, seen, result);
}
#endif

void Xor(std::span<const std::byte* const> inputs, std::span<Tile> seen, std::span<std::byte> result) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512f")) return XorWide(inputs, seen, result);
#endif
  XorBy<uint64_t __attribute__((vector_size(16)))>(inputs, seen, result);
}

}  // namespace

void AppendPiece(const ConstPieces& object, uint32_t data_pieces, uint32_t piece, ConstPieces& bytes) {
  static constexpr Padding kZeros{};
  const uint64_t size = SizeOf(object);
  const uint64_t length = PieceBytes(static_cast<uint32_t>(size), data_pieces);
  AppendSlice(object, piece * length, length, bytes);
  const uint64_t end = (piece + 1) * length;
  if (end > size) bytes.push_back(std::span(kZeros).first(std::min(end - size, length)));
}

Factors FactorsFor(uint32_t piece, std::span<const uint32_t> known) {
  const size_t k = known.size();
  KVTARN_CHECK(k <= kMaxDataPieces && piece < k + kMaxParities);
  // Each row makes one piece out of the data pieces.
  std::array<uint8_t, size_t{kMaxPieces} * kMaxDataPieces> code{}, of_known{}, inverse{};
  gf_gen_rs_matrix(code.data(), static_cast<int>(k + kMaxParities), static_cast<int>(k));
  for (size_t i = 0; i < k; ++i) std::copy_n(&code.at(known[i] * k), k, &of_known[i * k]);
  const bool independent = gf_invert_matrix(of_known.data(), inverse.data(), static_cast<int>(k)) == 0;
  KVTARN_CHECK(independent);
  Factors factors(k);
  for (size_t i = 0; i < k; ++i) {
    for (size_t data = 0; data < k; ++data)
      factors[i] ^= gf_mul(code[piece * k + data], inverse[data * k + i]);
  }
  return factors;
}

Checksum ChecksumOf(std::span<const Checksum> piece_sums, const Checksum& binding) {
  KVTARN_CHECK(!piece_sums.empty());
  if (piece_sums.size() == 1) return piece_sums.front() + binding;
  return SumOfSums(piece_sums) + Checksum{.low = binding.high ^ binding.low};
}

bool MatchesPieces(const Checksum& checksum, std::span<const Checksum> piece_sums) {
  KVTARN_CHECK(piece_sums.size() > 1);
  return checksum.high == SumOfSums(piece_sums).high;
}

XorFilter::XorFilter(std::vector<ConstPieces> others, uint64_t offset, bool sum_inputs, BlockGrid grid,
                     const Factors& factors)
    : others_(std::move(others)),
      rest_(others_.begin(), others_.end()),
      summer_(offset, SizeOf(others_.at(0)), grid) {
  KVTARN_CHECK(others_.size() < kMaxDataPieces && (factors.empty() || factors.size() == 1 + others_.size()));
  for (size_t input = 0; input < factors.size(); ++input) {
    uint8_t rest = factors[input] ^ 1;
    if (rest != 0) ec_init_tables(1, 1, &rest, multiples_.emplace_back(Multiple{input, {}}).table.data());
  }
  for (size_t i = 0; sum_inputs && i <= others_.size(); ++i)
    input_summers_.emplace_back(offset, SizeOf(others_[0]), grid);
}

std::span<const std::byte> XorFilter::Apply(const ConstPieces& bytes) {
  const uint64_t size = SizeOf(bytes);
  if (result_.size() < size) result_.resize(size);
  const auto result = std::span(result_).first(size);

  std::array<const std::byte*, kMaxDataPieces> all_inputs{};
  const auto inputs = std::span(all_inputs).first(1 + rest_.size());
  alignas(64) std::array<Tile, kMaxDataPieces> seen;
  std::span<std::byte> unmade = result;
  for (auto part : bytes) {
    while (!part.empty()) {
      size_t tile = std::min(part.size(), kTileBytes);
      inputs[0] = part.data();
      for (size_t i = 0; i < rest_.size(); ++i) {
        KVTARN_CHECK(!rest_[i].empty());
        tile = std::min(tile, rest_[i].front().size());
        inputs[i + 1] = rest_[i].front().data();
      }
      Xor(inputs, seen, unmade.first(tile));
      for (Multiple& multiple : multiples_) {
        auto* into = reinterpret_cast<uint8_t*>(unmade.data());
        ec_encode_data_update(static_cast<int>(tile), 1, 1, 0, multiple.table.data(),
                              reinterpret_cast<uint8_t*>(seen[multiple.input].data()), &into);
      }
      for (size_t i = 0; i < input_summers_.size(); ++i) input_summers_[i].Add({seen[i].data(), tile});
      summer_.Add(unmade.first(tile));
      for (auto& rest : rest_) rest = Advance(rest, tile);
      part = part.subspan(tile);
      unmade = unmade.subspan(tile);
    }
  }
  return result;
}

std::vector<Checksum> XorFilter::input_sums() const {
  std::vector<Checksum> sums;
  for (const PayloadSummer& summer : input_summers_) sums.push_back(summer.sum());
  return sums;
}

StrideSums XorFilter::input_stride_sums() const {
  StrideSums sums;
  for (const PayloadSummer& summer : input_summers_)
    sums.insert(sums.end(), summer.stride_sums().begin(), summer.stride_sums().end());
  return sums;
}

}  // namespace kvtarn
