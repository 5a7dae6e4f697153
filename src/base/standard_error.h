// Standard error, for threads that must not wait for whoever reads it.
#pragma once

#include <string_view>

namespace kvtarn {

// Queues whole lines, which another thread writes in order. While a MiB is waiting, further lines are dropped
// and this returns false.
bool WriteToStandardError(std::string_view lines);

// The same; but if standard error is a file, which has no reader to wait for, the lines are written before
// this returns. No kill then loses them, and a disk that hangs holds the caller.
bool RecordOnStandardError(std::string_view lines);

// Waits until all that was queued is written, but for at most a second. `exit` calls it; call it before
// ending the process in any other way.
void FlushStandardError();

}  // namespace kvtarn
