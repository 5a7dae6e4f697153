// How many nodes a client remembers, and names in a claim or a report, as out of its reach.
#pragma once

namespace kvtarn {

inline constexpr int kMostUnreachableNodes = 1024;

}  // namespace kvtarn
