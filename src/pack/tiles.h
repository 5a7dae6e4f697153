// What packing and unpacking share: the cut into parts and tiles, and finding each value's base.
#pragma once

#include <algorithm>
#include <array>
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

// Each channel's base as bfloat16. A plane's row is repeated for the length of a unit, so that the bases of a
// unit lie side by side wherever in the row it begins. Short rows are not, or the table could outgrow the
// object. The table is made in one step that cannot be cancelled, so a huge layout gets none.
class Bases {
 public:
  Bases() = default;
  // `exponents` must outlive it.
  Bases(const Layout& layout, std::span<const uint8_t> exponents);

  bool has_table() const { return !table_.empty(); }
  uint16_t Of(size_t channel) const { return static_cast<uint16_t>(exponents_[channel] << kExponentShift); }

  // From this channel on, for as long as the table has them.
  std::span<const uint16_t> From(size_t plane, size_t column) const {
    return std::span(table_).subspan(plane * stride_ + column, stride_ - column);
  }

 private:
  std::span<const uint8_t> exponents_;
  size_t stride_ = 0;
  std::vector<uint16_t> table_;
};

// Goes through an object's values, and gives their bases a tile at a time.
class BaseWalk {
 public:
  BaseWalk(const Layout& layout, const Bases& bases, uint64_t first_value);

  // For each unit of the next tile, a pointer to its bases. They are good until the next call.
  const uint16_t* const* NextTile(size_t values);

 private:
  // The bases of the next values: at least one, and so many at most.
  std::span<const uint16_t> Take(size_t most);
  // Without a table.
  void LookUp(std::span<uint16_t> bases);
  void Pass(size_t values);

  const Layout layout_;
  const Bases& bases_;
  const uint32_t plane_values_;  // In one block.
  uint32_t plane_;
  uint32_t passed_;  // Of the plane's values.
  std::array<const uint16_t*, kTileValues / kUnitValues> units_{};
  std::array<uint16_t, kTileValues> gathered_{};
};

}  // namespace kvtarn::pack
