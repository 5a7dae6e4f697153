// A fixed set of aligned buffers, through which every byte to or from the SSD passes. It bounds the memory
// that the tier uses, and the depth of the disk's queue.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

namespace kvtarn::node {

// Thread-safe.
class Staging : public std::enable_shared_from_this<Staging> {
 public:
  static constexpr uint64_t kBufferBytes = 512 * 1024;
  // Goes back when its last owner lets go.
  using Buffer = std::shared_ptr<std::byte>;
  using Receiver = std::function<void(Buffer)>;

  Staging(size_t buffers, size_t reserve);

  // For one who holds no buffer: hands one over in turn, at once or on any thread, unless the receiver has
  // gone by then. False if too many are waiting already.
  bool Request(const std::shared_ptr<Receiver>& receiver);
  // For working ahead. Null if only the reserve is left, so that a few slow readers cannot hold everything.
  Buffer TakeSpare();

 private:
  Buffer LendFree();
  void GiveBack(std::byte* buffer);

  const size_t reserve_;
  const std::unique_ptr<std::byte, void (*)(void*)> memory_;
  std::mutex mutex_;
  std::vector<std::byte*> free_;
  std::deque<std::weak_ptr<Receiver>> waiting_;
};

}  // namespace kvtarn::node
