// The one clock that shells read. The wall clock decides nothing (R5).
#pragma once

#include "base/time.h"

namespace kvtarn {

inline Instant Now() { return std::chrono::steady_clock::now(); }

}  // namespace kvtarn
