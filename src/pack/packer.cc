#include <atomic>
#include <mutex>

#include "base/check.h"
#include "pack/codec.h"
#include "pack/kernels.h"
#include "pack/scattered.h"
#include "pack/tiles.h"

namespace kvtarn::pack {
namespace {

// Bases are chosen from so many tokens, one from each equal stretch of the object. Their places in those
// differ, or a prompt that repeats itself could show the same token in all.
constexpr uint64_t kSampledTokens = 32;
constexpr uint64_t kSampleSkew = 11;
// Of channels. All their bases are chosen in one step that cannot be cancelled.
constexpr uint64_t kMostChannelLines = 1 << 18;

// Where a token's values of one plane begin.
uint64_t RowAt(const Layout& layout, uint64_t plane, uint64_t token) {
  const uint64_t block = token / layout.block_tokens;
  const uint64_t rows = (block * layout.planes + plane) * layout.block_tokens + token % layout.block_tokens;
  return rows * layout.row * kValueBytes;
}

std::vector<uint8_t> ChooseBases(const Geometry& geometry, const Scattered<const std::byte>& raw,
                                 const Kernels& kernels) {
  constexpr size_t kMostLines = 8;
  const Layout& layout = geometry.layout;
  const uint64_t tokens = geometry.values / geometry.channels;
  const uint64_t samples = std::min(tokens, kSampledTokens);
  std::array<uint64_t, kSampledTokens> rows_at{};
  for (uint64_t i = 0; i < samples; ++i)
    rows_at[i] = RowAt(layout, 0, i * tokens / samples + (1 + kSampleSkew * i) % (tokens / samples));

  std::vector<uint8_t> bases(geometry.channels + kLineValues);
  uint16_t lines[kMostLines][kSampledTokens][kLineValues] = {};
  for (uint64_t plane = 0; plane < layout.planes; ++plane) {
    for (uint64_t column = 0; column < layout.row; column += kMostLines * kLineValues) {
      const size_t width = std::min<uint64_t>(kMostLines * kLineValues, layout.row - column);
      const uint64_t offset = RowAt(layout, plane, 0) + column * kValueBytes;
      for (uint64_t i = 0; i < samples; ++i) {
        uint16_t row[kMostLines][kLineValues];
        raw.Read(rows_at[i] + offset, width * kValueBytes, row);
        for (size_t line = 0; line * kLineValues < width; ++line)
          std::memcpy(lines[line][i], row[line], sizeof row[line]);
      }
      // A line that passes the row's end spoils only bases that are chosen later.
      for (size_t line = 0; line * kLineValues < width; ++line)
        kernels.choose(lines[line][0], samples, &bases[plane * layout.row + column + line * kLineValues]);
    }
  }
  bases.resize(geometry.channels);
  return bases;
}

// Packs the values of a tile after its last whole unit, and returns how many patches they needed.
size_t PackTail(const std::byte* raw, const uint16_t* const* bases, size_t first, size_t end,
                std::byte* words, uint16_t* patches) {
  size_t count = 0;
  uint32_t pending = 0;
  size_t pending_bits = 0;
  const auto emit = [&] {
    std::memcpy(words, &pending, kValueBytes);
    words += kValueBytes;
  };
  for (size_t at = first; at < end; ++at) {
    uint16_t value = 0;
    std::memcpy(&value, raw + at * kValueBytes, kValueBytes);
    value -= bases[at / kUnitValues][at % kUnitValues];
    if (value & kPatchedBits) patches[count++] = static_cast<uint16_t>((value & kPatchedBits) << 1 | at);
    pending |= uint32_t{std::rotl(static_cast<uint16_t>(value & kKeptBits), 1)} << pending_bits;
    if ((pending_bits += kKeptWidth) >= 16) {
      emit();
      pending >>= 16;
      pending_bits -= 16;
    }
  }
  if (pending_bits > 0) emit();
  return count;
}

}  // namespace

// In state, two tokens' values of one channel are mostly within a few powers of two. In random bytes, one
// pair in sixteen is.
bool LooksLikeState(const Layout& layout, const ConstPieces& raw) {
  constexpr uint64_t kPlaces = 4;
  constexpr int kNear = 8;
  const Scattered bytes(raw);
  const std::optional<Geometry> geometry = Geometry::Of(layout, bytes.size());
  if (!geometry) return false;
  if (layout.planes * ((layout.row + kLineValues - 1) / kLineValues) > kMostChannelLines) return false;
  const uint64_t tokens = geometry->values / geometry->channels;
  const size_t width = std::min<size_t>(layout.row, kLineValues);
  size_t near = 0;
  for (uint64_t place = 0; place < kPlaces; ++place) {
    const uint64_t plane = place * layout.planes / kPlaces;
    const uint64_t token = (2 * place + 1) * tokens / (2 * kPlaces);
    uint16_t one[kLineValues];
    uint16_t other[kLineValues];
    bytes.Read(RowAt(layout, plane, token), width * kValueBytes, one);
    bytes.Read(RowAt(layout, plane, (token + 1) % tokens), width * kValueBytes, other);
    const auto exponent = [](uint16_t value) { return value >> kExponentShift & 0xff; };
    for (size_t i = 0; i < width; ++i) near += std::abs(exponent(one[i]) - exponent(other[i])) <= kNear;
  }
  return 2 * near > kPlaces * width;
}

class Packer::Impl {
 public:
  Impl(const Geometry& geometry, const ConstPieces& raw, std::span<std::byte> stored)
      : geometry_(geometry), parts_(geometry), raw_(raw), stored_(stored), results_(parts_.count()) {
    KVTARN_CHECK(stored_.size() == geometry.stored_bytes);
  }

