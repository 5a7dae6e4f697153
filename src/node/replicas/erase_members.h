// Putting zeros in the place of some of a run's members, in a replica that nobody can read yet.
#pragma once

#include "base/object.h"
#include "base/pieces.h"
#include "base/probe.h"

namespace kvtarn::node {

// `range` begins at `offset` in the replica.
inline void EraseMembers(const Object& run, MemberSet members, const Pieces& range, uint64_t offset = 0) {
  if (KVTARN_MUTANT("neighbour_erased_too")) members |= members << 1;
  for (uint64_t place = 0; place < run.member_count; ++place) {
    const uint64_t begin = std::max(place * run.stride(), offset);
    const uint64_t end = (place + 1) * run.stride();
    if ((members & OnlyMember(place)) == 0 || end <= begin) continue;
    for (const auto& piece : Slice(range, begin - offset, end - begin)) std::ranges::fill(piece, std::byte{});
  }
}

}  // namespace kvtarn::node
