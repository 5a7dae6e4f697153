// Making a range of a file read as zeros, with as few writes as its file system allows.
#pragma once

#include <span>

#include "node/replicas/extents.h"

namespace kvtarn::node {

struct ZeroedHead {
  uint64_t bytes = 0;  // Never zero.
  bool had_data = false;
  bool overwrote = false;
  int error = 0;  // An errno, if any of those bytes may be left.
};

// Zeroes as much of the range's beginning as can be done in a moment. It neither frees the range's space nor
// fills a hole. The range and `buffer` must be fit for direct I/O. Blocks.
ZeroedHead ZeroHead(int fd, Extent range, std::span<std::byte> buffer);

}  // namespace kvtarn::node
