#include "meta/index/page_pool.h"

#include <sys/mman.h>

#include "base/check.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kHugePageBytes = 2 << 20;
// A small index stays in the processor's reach anyway, and should not pay for clearing huge pages.
constexpr size_t kSmallSlabs = 32;
constexpr size_t kSmallSlabBytes = 256 << 10;
constexpr size_t kLargeSlabBytes = 16 * kHugePageBytes;

}  // namespace

void* PagePool::Allocate(size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  if (std::vector<void*>& released = released_[size_bytes]; !released.empty()) {
    void* page = released.back();
    released.pop_back();
    return page;
  }
  if (unused_.size() < size_bytes) {
    const bool large = slabs_.size() >= kSmallSlabs;
    const size_t slab_bytes = large ? kLargeSlabBytes : kSmallSlabBytes;
    void* slab = std::aligned_alloc(large ? kHugePageBytes : 64, slab_bytes);
    KVTARN_CHECK(slab != nullptr && size_bytes <= slab_bytes);
    if (large) madvise(slab, slab_bytes, MADV_HUGEPAGE);
    slabs_.emplace_back(slab, &std::free);
    unused_ = {static_cast<std::byte*>(slab), slab_bytes};
  }
  return std::exchange(unused_, unused_.subspan(size_bytes)).data();
}

void PagePool::Release(void* page, size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  released_[size_bytes].push_back(page);
}

}  // namespace kvtarn::meta
