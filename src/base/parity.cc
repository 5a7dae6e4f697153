#include "base/parity.h"

#include "base/check.h"

namespace kvtarn {
namespace {

// Not the plain total of the sums, which would pass pieces in each other's places.
Checksum SumOfSums(std::span<const Checksum> piece_sums) { return PayloadSum({std::as_bytes(piece_sums)}); }

// A line at a time, spelled out: at -O2 the compiler leaves a plain loop to go byte by byte.
void XorInto(std::byte* into, std::span<const std::byte> bytes) {
  // The attributes go on the name. On the type, Clang ignores `aligned`, and then assumes 64.
  using Line __attribute__((vector_size(64), aligned(1), may_alias)) = uint64_t;
  static_assert(sizeof(Line) == 64 && alignof(Line) == 1);
  size_t at = 0;
  for (; at + sizeof(Line) <= bytes.size(); at += sizeof(Line))
    *reinterpret_cast<Line*>(into + at) ^= *reinterpret_cast<const Line*>(bytes.data() + at);
  for (; at < bytes.size(); ++at) into[at] ^= bytes[at];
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

  std::byte* next = result.data();
  for (const auto part : bytes) next = std::ranges::copy(part, next).out;
  if (!input_summers_.empty()) input_summers_[0].Add(result);
  for (size_t i = 0; i < rest_.size(); ++i) {
    for (uint64_t done = 0; done < size;) {
      KVTARN_CHECK(!rest_[i].empty());
      const auto part = rest_[i].front().first(std::min<uint64_t>(rest_[i].front().size(), size - done));
      XorInto(result.data() + done, part);
      if (!input_summers_.empty()) input_summers_[i + 1].Add(part);
      rest_[i] = Advance(rest_[i], part.size());
      done += part.size();
    }
  }
  summer_.Add(result);
  return result;
}

std::vector<Checksum> XorFilter::input_sums() const {
  std::vector<Checksum> sums;
  for (const PayloadSummer& summer : input_summers_) sums.push_back(summer.sum());
  return sums;
}

}  // namespace kvtarn