  uint32_t part_count() const { return parts_.count(); }

  void PackPart(uint32_t part) {
    KVTARN_CHECK(part < part_count());
    std::call_once(chosen_, [&] {
      exponents_ = ChooseBases(geometry_, raw_, kernels_);
      Store(exponents_, geometry_.bases_at);
      bases_ = Bases(geometry_.layout, exponents_);
    });
    const uint64_t first = parts_.FirstTile(part);
    const uint64_t end = parts_.FirstTile(part + 1);
    const uint64_t raw_bytes = std::min(end * kTileBytes, raw_.size()) - first * kTileBytes;
    PayloadSummer summer(first * kTileBytes, raw_bytes);
    BaseWalk walk(geometry_.layout, bases_, first * kTileValues);
    Result& result = results_[part];
    result.ends.reserve(end - first);
    result.patches.reserve(raw_bytes / kValueBytes / 32);
    for (uint64_t tile = first; tile < end && Fits(result.patches.size()); ++tile) {
      PackTile(tile, walk, summer, result.patches);
      result.ends.push_back(static_cast<uint32_t>(result.patches.size()));
    }
    patch_count_ += result.patches.size();
    result.sum = summer.sum();
  }

  std::optional<Header> Finish() {
    if (!Fits(0)) return std::nullopt;
    const Layout& layout = geometry_.layout;
    Header header{.raw_bytes = static_cast<uint32_t>(raw_.size()),
                  .planes = layout.planes,
                  .block_tokens = layout.block_tokens,
                  .row = layout.row};
    uint64_t patches = 0;
    uint64_t tiles = 0;
    for (Result& result : results_) {
      for (uint32_t& end : result.ends) end += patches;
      Store(result.ends, Geometry::kEndsAt + tiles * sizeof(uint32_t));
      Store(result.patches, geometry_.patches_at + patches * kValueBytes);
      tiles += result.ends.size();
      patches += result.patches.size();
      header.raw_sum += result.sum;
    }
    KVTARN_CHECK(tiles == geometry_.tiles);
    std::memcpy(stored_.data(), &header, kHeaderBytes);
    Zero(geometry_.bases_at + geometry_.channels, geometry_.words_at);
    Zero(geometry_.patches_at + patches * kValueBytes, geometry_.stored_bytes);
    return header;
  }

 private:
  // Parts share the room for patches, so theirs are put in place at the end.
  struct Result {
    std::vector<uint16_t> patches;
    std::vector<uint32_t> ends;
    Checksum sum;
  };

  bool Fits(uint64_t more_patches) const {
    return patch_count_.load(std::memory_order_relaxed) + more_patches <= geometry_.patch_room();
  }

  template <typename Word>
  void Store(const std::vector<Word>& words, uint64_t offset) const {
    std::ranges::copy(std::as_bytes(std::span(words)), stored_.data() + offset);
  }

  void Zero(uint64_t begin, uint64_t end) const { std::memset(stored_.data() + begin, 0, end - begin); }

  void PackTile(uint64_t tile, BaseWalk& walk, PayloadSummer& summer,
                std::vector<uint16_t>& all_patches) const {
    alignas(64) std::byte raw[kTileBytes];
    uint16_t patches[kTileValues + kPatchSlack];
    const size_t values = ValuesOfTile(geometry_, tile);
    const size_t units = values / kUnitValues;
    raw_.Read(tile * kTileBytes, values * kValueBytes, raw);
    const uint16_t* const* const bases = walk.NextTile(values);
    std::byte* const words = &stored_[WordsOfTileAt(geometry_, tile)];
    const std::byte* const later = raw_.From(std::min(tile + 2, geometry_.tiles - 1) * kTileBytes).data();

    size_t count = kernels_.pack(raw, bases, units, words, patches, later);
    count += PackTail(raw, bases, units * kUnitValues, values, words + units * kUnitWords * kValueBytes,
                      patches + count);
    all_patches.insert(all_patches.end(), patches, patches + count);
    summer.Add({raw, values * kValueBytes});
  }

  const Kernels& kernels_ = ChosenKernels();
  const Geometry geometry_;
  const Parts parts_;
  const Scattered<const std::byte> raw_;
  const std::span<std::byte> stored_;
  std::once_flag chosen_;
  std::vector<uint8_t> exponents_;
  Bases bases_;
  std::vector<Result> results_;
  std::atomic<uint64_t> patch_count_ = 0;  // Of the parts that have ended.
};

Packer::Packer(const Layout& layout, const ConstPieces& raw, std::span<std::byte> stored) {
  const std::optional<Geometry> geometry = Geometry::Of(layout, SizeOf(raw));
  KVTARN_CHECK(geometry.has_value());
  impl_ = std::make_unique<Impl>(*geometry, raw, stored);
}
Packer::Packer(Packer&&) noexcept = default;
Packer& Packer::operator=(Packer&&) noexcept = default;
Packer::~Packer() = default;

uint32_t Packer::part_count() const { return impl_->part_count(); }
void Packer::PackPart(uint32_t part) { impl_->PackPart(part); }
std::optional<Header> Packer::Finish() { return impl_->Finish(); }

std::optional<Header> Pack(const Layout& layout, const ConstPieces& raw, std::span<std::byte> stored) {
  Packer packer(layout, raw, stored);
  for (uint32_t part = 0; part < packer.part_count(); ++part) packer.PackPart(part);
  return packer.Finish();
}

}  // namespace kvtarn::pack
