#include "net/accept.h"

#include <sys/socket.h>
#include <asio/posix/basic_stream_descriptor.hpp>
#include <asio/redirect_error.hpp>
#include <asio/use_awaitable.hpp>

#include <cstring>

#include "base/log.h"

namespace kvtarn::net {
namespace {

// Not inlined: errno belongs to a thread, and a coroutine may not.
[[gnu::noinline]] int AcceptNow(int listener) {
  const int fd = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK);
  return fd >= 0 ? fd : -errno;
}

}  // namespace

Task<void> AcceptLoop(asio::io_context& io, Fd listener, std::function<void(Fd)> accepted) {
  asio::posix::basic_stream_descriptor<asio::io_context::executor_type> socket(io, listener.Release());
  socket.native_non_blocking(true);
  while (true) {
    const int fd = AcceptNow(socket.native_handle());
    if (fd >= 0) {
      accepted(Fd(fd));
      co_await Yield();
    } else if (fd == -EAGAIN) {
      asio::error_code error;
      co_await socket.async_wait(socket.wait_read, asio::redirect_error(asio::use_awaitable, error));
    } else if (fd != -ECONNABORTED) {
      KVTARN_LOG(kWarn, "cannot accept a connection", {"error", std::strerror(-fd)});
      co_await Sleep(50ms);
    }
  }
}

}  // namespace kvtarn::net
