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

PayloadSummer::PayloadSummer(uint64_t offset, uint64_t length)
    : begin_(offset), end_(offset + length), block_begin_(offset) {
  KVTARN_CHECK(offset % BlockBytes() == 0);
}
PayloadSummer::PayloadSummer(PayloadSummer&&) noexcept = default;
PayloadSummer::~PayloadSummer() = default;

void PayloadSummer::Add(std::span<const std::byte> bytes) {
  KVTARN_CHECK(block_begin_ + partial_bytes_ + bytes.size() <= end_);
  while (!bytes.empty()) {
    const uint64_t block_bytes = std::min(BlockBytes(), end_ - block_begin_);
    const uint64_t seed = block_begin_ / BlockBytes();
    const auto part = bytes.first(std::min<uint64_t>(bytes.size(), block_bytes - partial_bytes_));
    bytes = bytes.subspan(part.size());

    XXH128_hash_t hash;
    if (part.size() == block_bytes) {
      hash = XXH3_128bits_withSeed(part.data(), part.size(), seed);
    } else {
      if (!partial_) partial_ = std::make_unique<PartialBlock>();
      if (partial_bytes_ == 0) XXH3_128bits_reset_withSeed(&partial_->state, seed);
      XXH3_128bits_update(&partial_->state, part.data(), part.size());
      partial_bytes_ += part.size();
      if (partial_bytes_ < block_bytes) return;
      hash = XXH3_128bits_digest(&partial_->state);
    }
    sum_ += {hash.high64, hash.low64};
    block_begin_ += block_bytes;
    partial_bytes_ = 0;
  }
}

Checksum PayloadSum(const ConstPieces& range, uint64_t offset) {
  PayloadSummer summer(offset, SizeOf(range));
  for (const auto piece : range) summer.Add(piece);
  return summer.sum();
}

}  // namespace kvtarn
