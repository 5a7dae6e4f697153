// The protocols that this build speaks. docs/upgrades.md says when a number must rise.
#pragma once

#include <cstdint>

namespace kvtarn::wire {

// Among servers, and with operators' commands.
inline constexpr uint32_t kProtocolVersion = 9;
// With clients, who are the callers that name a namespace. It grows by optional fields, and keeps its number.
inline constexpr uint32_t kClientProtocolVersion = 8;

}  // namespace kvtarn::wire
