// Standard error, for threads that must not wait for whoever reads it.
#pragma once

#include <string_view>

namespace kvtarn {

// Queues whole lines, which another thread writes in order. While a MiB is waiting, further lines are dropped
// and this returns false.
bool WriteToStandardError(std::string_view lines);

// Waits until all that was queued is written, but for at most a second. `exit` calls it; call it before
// ending the process in any other way.
void FlushStandardError();

}  // namespace kvtarn
