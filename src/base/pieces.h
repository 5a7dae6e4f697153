// Bytes that lie in several pieces of memory: a caller's buffer, or a replica's extents.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace kvtarn {

using Pieces = std::vector<std::span<std::byte>>;
using ConstPieces = std::vector<std::span<const std::byte>>;

template <typename Byte>
uint64_t SizeOf(const std::vector<std::span<Byte>>& pieces) {
  uint64_t size = 0;
  for (const auto& piece : pieces) size += piece.size();
  return size;
}

// Appends the `length` bytes from `offset` on, or as many of them as there are. It adds no empty piece.
template <typename Byte>
void AppendSlice(const std::vector<std::span<Byte>>& pieces, uint64_t offset, uint64_t length,
                 std::vector<std::span<Byte>>& slice) {
  for (const auto& piece : pieces) {
    if (length == 0) break;
    if (offset >= piece.size()) {
      offset -= piece.size();
      continue;
    }
    slice.push_back(piece.subspan(offset, std::min<uint64_t>(length, piece.size() - offset)));
    length -= slice.back().size();
    offset = 0;
  }
}

template <typename Byte>
std::vector<std::span<Byte>> Slice(const std::vector<std::span<Byte>>& pieces, uint64_t offset,
                                   uint64_t length) {
  std::vector<std::span<Byte>> slice;
  AppendSlice(pieces, offset, length, slice);
  return slice;
}

// What is left after the first `bytes`. Trims the piece in which they end.
template <typename Byte>
std::span<std::span<Byte>> Advance(std::span<std::span<Byte>> pieces, uint64_t bytes) {
  while (!pieces.empty() && bytes >= pieces.front().size()) {
    bytes -= pieces.front().size();
    pieces = pieces.subspan(1);
  }
  if (!pieces.empty()) pieces.front() = pieces.front().subspan(bytes);
  return pieces;
}

inline ConstPieces AsConst(const Pieces& pieces) { return {pieces.begin(), pieces.end()}; }

}  // namespace kvtarn
