#include "net/signal.h"

#include <asio/post.hpp>
#include <asio/use_awaitable.hpp>

namespace kvtarn::net {

void Signal::Raise() {
  std::unique_lock lock(mutex_);
  const auto resume = std::exchange(resume_, nullptr);
  raised_ = !resume;
  lock.unlock();
  if (resume) resume();
}

Task<void> Signal::Wait() {
  return asio::async_initiate<const asio::use_awaitable_t<>&, void()>(
      [this](auto handler) {
        auto resume = [shared = std::make_shared<decltype(handler)>(std::move(handler))] {
          asio::post(std::move(*shared));
        };
        std::unique_lock lock(mutex_);
        if (!std::exchange(raised_, false)) {
          resume_ = std::move(resume);
          return;
        }
        lock.unlock();
        resume();
      },
      asio::use_awaitable);
}

}  // namespace kvtarn::net
