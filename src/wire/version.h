// The one protocol that this build speaks. docs/upgrades.md says when its number must rise.
#pragma once

#include <cstdint>

namespace kvtarn::wire {

inline constexpr uint32_t kProtocolVersion = 8;

}  // namespace kvtarn::wire
