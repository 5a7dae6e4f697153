// The stored bytes may change while they are read. So whatever decides an address is copied before it is
// checked, and the sum is taken of a private copy of the values, which is then what the caller gets.
#include <atomic>
#include <mutex>

#include "base/check.h"
#include "pack/codec.h"
#include "pack/kernels.h"
#include "pack/output.h"
#include "pack/scattered.h"
#include "pack/tiles.h"

namespace kvtarn::pack {
namespace {

// Unpacks the values of a tile after its last whole unit.
void UnpackTail(const std::byte* words, const uint16_t* const* bases, size_t first, size_t end,
                uint16_t* values) {
  uint32_t pending = 0;
  size_t pending_bits = 0;
  for (size_t at = first; at < end; ++at) {
    if (pending_bits < kKeptWidth) {
      uint16_t word = 0;
      std::memcpy(&word, words, kValueBytes);
      words += kValueBytes;
      pending |= uint32_t{word} << pending_bits;
      pending_bits += 16;
    }
    values[at] = (std::rotr(static_cast<uint16_t>(pending), 1) & kKeptBits) +
                 bases[at / kUnitValues][at % kUnitValues];
    pending >>= kKeptWidth;
    pending_bits -= kKeptWidth;
  }
}

// No word names a place outside a whole tile.
void Patch(const std::byte* patches, size_t count, uint16_t* tile) {
#pragma GCC unroll 4
  for (size_t i = 0; i < count; ++i) {
    uint16_t patch = 0;
    std::memcpy(&patch, patches + i * kValueBytes, kValueBytes);
    tile[patch % kTileValues] += patch >> 1 & kPatchedBits;
  }
}

}  // namespace

class Unpacker::Impl {
 public:
  Impl(const Header& header, const Geometry& geometry, std::span<const std::byte> stored, const Pieces& raw)
      : header_(header),
        geometry_(geometry),
        parts_(geometry),
        stored_(stored),
        raw_(raw),
        sums_(parts_.count()) {}

  uint32_t part_count() const { return parts_.count(); }

  void UnpackPart(uint32_t part) {
    KVTARN_CHECK(part < part_count());
    std::call_once(read_, [&] {
      const auto* const exponents = reinterpret_cast<const uint8_t*>(&stored_[geometry_.bases_at]);
      bases_ = Bases(geometry_.layout, {exponents, geometry_.channels});
    });
    const uint64_t first = parts_.FirstTile(part);
    const uint64_t end = parts_.FirstTile(part + 1);
    const std::vector<uint32_t> bounds = PatchBounds(first, end);
    if (bounds.empty()) return;

    const uint64_t offset = first * kTileBytes;
    PayloadSummer summer(offset, std::min(end * kTileBytes, raw_.size()) - offset);
    Output output(raw_, offset, summer, kernels_);
    BaseWalk walk(geometry_.layout, bases_, first * kTileValues);
    for (uint64_t tile = first; tile < end; ++tile) UnpackTile(tile, &bounds[tile - first], walk, output);
    output.Finish();
    sums_[part] = summer.sum();
  }

  bool Finish() const {
    Checksum total;
    for (const std::optional<Checksum>& sum : sums_) {
      if (!sum) return false;
      total += *sum;
    }
    return total == header_.raw_sum;
  }

 private:
  // Where the first tile's patches begin, and where those of each end. Empty, if that cannot be so.
  std::vector<uint32_t> PatchBounds(uint64_t first, uint64_t end) const {
    std::vector<uint32_t> bounds(end - first + 1);
    const size_t skipped = first == 0 ? 1 : 0;
    std::memcpy(&bounds[skipped], &stored_[Geometry::kEndsAt + (first + skipped - 1) * sizeof(uint32_t)],
                (bounds.size() - skipped) * sizeof(uint32_t));
    std::atomic_signal_fence(std::memory_order_seq_cst);  // So that the compiler keeps to the copy.
    if (bounds.back() > geometry_.patch_room() || !std::ranges::is_sorted(bounds)) return {};
    return bounds;
  }

  void UnpackTile(uint64_t tile, const uint32_t* bounds, BaseWalk& walk, Output& output) const {
    constexpr size_t kHalfUnits = kTileValues / kUnitValues / 2;
    const size_t count = ValuesOfTile(geometry_, tile);
    const size_t units = count / kUnitValues;
    const uint16_t* const* const bases = walk.NextTile(count);
    const std::byte* const words = &stored_[WordsOfTileAt(geometry_, tile)];
    uint16_t* const values = output.tile();
    for (size_t unit = 0; unit < units; unit += kHalfUnits) {
      kernels_.unpack(words + unit * kUnitWords * kValueBytes, bases + unit,
                      std::min(kHalfUnits, units - unit), values + unit * kUnitValues);
      output.Step();
    }
    UnpackTail(words + units * kUnitWords * kValueBytes, bases, units * kUnitValues, count, values);
    Patch(stored_.data() + geometry_.patches_at + bounds[0] * kValueBytes, bounds[1] - bounds[0], values);
    output.Accept(count * kValueBytes);
  }

  const Kernels& kernels_ = ChosenKernels();
  const Header header_;
  const Geometry geometry_;
  const Parts parts_;
  const std::span<const std::byte> stored_;
  const Scattered<std::byte> raw_;
  std::once_flag read_;
  Bases bases_;
  std::vector<std::optional<Checksum>> sums_;  // Of each part that has been unpacked.
};

std::optional<Header> ReadHeader(std::span<const std::byte> stored) {
  if (stored.size() < kHeaderBytes) return std::nullopt;
  Header header;
  std::memcpy(&header, stored.data(), kHeaderBytes);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // So that the compiler keeps to the copy.
  return header;
}

std::optional<Unpacker> Unpacker::Open(const Header& header, std::span<const std::byte> stored,
                                       const Pieces& raw) {
  if (header.version != kVersion || header.zero != 0 || header.raw_bytes != SizeOf(raw)) return std::nullopt;
  const std::optional<Geometry> geometry = Geometry::Of(header.layout(), header.raw_bytes);
  if (!geometry || geometry->stored_bytes != stored.size()) return std::nullopt;
  return Unpacker(std::make_unique<Impl>(header, *geometry, stored, raw));
}

Unpacker::Unpacker(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Unpacker::Unpacker(Unpacker&&) noexcept = default;
Unpacker& Unpacker::operator=(Unpacker&&) noexcept = default;
Unpacker::~Unpacker() = default;

uint32_t Unpacker::part_count() const { return impl_->part_count(); }
void Unpacker::UnpackPart(uint32_t part) { impl_->UnpackPart(part); }
bool Unpacker::Finish() const { return impl_->Finish(); }

std::optional<Header> Unpack(std::span<const std::byte> stored, const Pieces& raw) {
  const std::optional<Header> header = ReadHeader(stored);
  std::optional<Unpacker> unpacker = header ? Unpacker::Open(*header, stored, raw) : std::nullopt;
  if (!unpacker) return std::nullopt;
  for (uint32_t part = 0; part < unpacker->part_count(); ++part) unpacker->UnpackPart(part);
  return unpacker->Finish() ? header : std::nullopt;
}

}  // namespace kvtarn::pack
