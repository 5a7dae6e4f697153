// The threads that move payload: one event loop that they share, so that any idle one takes the next ready
// connection.
#pragma once

#include <thread>
#include <vector>

#include "net/task.h"

namespace kvtarn::net {

class Workers {
 public:
  // Threads that mostly lend pages work in short bursts, on which a reader waits. Those that copy do not.
  enum class Bursts { kShort, kLong };

  // Zero threads means one for each core, up to four for short bursts and eight for long.
  Workers(int threads, Bursts bursts);
  ~Workers() { Stop(); }

  asio::io_context& io() { return io_; }
  int size() const { return static_cast<int>(threads_.size()); }

  // Returns once no coroutine is running. Those that are suspended are destroyed with this object.
  void Stop();

 private:
  asio::io_context io_;
  std::vector<std::jthread> threads_;
};

}  // namespace kvtarn::net
