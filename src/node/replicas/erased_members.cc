#include "node/replicas/erased_members.h"

#include <numeric>

namespace kvtarn::node {

Extents RangesOfMembers(const Object& run, MemberSet members, Extent range) {
  Extents ranges;
  for (uint64_t place = 0; place < run.member_count; ++place) {
    const uint64_t begin = std::max(place * run.stride(), range.offset);
    const uint64_t end = std::min((place + 1) * run.stride(), range.offset + range.length);
    if ((members & OnlyMember(place)) == 0 || end <= begin) continue;
    if (ranges.empty() || ranges.back().offset + ranges.back().length != begin) ranges.push_back({begin, 0});
    ranges.back().length += end - begin;
  }
  return ranges;
}

void ZeroMembers(const Object& run, MemberSet members, const Pieces& bytes, uint64_t offset) {
  for (const Extent& range : RangesOfMembers(run, members, {offset, SizeOf(AsConst(bytes))})) {
    for (const auto piece : Slice(bytes, range.offset - offset, range.length))
      std::ranges::fill(piece, std::byte{});
  }
}

void AppendZeros(ConstPieces& pieces, uint64_t bytes) {
  static std::byte zeros[kBlockBytes];  // Not const, so that it takes no room in the program's file.
  for (; bytes > 0; bytes -= pieces.back().size()) pieces.emplace_back(zeros, std::min(bytes, kBlockBytes));
}

Checksum SumOfZeros(const Object& run, uint32_t place) {
  ConstPieces zeros;
  AppendZeros(zeros, run.stride());
  return PayloadSum(zeros, uint64_t{place} * run.stride(), run.grid());
}

Checksum SumWithout(const Object& run, MemberSet members, StrideSums& sums) {
  for (uint32_t place = 0; place < run.member_count; ++place) {
    if ((members & OnlyMember(place)) != 0) sums.at(place) = SumOfZeros(run, place);
  }
  return std::accumulate(sums.begin(), sums.end(), Checksum{});
}

}  // namespace kvtarn::node
