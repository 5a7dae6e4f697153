// A server on loopback that says the same to every caller, whatever it is asked.
#pragma once

#include <sys/socket.h>

#include <mutex>
#include <thread>

#include "base/check.h"
#include "net/socket.h"

namespace kvtarn::fuzz {

// Sends the bytes, and then takes whatever comes until the peer hangs up.
inline void Recite(const net::Fd& socket, std::string_view bytes) {
  send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  shutdown(socket.get(), SHUT_WR);
  for (char ignored[4096]; recv(socket.get(), ignored, sizeof ignored, 0) > 0;) {
  }
  // A connection that lingered would keep its port, and a campaign would run out of them.
  const linger reset = {.l_onoff = 1};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
}

class Parrot {
 public:
  ~Parrot() { shutdown(listener_.get(), SHUT_RDWR); }

  std::string address() const { return "127.0.0.1:" + std::to_string(net::LocalPort(listener_)); }

  void Teach(std::string bytes) {
    const std::lock_guard lock(mutex_);
    bytes_ = std::move(bytes);
  }

 private:
  void Serve() {
    for (int fd; (fd = accept(listener_.get(), nullptr, nullptr)) >= 0 || errno != EINVAL;) {
      std::unique_lock lock(mutex_);
      const std::string bytes = bytes_;
      lock.unlock();
      Recite(net::Fd(fd), bytes);
    }
  }

  const net::Fd listener_ = net::Listen("127.0.0.1:0").value();
  std::mutex mutex_;
  std::string bytes_;
  std::jthread thread_{[this] { Serve(); }};
};

}  // namespace kvtarn::fuzz
