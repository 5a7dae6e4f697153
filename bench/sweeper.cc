#include "bench/sweeper.h"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "base/time.h"

namespace kvtarn::bench {

net::Fd SweepLater(const std::function<bool()>& sweep) {
  constexpr int kTries = 150;
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return net::Fd();
  if (fork() == 0) {
    setsid();
    dup2(ends[0], STDIN_FILENO);
    close_range(STDOUT_FILENO, ~0u, 0);
    for (char nothing; read(STDIN_FILENO, &nothing, 1) > 0;) {
    }
    for (int tries = 0; tries < kTries; ++tries) {
      std::this_thread::sleep_for(200ms);
      if (sweep()) break;
    }
    _exit(0);
  }
  close(ends[0]);
  return net::Fd(ends[1]);
}

}  // namespace kvtarn::bench
