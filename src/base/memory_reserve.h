// Keeps a client's threads alive in a process that has run out of memory.
//
// Nobody could catch std::bad_alloc on those threads, and neither Asio nor Protobuf survives it. So there, an
// allocation does not fail:
//
//   1. The process keeps a reserve of address space, which is never touched and so takes no RAM.
//   2. When `new` finds no memory, its handler gives up a piece of that, and counts a *shortage*.
//   3. Each client sees the count, and ends its calls in the usual way, which frees far more than it takes.
//   4. The reserve is filled again as memory returns.
//
// If other threads take all of the reserve as it is given up, the handler waits until there is memory. For
// every other thread, `new` behaves as it did.
#pragma once

#include <cerrno>
#include <cstdint>

namespace kvtarn {

// Before a client starts its threads: sets the handler, and takes a small reserve or throws std::bad_alloc.
void BeginMemoryReserve();
// As far as there is memory to spare.
void FillMemoryReserve();
bool MemoryReserveIsFull();
// How often a thread has had to draw on it, or to wait.
uint64_t MemoryShortages();

// Says, while it lives, what `new` does on this thread when there is no memory. They may nest.
class OnNoMemory {
 public:
  enum Policy : uintptr_t { kThrow, kDrawOrThrow, kDrawOrWait };

  explicit OnNoMemory(Policy policy);
  ~OnNoMemory();
  OnNoMemory(const OnNoMemory&) = delete;
  OnNoMemory& operator=(const OnNoMemory&) = delete;

 private:
  const Policy before_;
};

// The C library allocates a thread's variables at their first use, and ends the process if it cannot. This
// has `new` make room just before.
void MakeRoomForThreadLocals();
// Uses those of this library and of the C++ runtime, which a `throw` needs.
void PrepareThreadLocals(OnNoMemory::Policy policy);

// What `new` does before it tries again. It may throw std::bad_alloc.
void HandleNoMemory();

// For a C library, whose allocations do not go through `new`: repeats `attempt` while it fails for lack of
// memory, and returns its last result.
template <typename Attempt>
auto WithMemory(const Attempt& attempt) {
  for (;; HandleNoMemory()) {
    errno = 0;
    if (const auto result = attempt(); result || errno != ENOMEM) return result;
  }
}

}  // namespace kvtarn
