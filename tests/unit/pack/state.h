// Small objects for the codec's tests.
#pragma once

#include <random>
#include <vector>

#include "pack/codec.h"

namespace kvtarn::pack {

using Bytes = std::vector<std::byte>;

// Each channel has a scale of its own, so nothing fits unless every value meets its own channel's base. One
// value in 64 has any bits at all. The same on every machine.
inline Bytes State(const Layout& layout, size_t blocks, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::vector<uint16_t> scales(size_t{layout.planes} * layout.row);
  for (uint16_t& scale : scales) scale = (20 + random() % 200) << kExponentShift;
  std::vector<uint16_t> values(blocks * layout.block_tokens * scales.size());
  for (size_t i = 0; i < values.size(); ++i) {
    const size_t channel = i / layout.row / layout.block_tokens % layout.planes * layout.row + i % layout.row;
    const uint64_t bits = random();
    values[i] = (bits & 0x81ff) + scales[channel];
    if (i % 64 == i / 64 % 64) values[i] = bits & (0x8000 | (scales[channel] | 0x7f));
  }
  const std::span<const std::byte> bytes = std::as_bytes(std::span(values));
  return {bytes.begin(), bytes.end()};
}

inline Bytes RandomBytes(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  Bytes bytes(size);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  return bytes;
}

// Empty if it did not fit. The buffer is dirty, as a recycled one is.
inline Bytes Packed(const Layout& layout, const ConstPieces& raw, std::byte dirt = std::byte{0xa5}) {
  Bytes stored(PackedBytes(layout, SizeOf(raw)).value(), dirt);
  return Pack(layout, raw, stored) ? stored : Bytes();
}

// Empty if it was refused.
inline Bytes Unpacked(std::span<const std::byte> stored, size_t raw_bytes) {
  Bytes raw(raw_bytes);
  return Unpack(stored, {raw}) ? raw : Bytes();
}

}  // namespace kvtarn::pack
