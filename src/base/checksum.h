// The checksum of an object's bytes.
//
// An object is cut into blocks. Each is hashed with XXH3-128, seeded with its position, and the hashes are
// added up to the object's payload sum. Addition lets several streams verify one object in any order, and
// lets a read that broke off resume from another replica at a block boundary.
//
// A replica of a run (base/run.h) has a stride of bytes for each member. Blocks begin again with each stride,
// so each member has a sum of its own, and no byte is hashed twice.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/pieces.h"

namespace kvtarn {

inline constexpr uint64_t kBlockBytes = 256 * 1024;

// The same, for logic that the simulator runs. It shrinks the block, so that its tiny objects have several.
#ifdef KVTARN_PROBES
inline thread_local uint64_t simulated_block_bytes = kBlockBytes;
inline uint64_t BlockBytes() { return simulated_block_bytes; }
#else
constexpr uint64_t BlockBytes() { return kBlockBytes; }
#endif

struct Checksum {
  uint64_t high = 0;
  uint64_t low = 0;

  bool operator==(const Checksum&) const = default;
  Checksum operator+(const Checksum& other) const { return {high + other.high, low + other.low}; }
  Checksum& operator+=(const Checksum& other) { return *this = *this + other; }
};

// Where a replica's blocks lie.
class BlockGrid {
 public:
  BlockGrid() = default;  // For a replica that is one stride, however long.
  explicit BlockGrid(uint32_t stride) : stride_(stride) {}

  uint64_t stride() const { return stride_; }
  uint32_t blocks_per_stride() const {
    return static_cast<uint32_t>((stride_ + BlockBytes() - 1) / BlockBytes());
  }
  uint32_t BlockAt(uint64_t offset) const {
    return static_cast<uint32_t>(offset / stride_ * blocks_per_stride() + offset % stride_ / BlockBytes());
  }
  uint64_t OffsetOf(uint32_t block) const {
    return block / blocks_per_stride() * stride_ + block % blocks_per_stride() * BlockBytes();
  }
  // Where the block that has this byte begins, and where it ends.
  uint64_t Floor(uint64_t offset) const { return offset - offset % stride_ % BlockBytes(); }
  uint64_t Next(uint64_t offset) const { return OffsetOf(BlockAt(offset) + 1); }

 private:
  uint64_t stride_ = UINT32_MAX;
};

// What a range has of the sum of each stride that it touches, in order.
using StrideSums = absl::InlinedVector<Checksum, 1>;

// Sums one range of an object as its bytes go by. The range begins at a block boundary, and ends at one or
// at the object's end.
class PayloadSummer {
 public:
  PayloadSummer(uint64_t offset, uint64_t length, BlockGrid grid = {});
  PayloadSummer(PayloadSummer&&) noexcept;
  ~PayloadSummer();

  void Add(std::span<const std::byte> bytes);

  // These three cover finished blocks only, which is everything once the whole range has been added.
  Checksum sum() const { return sum_; }
  const StrideSums& stride_sums() const { return stride_sums_; }
  uint64_t summed_bytes() const { return block_begin_ - begin_; }

 private:
  struct PartialBlock;

  void FinishBlock(const Checksum& hash);

  BlockGrid grid_;
  uint64_t begin_;
  uint64_t end_;
  uint32_t block_;
  uint64_t block_begin_;
  uint64_t block_end_;
  uint64_t partial_bytes_ = 0;
  std::unique_ptr<PartialBlock> partial_;  // Made when a block first arrives in parts.
  Checksum sum_;
  StrideSums stride_sums_;
};

// The sum of a range that is all in memory.
Checksum PayloadSum(const ConstPieces& range, uint64_t offset = 0, BlockGrid grid = {});

}  // namespace kvtarn
