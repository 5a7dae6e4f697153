// Making a range of a file read as zeros, with as few writes as its file system allows.
#pragma once

#include <span>

#include "node/replicas/extents.h"

namespace kvtarn::node {

// Returns zero, or an errno. It neither frees the range's space nor fills a hole. The range and `buffer` must
// be fit for direct I/O. Blocks.
int ZeroRange(int fd, Extent range, std::span<std::byte> buffer);

}  // namespace kvtarn::node
