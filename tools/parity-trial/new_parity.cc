#include "base/parity.h"

#include "base/check.h"

namespace kvtarn {
namespace {

// Not the plain total of the sums, which would pass pieces in each other's places.
Checksum SumOfSums(std::span<const Checksum> piece_sums) { return PayloadSum({std::as_bytes(piece_sums)}); }

// All inputs are XORed in one loop, which keeps many reads from memory in flight. They are then summed, so a
// tile of each must still be in the cache.
constexpr size_t kTileBytes = TILE;

// A line at a time, spelled out: at -O2 the compiler leaves a plain loop to go byte by byte.
#if defined(__x86_64__)
CLONES
#endif
void Xor(std::span<const std::byte* const> inputs, std::span<std::byte> result) {
  // The attributes go on the name. On the type, Clang ignores `aligned`, and then assumes 64.
  using Line __attribute__((vector_size(WIDTH), aligned(1), may_alias)) = uint64_t;
  size_t at = 0;
  for (; at + 64 <= result.size(); at += 64) {
    Line line[64/WIDTH]{};
    for (const std::byte* input : inputs) {
      if (AHEAD) __builtin_prefetch(input + at + AHEAD, 0, LOC);
#pragma GCC unroll 4
      for (int i=0;i<64/WIDTH;++i) line[i] ^= reinterpret_cast<const Line*>(input + at)[i];
    }
#pragma GCC unroll 4
    for (int i=0;i<64/WIDTH;++i) reinterpret_cast<Line*>(result.data() + at)[i] = line[i];
  }
  for (; at < result.size(); ++at) {
    result[at] = {};
    for (const std::byte* input : inputs) result[at] ^= input[at];
  }
}

}  // namespace

Checksum ChecksumOf(std::span<const Checksum> piece_sums, const Checksum& binding) {
  KVTARN_CHECK(!piece_sums.empty());
  if (piece_sums.size() == 1) return piece_sums.front() + binding;
  return SumOfSums(piece_sums) + Checksum{.low = binding.high ^ binding.low};
}

bool MatchesPieces(const Checksum& checksum, std::span<const Checksum> piece_sums) {
  KVTARN_CHECK(piece_sums.size() > 1);
  return checksum.high == SumOfSums(piece_sums).high;
}

XorFilter::XorFilter(std::vector<ConstPieces> others, uint64_t offset, bool sum_inputs)
    : others_(std::move(others)),
      rest_(others_.begin(), others_.end()),
      summer_(offset, SizeOf(others_.at(0))) {
  for (size_t i = 0; sum_inputs && i <= others_.size(); ++i)
    input_summers_.emplace_back(offset, SizeOf(others_[0]));
}

std::span<const std::byte> XorFilter::Apply(const ConstPieces& bytes) {
  const uint64_t size = SizeOf(bytes);
  if (result_.size() < size) result_.resize(size);
  const auto result = std::span(result_).first(size);

  std::array<const std::byte*, kMaxDataPieces + 1> all_inputs{};
  const auto inputs = std::span(all_inputs).first(1 + rest_.size());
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
      Xor(inputs, unmade.first(tile));
      for (size_t i = 0; SUMS && i < input_summers_.size(); ++i) input_summers_[i].Add({inputs[i], tile});
      if (SUMS) summer_.Add(unmade.first(tile));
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

}  // namespace kvtarn
