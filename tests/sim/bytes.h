// Copying to and from pieces of memory.
#pragma once

#include "base/pieces.h"

namespace kvtarn::sim {

inline std::vector<std::byte> Gather(const ConstPieces& from) {
  std::vector<std::byte> bytes;
  for (const auto piece : from) bytes.insert(bytes.end(), piece.begin(), piece.end());
  return bytes;
}

inline bool Overlap(std::span<const std::byte> one, std::span<const std::byte> other) {
  return std::less<>()(one.data(), other.data() + other.size()) &&
         std::less<>()(other.data(), one.data() + one.size());
}

// Copies as much as fits.
inline void CopyInto(const Pieces& into, uint64_t offset, std::span<const std::byte> bytes) {
  for (const auto piece : Slice(into, offset, bytes.size())) {
    std::ranges::copy(bytes.first(piece.size()), piece.begin());
    bytes = bytes.subspan(piece.size());
  }
}

}  // namespace kvtarn::sim
