// The format of packed state (docs/packing.md). It is stored, so it changes only with a new version.
//
// Each channel has a base exponent. A value, less its base, mostly has zeros in five of its sixteen bits. The
// other eleven are kept for every value, and a patch gives the five where they are not zero.
//
//   header | where each tile's patches end | bases | zeros | the values' eleven bits | patches | zeros
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/checksum.h"
#include "kvtarn/layout.h"

namespace kvtarn::pack {

static_assert(std::endian::native == std::endian::little, "Words are stored as they lie in memory");

inline constexpr uint32_t kVersion = 1;

struct Header {
  uint32_t version = kVersion;  // It stands for bfloat16 too.
  uint32_t raw_bytes = 0;
  uint32_t planes = 0;
  uint32_t block_tokens = 0;
  uint32_t row = 0;
  uint32_t zero = 0;
  Checksum raw_sum;  // PayloadSum of the raw bytes.

  bool operator==(const Header&) const = default;
  Layout layout() const { return {Layout::Type::kBfloat16, planes, block_tokens, row}; }
};
inline constexpr size_t kHeaderBytes = 40;
static_assert(sizeof(Header) == kHeaderBytes);

inline constexpr size_t kValueBytes = sizeof(uint16_t);
inline constexpr int kExponentShift = 7;
// Of a value less its base: the sign, the mantissa and three bits of exponent; and the rest.
inline constexpr uint16_t kKeptBits = 0x83ff;
inline constexpr uint16_t kPatchedBits = 0x7c00;
inline constexpr size_t kKeptWidth = 11;

// A unit is sixteen lines of values, packed into eleven lines of words (pack/kernels.cc).
inline constexpr size_t kLineValues = 32;
inline constexpr size_t kLineBytes = kLineValues * kValueBytes;  // A cache line too.
inline constexpr size_t kUnitValues = 16 * kLineValues;
inline constexpr size_t kUnitWords = kKeptWidth * kLineValues;

// A tile can be unpacked by itself. A patch is one word: the five bits, above the value's place in its tile.
inline constexpr size_t kTileValues = 2048;
inline constexpr size_t kTileBytes = kTileValues * kValueBytes;
static_assert(kTileValues % kUnitValues == 0 && (kPatchedBits << 1 | (kTileValues - 1)) == 0xffff);

// The values after the last whole unit have eleven bits each too, end to end.
constexpr uint64_t WordsFor(uint64_t values) { return (values * kKeptWidth + 15) / 16; }

// Of the raw size. An object of fewer than about 100 tokens takes more, for its bases and its header.
inline constexpr double kPackedShare = 23.0 / 32;

// Where everything lies in one packed object. It follows from the layout and the raw size alone.
struct Geometry {
  // Nothing if such an object is not packed: it is not a whole number of blocks, or would hardly shrink.
  static std::optional<Geometry> Of(const Layout& layout, uint64_t raw_bytes);

  uint64_t raw_bytes() const { return values * kValueBytes; }
  uint64_t patch_room() const { return (stored_bytes - patches_at) / kValueBytes; }

  Layout layout;
  uint64_t values = 0;
  uint64_t channels = 0;
  uint64_t tiles = 0;
  // Offsets in the stored bytes.
  static constexpr uint64_t kEndsAt = kHeaderBytes;
  uint64_t bases_at = 0;
  uint64_t words_at = 0;
  uint64_t patches_at = 0;
  uint64_t stored_bytes = 0;
};

// Whether every dimension is at least one, and a block fits in an object.
bool IsValid(const Layout& layout);

// The size of the packed form, if there is one. It never depends on the values.
std::optional<uint64_t> PackedBytes(const Layout& layout, uint64_t raw_bytes);

}  // namespace kvtarn::pack
