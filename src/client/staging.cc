#include "client/staging.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <utility>

#include "base/check.h"

namespace kvtarn::client {
namespace {

constexpr uint64_t kLineBytes = 64;
constexpr uint64_t kHugePageBytes = 2 << 20;
// malloc would keep the pages of freed buffers. From this size on they are whole pages, of up to 16 KiB.
constexpr uint64_t kLeastMappedBytes = 128 << 10;

// Eight sizes to each doubling, so that objects of about one size share their buffers.
uint64_t RoundedUp(uint64_t bytes) {
  const uint64_t step = std::max(std::bit_floor(bytes) / 8, kLineBytes);
  return (bytes + step - 1) / step * step;
}

// Huge pages need the alignment.
std::byte* Map(uint64_t bytes) {
  const uint64_t slack = bytes >= kHugePageBytes ? kHugePageBytes : 0;
  void* mapped = mmap(nullptr, bytes + slack, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) return nullptr;
  if (slack == 0) return static_cast<std::byte*>(mapped);
  const uint64_t before = -reinterpret_cast<uintptr_t>(mapped) % slack;
  std::byte* memory = static_cast<std::byte*>(mapped) + before;
  if (before > 0) munmap(mapped, before);
  munmap(memory + bytes, slack - before);
  madvise(memory, bytes, MADV_HUGEPAGE);
  return memory;
}

// Not by `new`, which on this thread would wait for memory (base/memory_reserve.h).
std::byte* Allocate(uint64_t bytes) {
  if (bytes >= kLeastMappedBytes) return Map(bytes);
  void* memory = nullptr;
  return posix_memalign(&memory, kLineBytes, bytes) == 0 ? static_cast<std::byte*>(memory) : nullptr;
}

void Free(std::span<std::byte> memory) {
  memory.size() >= kLeastMappedBytes ? void(munmap(memory.data(), memory.size()))
                                     : std::free(memory.data());  // NOLINT(*-no-malloc)
}

}  // namespace

Staging::~Staging() {
  KVTARN_CHECK(used_bytes_ == 0);
  std::ranges::for_each(spares_, Free);
}

Staging::Buffer Staging::Take(uint64_t bytes) {
  const uint64_t least = last_bytes_ = RoundedUp(bytes);
  const auto fits = [least](std::span<std::byte> spare) {
    return spare.size() >= least && spare.size() <= least + least / 2;
  };
  const auto spare = std::ranges::find_if(spares_, fits);
  const uint64_t size = spare != spares_.end() ? spare->size() : least;
  std::byte* memory = spare != spares_.end() ? spare->data() : Allocate(size);
  if (memory == nullptr) return nullptr;
  if (spare != spares_.end()) {
    spares_.erase(spare);
    spare_bytes_ -= size;
  }
  used_bytes_ += size;
  TrimSpares();
  return {new std::span(memory, bytes), [this, size](const std::span<std::byte>* buffer) {
            GiveBack({buffer->data(), size});
            delete buffer;
          }};
}

void Staging::GiveBack(std::span<std::byte> memory) {
  if (before_reuse_) before_reuse_(memory);
  used_bytes_ -= memory.size();
  spare_bytes_ += memory.size();
  spares_.push_front(memory);
  TrimSpares();
}

// Users overshoot the limit by a run at a time, which must not cost fresh pages each time.
void Staging::TrimSpares() {
  const uint64_t most_bytes = limit_bytes_ + limit_bytes_ / 8 + last_bytes_;
  for (; !spares_.empty() && used_bytes_ + spare_bytes_ > most_bytes; spares_.pop_back()) {
    spare_bytes_ -= spares_.back().size();
    Free(spares_.back());
  }
}

}  // namespace kvtarn::client
