// Lets any thread wake one coroutine. That must end before its loop does, which would not destroy it.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "net/task.h"

namespace kvtarn::net {

class Signal {
 public:
  // Ends the present wait or, if there is none, the next. The coroutine resumes on its own loop.
  void Raise() { state_->Raise(); }
  Task<void> Wait();
  // The limit may also end the next wait, for nothing.
  Task<void> WaitAtMost(Duration limit);

 private:
  struct State {
    void Raise();

    std::mutex mutex;
    bool raised = false;
    std::function<void()> resume;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();  // A timer can outlive its wait.
};

}  // namespace kvtarn::net
