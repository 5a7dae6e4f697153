#include "node/ssd/staging.h"

#include <sys/mman.h>

#include <cstdlib>

#include "base/check.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostWaiting = 1024;

// On huge pages a buffer is one segment of a request to the disk, not 128.
std::byte* AllocateHugePages(size_t bytes) {
  constexpr size_t kHugePage = 2 << 20;
  const size_t rounded = (bytes + kHugePage - 1) / kHugePage * kHugePage;
  void* memory = std::aligned_alloc(kHugePage, rounded);
  KVTARN_CHECK(memory != nullptr);
  madvise(memory, rounded, MADV_HUGEPAGE);
  return static_cast<std::byte*>(memory);
}

}  // namespace

Staging::Staging(size_t buffers, size_t reserve)
    : reserve_(reserve), memory_(AllocateHugePages(buffers * kBufferBytes), std::free) {
  for (size_t i = 0; i < buffers; ++i) free_.push_back(memory_.get() + i * kBufferBytes);
}

bool Staging::Request(const std::shared_ptr<Receiver>& receiver) {
  std::unique_lock lock(mutex_);
  if (free_.empty()) {
    if (waiting_.size() >= kMostWaiting) return false;
    waiting_.push_back(receiver);
    return true;
  }
  Buffer buffer = LendFree();
  lock.unlock();
  (*receiver)(std::move(buffer));
  return true;
}

Staging::Buffer Staging::TakeSpare() {
  std::lock_guard lock(mutex_);
  return free_.size() > reserve_ ? LendFree() : nullptr;
}

Staging::Buffer Staging::LendFree() {
  std::byte* buffer = free_.back();
  free_.pop_back();
  return {buffer, [self = shared_from_this()](std::byte* returned) { self->GiveBack(returned); }};
}

void Staging::GiveBack(std::byte* buffer) {
  std::unique_lock lock(mutex_);
  free_.push_back(buffer);
  std::shared_ptr<Receiver> receiver;
  for (; !receiver && !waiting_.empty(); waiting_.pop_front()) receiver = waiting_.front().lock();
  if (!receiver) return;
  Buffer lent = LendFree();
  lock.unlock();
  (*receiver)(std::move(lent));
}

}  // namespace kvtarn::node
