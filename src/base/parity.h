// Cutting an object into pieces, so that it outlives one node, or two, at less than the cost of a second
// copy.
//
// The object is followed by as few zeros as make its length a multiple of k, and cut into k data pieces.
// Piece k is their first parity: the XOR of them all. Piece k + 1, if there is one, is the second: the XOR of
// each data piece i times 2^i, byte by byte, in the field of 256 elements with the polynomial 0x11d. That is
// the Reed-Solomon code of RAID 6. Any piece is then the XOR of multiples of any k others.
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

// How a pool cuts objects, where their size and its nodes allow.
struct Shape {
  uint32_t parities = 1;
  uint32_t most_data_pieces = 0;  // Zero for no limit but kDataPiecesPerParity.

  bool operator==(const Shape&) const = default;

  // For an object that is large enough for `most`.
  constexpr uint32_t DataPieces(uint32_t most = kMaxDataPieces) const {
    const uint32_t limit = most_data_pieces > 0 ? most_data_pieces : kMaxDataPieces;
    return std::clamp(most, 1u, std::min(limit, kDataPiecesPerParity * parities));
  }
};

// How many data pieces to cut an object into that is large enough for `most`, in a pool of so many nodes.
// Each piece needs one of the `places`, of which a rack has one for each parity, and one node is left over to
// repair onto. One data piece stands for whole copies, which are one more than the parities.
constexpr uint32_t DataPiecesFor(uint32_t most, size_t nodes, size_t places, Shape shape = {}) {
  const size_t spare = shape.parities;
  return static_cast<uint32_t>(std::min({size_t{shape.DataPieces(most)}, std::max(places, spare + 1) - spare,
                                         std::max(nodes, spare + 2) - spare - 1}));
}

// What each of several pieces is multiplied by before they are XORed. Empty stands for ones.
using Factors = absl::InlinedVector<uint8_t, kMaxPieces>;

// Those that make `piece` out of the `known` ones, which are k different pieces in any order.
Factors FactorsFor(uint32_t piece, std::span<const uint32_t> known);

// Appends one data piece of the object, with its padding.
void AppendPiece(const ConstPieces& object, uint32_t data_pieces, uint32_t piece, ConstPieces& bytes);

// An object's checksum, from the sums of its data pieces in order and its key's binding (base/key.h).
Checksum ChecksumOf(std::span<const Checksum> piece_sums, const Checksum& binding);

// The same check, for a node that has rebuilt a piece and does not know the binding. For its sake an object
// of several pieces has the binding in only one half of its checksum, and this compares the other half.
bool MatchesPieces(const Checksum& checksum, std::span<const Checksum> piece_sums);

// XORs one range of a piece, as its bytes go by, with the same range of other pieces, each times its factor.
// That makes parity out of data for a writer, and data out of parity for a reader, in a buffer small enough
// to stay in the cache.
class XorFilter {
 public:
  // The range is one that a PayloadSummer takes. Each of `others` is as long as it, and may be where the
  // results are put. With `sum_inputs` it also sums what goes in. The first factor is for what goes by.
  XorFilter(std::vector<ConstPieces> others, uint64_t offset, bool sum_inputs = false, BlockGrid grid = {},
            const Factors& factors = {});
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
  // What an input whose factor is not one adds to the plain XOR: itself, times its factor less one.
  struct Multiple {
    size_t input;
    std::array<uint8_t, 32> table;  // As ISA-L wants that.
  };

  std::vector<Multiple> multiples_;
  std::vector<ConstPieces> others_;
  std::vector<std::span<std::span<const std::byte>>> rest_;  // Of each of them.
  PayloadSummer summer_;
  std::vector<PayloadSummer> input_summers_;
  std::vector<std::byte> result_;
};

}  // namespace kvtarn
