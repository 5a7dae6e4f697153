// Reads and writes of files, on threads of their own: no network thread ever waits for a disk.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

namespace kvtarn::node {

enum class IoDirection { kRead, kWrite };

struct IoRequest {
  IoDirection direction;
  int fd;
  uint64_t offset;
  std::span<std::byte> bytes;
  // Called on one of the queue's threads with zero, or an errno. A file that ends too soon is EIO.
  std::function<void(int error)> done;
};

// On this thread, which blocks.
void Perform(IoRequest request);

// Thread-safe. Callers bound its length, since every request holds a staging buffer. The destructor finishes
// what was submitted.
class IoQueue {
 public:
  virtual ~IoQueue() = default;
  virtual void Submit(IoRequest request) = 0;
};

// Called on a queue's thread once a burst of `done` have been called and destroyed, so that a user can act on
// them together.
using AfterBurst = std::function<void()>;

// On io_uring. Null where the kernel refuses that, as it does in most containers.
std::unique_ptr<IoQueue> MakeRingQueue(AfterBurst after_burst = [] {});
// On a few threads that block.
std::unique_ptr<IoQueue> MakeThreadQueue(AfterBurst after_burst = [] {});

}  // namespace kvtarn::node
