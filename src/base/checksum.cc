#include "base/checksum.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Picks AVX2 or AVX-512 at run time: over four times the plain symbols' speed.
#endif

#include "base/check.h"

namespace kvtarn {

struct PayloadSummer::PartialBlock {
  XXH3_state_t state{};
};

PayloadSummer::PayloadSummer(uint64_t offset, uint64_t length, BlockGrid grid)
    : grid_(grid),
      begin_(offset),
      end_(offset + length),
      block_(grid.BlockAt(offset)),
      block_begin_(offset),
      block_end_(std::min(grid.Next(offset), end_)) {
  KVTARN_CHECK(grid.Floor(offset) == offset);
}
PayloadSummer::PayloadSummer(PayloadSummer&&) noexcept = default;
PayloadSummer::~PayloadSummer() = default;

void PayloadSummer::Add(std::span<const std::byte> bytes) {
  KVTARN_CHECK(block_begin_ + partial_bytes_ + bytes.size() <= end_);
  while (!bytes.empty()) {
    const uint64_t block_bytes = block_end_ - block_begin_;
    const auto part = bytes.first(std::min<uint64_t>(bytes.size(), block_bytes - partial_bytes_));
    bytes = bytes.subspan(part.size());

    XXH128_hash_t hash;
    if (part.size() == block_bytes) {
      hash = XXH3_128bits_withSeed(part.data(), part.size(), block_);
    } else {
      if (!partial_) partial_ = std::make_unique<PartialBlock>();
      if (partial_bytes_ == 0) XXH3_128bits_reset_withSeed(&partial_->state, block_);
      XXH3_128bits_update(&partial_->state, part.data(), part.size());
      partial_bytes_ += part.size();
      if (partial_bytes_ < block_bytes) return;
      hash = XXH3_128bits_digest(&partial_->state);
    }
    FinishBlock({hash.high64, hash.low64});
  }
}

void PayloadSummer::FinishBlock(const Checksum& hash) {
  if (stride_sums_.empty() || block_begin_ % grid_.stride() == 0) stride_sums_.emplace_back();
  stride_sums_.back() += hash;
  sum_ += hash;
  block_begin_ = block_end_;
  block_end_ = std::min(grid_.OffsetOf(++block_ + 1), end_);
  partial_bytes_ = 0;
}

Checksum PayloadSum(const ConstPieces& range, uint64_t offset, BlockGrid grid) {
  PayloadSummer summer(offset, SizeOf(range), grid);
  for (const auto piece : range) summer.Add(piece);
  return summer.sum();
}

}  // namespace kvtarn
