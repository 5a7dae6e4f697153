// The bytes and sums of a run's replica in which some members read as zeros.
#pragma once

#include "base/object.h"
#include "base/pieces.h"
#include "node/replicas/extents.h"

namespace kvtarn::node {

// The parts of a range of the replica that those members have, in order, and with neighbours joined.
Extents RangesOfMembers(const Object& run, MemberSet members, Extent range);
// `bytes` begin at `offset` in the replica.
void ZeroMembers(const Object& run, MemberSet members, const Pieces& bytes, uint64_t offset = 0);
// Appends so many zeros, which last for ever.
void AppendZeros(ConstPieces& pieces, uint64_t bytes);
Checksum SumOfZeros(const Object& run, uint32_t place);
// Gives those members the sums of zeros, and returns the replica's sum. `sums` has all its strides'.
Checksum SumWithout(const Object& run, MemberSet members, StrideSums& sums);

}  // namespace kvtarn::node
