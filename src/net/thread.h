// What kvtarn asks of the scheduler.
#pragma once

namespace kvtarn::net {

int UsableCores();

// For a thread that works in short bursts on which others wait: asks for short time slices. It gets no more
// of the processor for that, but gets it sooner when every core is busy. Linux before 6.12 ignores it.
void PreferShortWaits();

}  // namespace kvtarn::net
