// A number or a flag that several lanes may change at once. It is advice, and orders nothing else.
#pragma once

#include <algorithm>
#include <atomic>

namespace kvtarn::meta {

template <typename Value>
class Relaxed {
 public:
  Relaxed(Value value = {}) : value_(value) {}  // NOLINT(google-explicit-constructor)
  Relaxed(const Relaxed& other) : value_(other.get()) {}
  Relaxed& operator=(const Relaxed& other) {
    value_.store(other.get(), std::memory_order_relaxed);
    return *this;
  }

  Value get() const { return value_.load(std::memory_order_relaxed); }
  operator Value() const { return get(); }  // NOLINT(google-explicit-constructor)

  void operator+=(Value more) { value_.fetch_add(more, std::memory_order_relaxed); }
  // Stops at zero.
  void Reduce(Value less) {
    Update([&](Value value) { return value - std::min(value, less); });
  }
  // Returns the new value.
  template <typename Change>
  Value Update(Change change) {
    Value value = get();
    while (!value_.compare_exchange_weak(value, change(value), std::memory_order_relaxed)) {
    }
    return change(value);
  }

 private:
  std::atomic<Value> value_;
};

}  // namespace kvtarn::meta
