// For start-up, shutdown and operators' tools: blocking work, spread over threads that end with it.
#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace kvtarn {

// Calls work(0) to work(count - 1), beginning them in that order, and returns when all have ended.
template <typename Work>
void InParallel(size_t count, size_t most_threads, const Work& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(count, std::max<size_t>(most_threads, 1))) {
    threads.emplace_back([&] {
      for (size_t i = next++; i < count; i = next++) work(i);
    });
  }
}

}  // namespace kvtarn
