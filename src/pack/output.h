// Sums tiles, and takes them to the caller's buffer.
//
// A core can have only about a KiB of writes on their way to memory, and stalls at more. So a tile is written
// a little at a time, between the steps of making the next (journal/codec.md).
#pragma once

#include <array>
#include <span>

#include "base/checksum.h"
#include "pack/kernels.h"
#include "pack/scattered.h"

namespace kvtarn::pack {

class Output {
 public:
  // For the bytes of `raw` from this offset on.
  Output(const Scattered<std::byte>& raw, uint64_t offset, PayloadSummer& summer, const Kernels& kernels)
      : raw_(raw), kernels_(kernels), summer_(summer), written_(offset) {}
  Output(const Output&) = delete;

  // Where to make the next tile.
  uint16_t* tile() { return &tiles_[next_][kLineValues]; }

  // Does about half of the work on the tile before.
  void Step() {
    Write(kStepBytes);
    Sum(kTileBytes / 2);
    Write(kStepBytes);
  }

  // tile() is complete. Only the last may be short.
  void Accept(size_t tile_bytes) {
    Sum(kTileBytes);
    Write(SIZE_MAX);
    std::memcpy(tiles_[next_].data(), &tiles_[1 - next_][kTileValues], kLineBytes);
    const size_t held = unwritten_.size();
    unwritten_ = std::as_bytes(std::span(tiles_[next_])).subspan(kLineBytes - held, held + tile_bytes);
    unsummed_ = unwritten_.last(tile_bytes);
    next_ = 1 - next_;
  }

  void Finish() {
    Sum(kTileBytes);
    Write(SIZE_MAX, /*is_end=*/true);
    StreamFence();
  }

 private:
  static constexpr size_t kStepBytes = 12 * kLineBytes;

  void Sum(size_t most) {
    const size_t count = std::min(most, unsummed_.size());
    if (count > 0) summer_.Add(unsummed_.first(count));
    unsummed_ = unsummed_.subspan(count);
  }

  // Stops short of a cache line that it cannot fill, since writing part of one waits for the rest to be read.
  void Write(size_t most, bool is_end = false) {
    for (size_t left = std::min(most, unwritten_.size()); left > 0;) {
      if (room_.empty()) room_ = raw_.From(written_);
      size_t count = std::min(left, room_.size());
      left -= count;
      if (count < room_.size() && !is_end)
        count -= std::min(count, reinterpret_cast<uintptr_t>(&room_[count]) % kLineBytes);
      kernels_.stream(unwritten_.data(), count, room_.data());
      unwritten_ = unwritten_.subspan(count);
      room_ = room_.subspan(count);
      written_ += count;
    }
  }

  // Each is the last line of the tile before, and then a tile.
  alignas(kLineBytes) std::array<std::array<uint16_t, kLineValues + kTileValues>, 2> tiles_{};
  size_t next_ = 0;
  const Scattered<std::byte>& raw_;
  const Kernels& kernels_;
  PayloadSummer& summer_;
  std::span<const std::byte> unsummed_;
  std::span<const std::byte> unwritten_;
  uint64_t written_;
  std::span<std::byte> room_;  // From there to the end of its piece.
};

}  // namespace kvtarn::pack
