// State that a whole process shares, and that a forked child must not inherit.
#pragma once

#include <pthread.h>

#include <atomic>
#include <memory>

namespace kvtarn {

// The process's one T. It is never destroyed, since other threads may use it during exit. A forked child
// makes its own, since it may have inherited T's mutex closed, and has none of T's threads.
template <typename T>
class PerProcess {
 public:
  static T& Get() {
    static_cast<void>(forgets_at_fork_);  // A template's member exists only if it is used.
    T* current = current_;
    if (current != nullptr) return *current;
    auto made = std::make_unique<T>();
    return current_.compare_exchange_strong(current, made.get()) ? *made.release() : *current;
  }
  static T* IfMade() { return current_; }

 private:
  static inline std::atomic<T*> current_ = nullptr;
  static inline int forgets_at_fork_ = pthread_atfork(nullptr, nullptr, [] { current_ = nullptr; });
};

}  // namespace kvtarn
