// Cutting an object into pieces, so that it outlives a node at less than the cost of a second copy.
//
// The object is followed by as few zeros as make its length a multiple of k, and cut into k data pieces.
// Piece k is their parity: the XOR of them all. Any one piece is then the XOR of the other k.
//
// Each piece is summed as a payload of its own (base/checksum.h), and the object's checksum is made from the
// sums of its data pieces. Parity is in no checksum. It is trusted only so far as what is rebuilt from it
// adds up.
#pragma once

#include <array>

#include "base/object.h"

namespace kvtarn {

// Stands for the zeros after the object. A reader, whose buffer has no room for them, has them land here.
using Padding = std::array<std::byte, kMaxDataPieces - 1>;

// Below this, the messages for one more piece cost more than the bytes that it saves.
inline constexpr uint32_t kLeastPieceBytes = 256 << 10;
// A pool in miniature may lower that to one page, since every replica takes whole pages.
inline constexpr uint32_t kLeastScaledPieceBytes = 4 << 10;

// How many data pieces to cut an object into that is large enough for `most`, in a pool of so many nodes and
// racks. Each piece and the parity need a rack of their own, and one node is left over to repair onto. One
// data piece and its parity are two copies.
constexpr uint32_t DataPiecesFor(uint32_t most, size_t nodes, size_t racks) {
  return static_cast<uint32_t>(std::min({size_t{std::clamp(most, 1u, kMaxDataPieces)},
                                         std::max<size_t>(racks, 2) - 1, std::max<size_t>(nodes, 3) - 2}));
}

// Appends one data piece of the object, with its padding.
void AppendPiece(const ConstPieces& object, uint32_t data_pieces, uint32_t piece, ConstPieces& bytes);

// An object's checksum, from the sums of its data pieces in order and its key's binding (base/key.h).
Checksum ChecksumOf(std::span<const Checksum> piece_sums, const Checksum& binding);

// The same check, for a node that has rebuilt a piece and does not know the binding. For its sake an object
// of several pieces has the binding in only one half of its checksum, and this compares the other half.
bool MatchesPieces(const Checksum& checksum, std::span<const Checksum> piece_sums);

// XORs one range of a piece, as its bytes go by, with the same range of other pieces. That makes parity out
// of data for a writer, and data out of parity for a reader, in a buffer small enough to stay in the cache.
class XorFilter {
 public:
  // The range is one that a PayloadSummer takes. Each of `others` is as long as it, and may be where the
  // results are put. With `sum_inputs` it also sums what goes in.
  XorFilter(std::vector<ConstPieces> others, uint64_t offset, bool sum_inputs = false, BlockGrid grid = {});
  XorFilter(const XorFilter&) = delete;

  // The next bytes of the range, XORed. The result is good until the next call.
  std::span<const std::byte> Apply(const ConstPieces& bytes);

  // These cover finished blocks only: of the results; and of what was given to Apply, then of each of
  // `others`.
  Checksum sum() const { return summer_.sum(); }
  std::vector<Checksum> input_sums() const;
  // The same by stride. Those of the inputs are end to end.
  const StrideSums& stride_sums() const { return summer_.stride_sums(); }
  StrideSums input_stride_sums() const;

 private:
  std::vector<ConstPieces> others_;
  std::vector<std::span<std::span<const std::byte>>> rest_;  // Of each of them.
  PayloadSummer summer_;
  std::vector<PayloadSummer> input_summers_;
  std::vector<std::byte> result_;
};

}  // namespace kvtarn
