// What packing and unpacking share: the cut into parts and tiles, and finding each value's base.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>
#include <span>
#include <vector>

#include "pack/format.h"

namespace kvtarn::pack {

// Whole tiles, and whole blocks of the checksum.
class Parts {
 public:
  explicit Parts(const Geometry& geometry)
      : tiles_(geometry.tiles), tiles_each_(std::lcm(4 * BlockBytes(), kTileBytes) / kTileBytes) {}

  uint32_t count() const { return static_cast<uint32_t>((tiles_ + tiles_each_ - 1) / tiles_each_); }
  uint64_t FirstTile(uint32_t part) const { return std::min(part * tiles_each_, tiles_); }

 private:
  uint64_t tiles_;
  uint64_t tiles_each_;
};

inline size_t ValuesOfTile(const Geometry& geometry, uint64_t tile) {
  return std::min<uint64_t>(kTileValues, geometry.values - tile * kTileValues);
}

inline uint64_t WordsOfTileAt(const Geometry& geometry, uint64_t tile) {
  return geometry.words_at + tile * WordsFor(kTileValues) * kValueBytes;
}

// Each channel's base, as bfloat16.
inline std::vector<uint16_t> BasesAsValues(std::span<const uint8_t> exponents) {
  std::vector<uint16_t> bases(exponents.size());
  std::ranges::transform(exponents, bases.begin(), [](uint8_t base) { return base << kExponentShift; });
  return bases;
}

// Goes through an object's values, and gives their bases a tile at a time.
class BaseWalk {
 public:
  BaseWalk(const Layout& layout, std::span<const uint16_t> bases, uint64_t first_value)
      : bases_(bases),
        row_(layout.row),
        block_tokens_(layout.block_tokens),
        plane_at_(first_value / row_ / block_tokens_ % layout.planes * row_),
        token_(first_value / row_ % block_tokens_),
        column_(first_value % row_) {}

  // For each line of the next tile, a pointer to its bases. They are good until the next call.
  const uint16_t* const* NextTile(size_t values) {
    for (size_t line = 0; line * kLineValues < values; ++line) {
      if (column_ + kLineValues <= row_) [[likely]] {
        lines_[line] = &bases_[plane_at_ + column_];
        Advance(kLineValues);
        continue;
      }
      uint16_t* const gathered = &gathered_[line * kLineValues];
      lines_[line] = gathered;
      for (size_t done = 0; done < kLineValues;) {
        const size_t count = std::min(kLineValues - done, row_ - column_);
        std::memcpy(gathered + done, &bases_[plane_at_ + column_], count * kValueBytes);
        Advance(count);
        done += count;
      }
    }
    return lines_.data();
  }

 private:
  // To the end of the row at most.
  void Advance(size_t values) {
    if ((column_ += values) < row_) return;
    column_ = 0;
    if (++token_ < block_tokens_) return;
    token_ = 0;
    if ((plane_at_ += row_) == bases_.size()) plane_at_ = 0;
  }

  std::span<const uint16_t> bases_;
  size_t row_;
  size_t block_tokens_;
  size_t plane_at_;
  size_t token_;
  size_t column_;
  std::array<const uint16_t*, kTileValues / kLineValues> lines_;
  std::array<uint16_t, kTileValues> gathered_;
};

}  // namespace kvtarn::pack
