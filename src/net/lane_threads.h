// The threads that do an actor's stints beside its own (wire/stint.h).
//
// Each stint has its own thread, so that its data stays in one core's cache, and the first has the caller's.
// The caller never waits for a thread to wake: once it is free, it takes back any stint that has not been
// begun.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>
#include <thread>
#include <vector>

#include "wire/stint.h"

namespace kvtarn::net {

class LaneThreads {
 public:
  // For so many stints at a time. It starts one thread fewer.
  explicit LaneThreads(size_t stints);
  ~LaneThreads();

  // Calls `work` with the place of each stint that has any, and returns when all those calls have.
  void Run(std::span<Stint* const> stints, absl::FunctionRef<void(size_t)> work);

 private:
  enum State : uint32_t { kIdle, kOffered, kBusy, kStopped };
  struct alignas(64) Post {
    void Tell(State news);

    std::atomic<State> state = kIdle;
    std::jthread thread;
  };

  void Serve(size_t place);

  std::optional<absl::FunctionRef<void(size_t)>> work_;
  std::vector<Post> posts_;  // By stint.
};

}  // namespace kvtarn::net
