// A copy for bytes that this processor will not read again soon.
#pragma once

#include <cstddef>
#include <span>

namespace kvtarn {

// Like memcpy, but writes past the cache where the processor can. That saves reading each line of `to` first,
// and leaves the cache to the inference server. Other threads see the bytes once it has returned.
void StreamCopy(std::span<const std::byte> from, std::byte* to);

}  // namespace kvtarn
