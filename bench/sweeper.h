// Tidying up that happens however a benchmark ends, even by SIGKILL.
#pragma once

#include <functional>

#include "net/socket.h"

namespace kvtarn::bench {

// Leaves a process behind. Once the result is closed, here and in every fork, it calls `sweep` until that
// returns true or some seconds have passed: servers take a moment to die.
net::Fd SweepLater(const std::function<bool()>& sweep);

}  // namespace kvtarn::bench
