#include "net/workers.h"

#include <absl/cleanup/cleanup.h>
#include <asio/executor_work_guard.hpp>
#include <asio/steady_timer.hpp>

#include "net/socket.h"
#include "net/thread.h"

namespace kvtarn::net {

Workers::Workers(int threads, Bursts bursts) {
  if (threads == 0) threads = std::min(UsableCores(), bursts == Bursts::kShort ? 4 : 8);
  // The loop opens its descriptors for its first timer or socket, and throws if it cannot. Here that can be
  // caught.
  const asio::steady_timer first(io_);
  absl::Cleanup stop_on_failure = [this] { Stop(); };
  for (int i = 0; i < threads; ++i) {
    threads_.emplace_back([this, i, threads, bursts, work = asio::make_work_guard(io_)] {
      const OwnThread own;
      pthread_setname_np(pthread_self(), "kvtarn-bytes");
      KeepApart(i, threads);
      if (bursts == Bursts::kShort) PreferShortWaits();
      if (i == 0) GrowFileTable();  // For a client. A server has, before it had threads to hold up.
      io_.run();
    });
  }
  std::move(stop_on_failure).Cancel();
}

void Workers::Stop() {
  io_.stop();
  threads_.clear();
}

}  // namespace kvtarn::net
