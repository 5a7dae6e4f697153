// What kvtarn asks of the scheduler.
#pragma once

#include <functional>

#include "base/memory_reserve.h"

namespace kvtarn::net {

int UsableCores();

// For a thread that works in short bursts on which others wait: asks for short time slices. It gets no more
// of the processor for that, but gets it sooner when every core is busy. Linux before 6.12 ignores it.
void PreferShortWaits();

// Make one first thing on any thread that a client may start. It then outlives a lack of memory
// (base/memory_reserve.h). In a process that has no client it changes nothing.
class OwnThread {
 public:
  OwnThread();

 private:
  const OnNoMemory policy_{OnNoMemory::kDrawOrWait};
};

// Runs `work` on a thread that nobody joins, and that takes no signal. Returns false if there is none to be
// had.
bool StartDetached(std::function<void()> work);

}  // namespace kvtarn::net
