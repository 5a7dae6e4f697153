// A node takes a new incarnation whenever the leaders must have new inventories. As a rule that is random,
// and they hide all that the node held. After the failure of a drive it follows from the last, which tells
// them that the node still serves the rest (R11).
#pragma once

#include "base/ids.h"

namespace kvtarn {

inline constexpr uint64_t kIncarnationStep = uint64_t{1} << 56;

inline Incarnation AfterDriveFailure(Incarnation incarnation) {
  return Incarnation{Raw(incarnation) + kIncarnationStep};
}

// Whether nothing but failures of drives lies between the two.
inline bool ServedThroughout(Incarnation earlier, Incarnation later) {
  return (Raw(later) - Raw(earlier)) % kIncarnationStep == 0;
}

}  // namespace kvtarn
