#include "pack/format.h"

#include "kvtarn/limits.h"

namespace kvtarn::pack {
namespace {

// Large objects get nothing extra, which would cost each of their pieces another granule.
constexpr uint64_t kLeastLargeBytes = 64 << 10;
constexpr uint64_t kSmallExtraBytes = 64;
constexpr uint64_t kLeastRawBytes = 256;
static_assert(kSmallExtraBytes % kPackedStep != 0, "The remainder tells small from large");
static_assert(kLeastRawBytes / kRawStep * kPackedStep + kSmallExtraBytes < kLeastRawBytes);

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
  const std::optional<uint64_t> stored_bytes = PackedBytes(raw_bytes);
  if (!IsValid(layout) || !stored_bytes) return std::nullopt;
  Geometry it{.layout = layout, .values = raw_bytes / kValueBytes, .stored_bytes = *stored_bytes};
  it.channels = uint64_t{layout.planes} * layout.row;
  if (raw_bytes % (it.channels * layout.block_tokens * kValueBytes) != 0) return std::nullopt;

  it.tiles = CeilDiv(it.values, kTileValues);
  it.bases_at = kEndsAt + it.tiles * sizeof(uint32_t);
  it.words_at = RoundUp(it.bases_at + it.channels, it.tiles > 1 ? kLineBytes : kValueBytes);
  it.patches_at = it.words_at + WordsFor(it.values) * kValueBytes;
  if (it.patches_at > it.stored_bytes) return std::nullopt;
  return it;
}

std::optional<uint64_t> PackedBytes(uint64_t raw_bytes) {
  if (raw_bytes < kLeastRawBytes || raw_bytes > kMaxObjectBytes || raw_bytes % kRawStep != 0)
    return std::nullopt;
  return raw_bytes / kRawStep * kPackedStep + (raw_bytes < kLeastLargeBytes ? kSmallExtraBytes : 0);
}

std::optional<uint64_t> RawBytes(uint64_t packed_bytes) {
  const uint64_t extra = packed_bytes % kPackedStep == 0 ? 0 : kSmallExtraBytes;
  const uint64_t raw_bytes = (packed_bytes - extra) / kPackedStep * kRawStep;
  return PackedBytes(raw_bytes) == packed_bytes ? std::optional(raw_bytes) : std::nullopt;
}

}  // namespace kvtarn::pack
