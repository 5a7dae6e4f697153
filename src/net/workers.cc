#include "net/workers.h"

#include <asio/executor_work_guard.hpp>

#include "net/thread.h"
#include "base/trial.h"

namespace kvtarn::net {

Workers::Workers(int threads, Bursts bursts) {
  if (threads == 0) threads = std::min(UsableCores(), bursts == Bursts::kShort ? int(KVTARN_TRIAL("nthreads", 4)) : int(KVTARN_TRIAL("threads", 8)));
  for (int i = 0; i < threads; ++i) {
    threads_.emplace_back([this, i, threads, bursts, work = asio::make_work_guard(io_)] {
      pthread_setname_np(pthread_self(), "kvtarn-bytes");
      if (KVTARN_TRIAL("aff", 1)) KeepApart(i, threads);
      if (bursts == Bursts::kShort && KVTARN_TRIAL("slice", 1)) PreferShortWaits();
      if (i == 0) GrowFileTable();
      io_.run();
    });
  }
}

void Workers::Stop() {
  io_.stop();
  threads_.clear();
}

}  // namespace kvtarn::net
