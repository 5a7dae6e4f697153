// What each end of a connection to a node may expect of the other (wire/payload.proto).
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace kvtarn {

// Of a frame without its payload.
inline constexpr uint32_t kMostHeaderBytes = 64 << 10;
// Flows that are open on one connection.
inline constexpr size_t kMostOpenFlows = 512;
// Reads that one narrow token has open on a node, and likewise writes. Any more are ended as BUSY.
inline constexpr size_t kMostFlowsOfAToken = 8192;
// A node hangs up on a caller that for so long takes nothing, or owes it a move and says nothing.
inline constexpr Duration kLongestSilence = 5s;
// A node ends a flow that has hardly moved for so long, whoever keeps it waiting.
inline constexpr Duration kLongestStandstill = 1min;

}  // namespace kvtarn
