// Lends out equal buffers, making a borrower wait if they are all out.
#pragma once

#include <condition_variable>
#include <mutex>

#include "bench/memory.h"

namespace kvtarn::bench {

class Buffers {
 public:
  Buffers(uint64_t count, uint64_t bytes) : memory_(count * bytes) {
    for (uint64_t i = 0; i < count; ++i) free_.push_back(memory_.bytes().subspan(i * bytes, bytes));
  }

  std::span<std::byte> Take() {
    std::unique_lock lock(mutex_);
    returned_.wait(lock, [&] { return !free_.empty(); });
    const auto buffer = free_.back();
    free_.pop_back();
    return buffer;
  }

  void Return(std::span<std::byte> buffer) {
    const std::lock_guard lock(mutex_);
    free_.push_back(buffer);
    returned_.notify_one();
  }

 private:
  Prefaulted memory_;
  std::mutex mutex_;
  std::condition_variable returned_;
  std::vector<std::span<std::byte>> free_;
};

}  // namespace kvtarn::bench
