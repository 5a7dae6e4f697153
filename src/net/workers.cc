#include "net/workers.h"

#include <asio/executor_work_guard.hpp>

#include "net/socket.h"
#include "net/thread.h"

namespace kvtarn::net {

Workers::Workers(int threads, Bursts bursts) {
  if (threads == 0) threads = std::min(UsableCores(), bursts == Bursts::kShort ? 4 : 8);
  for (int i = 0; i < threads; ++i) {
    threads_.emplace_back([this, i, threads, bursts, work = asio::make_work_guard(io_)] {
      pthread_setname_np(pthread_self(), "kvtarn-bytes");
      KeepApart(i, threads);
      if (bursts == Bursts::kShort) PreferShortWaits();
      if (i == 0) GrowFileTable();  // For a client. A server has, before it had threads to hold up.
      io_.run();
    });
  }
}

void Workers::Stop() {
  io_.stop();
  threads_.clear();
}

}  // namespace kvtarn::net
