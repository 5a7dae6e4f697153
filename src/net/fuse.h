// Shuts a socket down after a while, unless it is destroyed first. The socket must outlive it.
#pragma once

#include <utility>  // Asio 1.22 needs this first.

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

#include <memory>
#include <mutex>

#include "net/socket.h"

namespace kvtarn::net {

class Fuse {
 public:
  Fuse(asio::io_context& io, const Fd& socket, Duration delay) : timer_(io, delay) {
    target_->socket = socket.get();
    timer_.async_wait([target = target_](const asio::error_code& cancelled) {
      const std::lock_guard lock(target->mutex);
      if (!cancelled && target->socket >= 0) ::shutdown(std::exchange(target->socket, -1), SHUT_RDWR);
    });
  }
  ~Fuse() { Disarm(); }

  // Returns whether that came too late.
  bool Disarm() {
    const std::lock_guard lock(target_->mutex);
    return std::exchange(target_->socket, -1) < 0;
  }

 private:
  // The timer's handler may already be on its way, on another thread.
  struct Target {
    std::mutex mutex;
    int socket = -1;
  };

  const std::shared_ptr<Target> target_ = std::make_shared<Target>();
  asio::steady_timer timer_;
};

}  // namespace kvtarn::net
