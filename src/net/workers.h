// The threads that move payload: one event loop that they share, so that any idle one takes the next ready
// connection.
#pragma once

#include <thread>
#include <vector>

#include "net/stream.h"

namespace kvtarn::net {

class Workers {
 public:
  // Zero threads means one for each core, up to eight.
  explicit Workers(int threads, bool node = false);
  ~Workers() { Stop(); }

  asio::io_context& io() { return io_; }
  int size() const { return static_cast<int>(threads_.size()); }

  // Returns once no coroutine is running. Those that are suspended are destroyed with this object.
  void Stop();

 private:
  bool node_;
  asio::io_context io_;
  std::vector<std::jthread> threads_;
};

}  // namespace kvtarn::net
