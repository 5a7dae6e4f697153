// How other threads look at a server, whose state only its loop may touch.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/status/statusor.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "net/actor_loop.h"

namespace kvtarn::net {

// Thread-safe. It must outlive the loop.
template <typename Status>
class Window {
 public:
  // These run on the loop's thread.
  struct View {
    // Why the server is not ready, or nothing. Anyone may read it, so it names nobody.
    std::function<std::string(Instant now)> unready;
    std::function<Status(Instant now)> status;
  };

  // It stays open for as long as the result lives.
  [[nodiscard]] auto Open(ActorLoop& loop, View view) {
    const std::lock_guard lock(mutex_);
    loop_ = &loop;
    view_ = std::move(view);
    return absl::Cleanup([this] {
      const std::lock_guard closing(mutex_);
      loop_ = nullptr;
      changed_.notify_all();
    });
  }

  // Each waits for one turn of the loop. The error is Unavailable while the window is not open, and
  // DeadlineExceeded if the loop is stuck.
  absl::StatusOr<std::string> Unready() { return Look(view_.unready); }
  absl::StatusOr<Status> TakeStatus() { return Look(view_.status); }

 private:
  static constexpr Duration kPatience = 3s;
  static constexpr int kMostPosted = 16;

  template <typename Sight>
  absl::StatusOr<Sight> Look(const std::function<Sight(Instant)>& see) {
    const auto sight = std::make_shared<std::optional<Sight>>();
    std::unique_lock lock(mutex_);
    if (loop_ != nullptr && posted_ < kMostPosted) {
      ++posted_;
      loop_->Post([this, &see, sight](Instant now) {
        Sight seen = see(now);
        const std::lock_guard reporting(mutex_);
        --posted_;
        *sight = std::move(seen);
        changed_.notify_all();
      });
      changed_.wait_for(lock, kPatience, [&] { return sight->has_value() || loop_ == nullptr; });
    }
    if (sight->has_value()) return std::move(**sight);
    if (loop_ == nullptr) return absl::UnavailableError("it is starting or stopping");
    return absl::DeadlineExceededError("its main loop is stuck");
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  ActorLoop* loop_ = nullptr;
  View view_;
  int posted_ = 0;
};

}  // namespace kvtarn::net
