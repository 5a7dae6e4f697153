// The checksum of an object's bytes.
//
// An object is cut into blocks. Each is hashed with XXH3-128, seeded with its position, and the hashes are
// added up to the object's payload sum. Addition lets several streams verify one object in any order, and
// lets a read that broke off resume from another replica at a block boundary.
#pragma once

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

// Sums one range of an object as its bytes go by. The range begins at a block boundary, and ends at one or
// at the object's end.
class PayloadSummer {
 public:
  PayloadSummer(uint64_t offset, uint64_t length);
  PayloadSummer(PayloadSummer&&) noexcept;
  ~PayloadSummer();

  void Add(std::span<const std::byte> bytes);

  // These two cover finished blocks only, which is everything once the whole range has been added.
  Checksum sum() const { return sum_; }
  uint64_t summed_bytes() const { return block_begin_ - begin_; }

 private:
  struct PartialBlock;

  uint64_t begin_;
  uint64_t end_;
  uint64_t block_begin_;
  uint64_t partial_bytes_ = 0;
  std::unique_ptr<PartialBlock> partial_;  // Made when a block first arrives in parts.
  Checksum sum_;
};

// The sum of a range that is all in memory.
Checksum PayloadSum(const ConstPieces& range, uint64_t offset = 0);

}  // namespace kvtarn
