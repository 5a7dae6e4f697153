#include "net/workers.h"

#include <fcntl.h>
#include <asio/executor_work_guard.hpp>

#include "net/thread.h"
#include "base/trial.h"

namespace kvtarn::net {

Workers::Workers(int threads, bool node) : node_(node) {
  if (threads == 0 && node) threads = std::min<int>(UsableCores(), KVTARN_TRIAL("nthreads", 8));
  if (threads == 0) threads = std::min<int>(UsableCores(), KVTARN_TRIAL("threads", 8));
  if (KVTARN_TRIAL("fds", 1)) close(fcntl(0, F_DUPFD_CLOEXEC, 1000));
  for (int i = 0; i < threads; ++i) {
    threads_.emplace_back([this, i, threads, work = asio::make_work_guard(io_)] {
      pthread_setname_np(pthread_self(), "kvtarn-bytes");
      if (KVTARN_TRIAL("aff", 1)) {
        cpu_set_t all, mine;
        sched_getaffinity(0, sizeof all, &all);
        CPU_ZERO(&mine);
        for (int cpu = 0, n = 0; cpu < CPU_SETSIZE; ++cpu) {
          if (CPU_ISSET(cpu, &all) && (KVTARN_TRIAL("aff", 1) == 2 ? n++ % threads : n++ * threads / CPU_COUNT(&all)) == i) CPU_SET(cpu, &mine);
        }
        sched_setaffinity(0, sizeof mine, &mine);
      }
      if (KVTARN_TRIAL("slice", 1) && node_) PreferShortWaits();
      io_.run();
    });
  }
}

void Workers::Stop() {
  io_.stop();
  threads_.clear();
}

}  // namespace kvtarn::net
