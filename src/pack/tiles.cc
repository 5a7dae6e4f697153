#include "pack/tiles.h"

namespace kvtarn::pack {
namespace {

// 32 MiB, which is enough for 96 layers of 96 heads.
constexpr size_t kMostTableValues = 16 << 20;

}  // namespace

Bases::Bases(const Layout& layout, std::span<const uint8_t> exponents)
    : exponents_(exponents), stride_(layout.row + (layout.row >= kLineValues ? kUnitValues : 0)) {
  if (layout.planes * stride_ > kMostTableValues) return;
  table_.resize(layout.planes * stride_);
  const size_t row = layout.row;
  for (size_t plane = 0; plane < layout.planes; ++plane) {
    uint16_t* const bases = &table_[plane * stride_];
    std::ranges::transform(exponents.subspan(plane * row, row), bases,
                           [](uint8_t exponent) { return exponent << kExponentShift; });
    for (size_t at = row; at < stride_; at += row)
      std::copy_n(bases, std::min(row, stride_ - at), bases + at);
  }
}

BaseWalk::BaseWalk(const Layout& layout, const Bases& bases, uint64_t first_value)
    : layout_(layout),
      bases_(bases),
      plane_values_(layout.block_tokens * layout.row),
      plane_(static_cast<uint32_t>(first_value / plane_values_ % layout.planes)),
      passed_(static_cast<uint32_t>(first_value % plane_values_)) {}

const uint16_t* const* BaseWalk::NextTile(size_t values) {
  for (size_t unit = 0; unit * kUnitValues < values; ++unit) {
    const size_t wanted = std::min(kUnitValues, values - unit * kUnitValues);
    uint16_t* const gathered = &gathered_[unit * kUnitValues];
    if (!bases_.has_table()) {
      LookUp({gathered, wanted});
      units_[unit] = gathered;
      continue;
    }
    const std::span<const uint16_t> first = Take(wanted);
    units_[unit] = first.data();
    if (first.size() == wanted) continue;
    units_[unit] = gathered;
    for (uint16_t* end = std::ranges::copy(first, gathered).out; end < gathered + wanted;)
      end = std::ranges::copy(Take(gathered + wanted - end), end).out;
  }
  return units_.data();
}

std::span<const uint16_t> BaseWalk::Take(size_t most) {
  const std::span<const uint16_t> rest = bases_.From(plane_, passed_ % layout_.row);
  const size_t count = std::min({most, rest.size(), size_t{plane_values_ - passed_}});
  Pass(count);
  return rest.first(count);
}

void BaseWalk::LookUp(std::span<uint16_t> bases) {
  while (!bases.empty()) {
    const size_t column = passed_ % layout_.row;
    const size_t count = std::min(bases.size(), layout_.row - column);
    for (size_t i = 0; i < count; ++i) bases[i] = bases_.Of(size_t{plane_} * layout_.row + column + i);
    bases = bases.subspan(count);
    Pass(count);
  }
}

void BaseWalk::Pass(size_t values) {
  if ((passed_ += values) < plane_values_) return;
  passed_ = 0;
  if (++plane_ == layout_.planes) plane_ = 0;
}

}  // namespace kvtarn::pack
