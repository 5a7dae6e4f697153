// The way of unpacked bytes into a caller's buffer, for bytes that were never packed.
#pragma once

#include <span>

#include "base/checksum.h"
#include "base/pieces.h"

namespace kvtarn::pack {

// Reads `from` once, so `summer` gets the very bytes that `to` does, even if they change meanwhile. It writes
// past the cache. The two have one size.
void CopyAndSum(std::span<const std::byte> from, const Pieces& to, PayloadSummer& summer);

}  // namespace kvtarn::pack
