#include "net/signal.h"

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>

namespace kvtarn::net {

void Signal::State::Raise() {
  std::unique_lock lock(mutex);
  const auto waiter = std::exchange(resume, nullptr);
  raised = !waiter;
  lock.unlock();
  if (waiter) waiter();
}

Task<void> Signal::Wait() {
  return asio::async_initiate<const asio::use_awaitable_t<>&, void()>(
      [this](auto handler) {
        auto resume = [shared = std::make_shared<decltype(handler)>(std::move(handler))] {
          asio::post(std::move(*shared));
        };
        std::unique_lock lock(state_->mutex);
        if (!std::exchange(state_->raised, false)) {
          state_->resume = std::move(resume);
          return;
        }
        lock.unlock();
        resume();
      },
      asio::use_awaitable);
}

Task<void> Signal::WaitAtMost(Duration limit) {
  const auto executor = co_await asio::this_coro::executor;
  asio::steady_timer timer(executor, limit);
  timer.async_wait([state = state_](const asio::error_code& cancelled) {
    if (!cancelled) state->Raise();
  });
  co_await Wait();
}

}  // namespace kvtarn::net
