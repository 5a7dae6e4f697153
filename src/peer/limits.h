// What each end of a connection to a node may expect of the other (wire/payload.proto).
#pragma once

#include <cstddef>
#include <cstdint>

namespace kvtarn {

// Of a frame without its payload.
inline constexpr uint32_t kMostHeaderBytes = 64 << 10;
// Flows that are open on one connection. A read counts until its loan has ended.
inline constexpr size_t kMostOpenFlows = 512;

}  // namespace kvtarn
