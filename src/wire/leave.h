// How long a Leave (admin.proto) lasts.
#pragma once

#include "base/time.h"

namespace kvtarn::wire {

// Time for the asker to stop its servers, and for the pool to notice. From then on their absence says no.
inline constexpr Duration kLeaveTerm = 10s;

}  // namespace kvtarn::wire
