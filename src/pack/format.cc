#include "pack/format.h"

#include <algorithm>

#include "kvtarn/limits.h"

namespace kvtarn::pack {
namespace {

// There is room to patch at least one value in so many.
constexpr uint64_t kValuesPerPatch = 40;
// Nothing is packed that would still take more than this of its size.
constexpr double kMostShare = 15.0 / 16;

constexpr uint64_t CeilDiv(uint64_t a, uint64_t b) { return (a + b - 1) / b; }
constexpr uint64_t RoundUp(uint64_t a, uint64_t b) { return CeilDiv(a, b) * b; }

}  // namespace

bool IsValid(const Layout& layout) {
  constexpr uint64_t kMostValues = kMaxObjectBytes / kValueBytes;
  const uint64_t channels = uint64_t{layout.planes} * layout.row;
  return layout.type == Layout::Type::kBfloat16 && channels >= 1 && layout.block_tokens >= 1 &&
         channels <= kMostValues / layout.block_tokens;
}

std::optional<Geometry> Geometry::Of(const Layout& layout, uint64_t raw_bytes) {
  if (!IsValid(layout) || raw_bytes > kMaxObjectBytes) return std::nullopt;
  Geometry it{.layout = layout, .values = raw_bytes / kValueBytes};
  it.channels = uint64_t{layout.planes} * layout.row;
  if (raw_bytes % (it.channels * layout.block_tokens * kValueBytes) != 0) return std::nullopt;

  it.tiles = CeilDiv(it.values, kTileValues);
  it.bases_at = kEndsAt + it.tiles * sizeof(uint32_t);
  it.words_at = RoundUp(it.bases_at + it.channels, it.tiles > 1 ? kLineBytes : kValueBytes);
  it.patches_at = it.words_at + WordsFor(it.values) * kValueBytes;
  const auto usual_words = static_cast<uint64_t>(static_cast<double>(it.values) * kPackedShare);
  it.stored_bytes =
      std::max(usual_words * kValueBytes, it.patches_at + CeilDiv(it.values, kValuesPerPatch) * kValueBytes);
  if (static_cast<double>(it.stored_bytes) > static_cast<double>(raw_bytes) * kMostShare) return std::nullopt;
  return it;
}

std::optional<uint64_t> PackedBytes(const Layout& layout, uint64_t raw_bytes) {
  const std::optional<Geometry> geometry = Geometry::Of(layout, raw_bytes);
  return geometry ? std::optional(geometry->stored_bytes) : std::nullopt;
}

}  // namespace kvtarn::pack
