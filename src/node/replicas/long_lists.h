// Turning a list of all of a node's replicas into something else, without needing the memory for both.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

namespace kvtarn::node {

// Gives the system the whole pages among these bytes of the heap, whose contents are no longer needed.
inline void ReleasePages(void* bytes, size_t size) {
  const auto page = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  if (std::align(page, page, bytes, size) != nullptr) madvise(bytes, size / page * page, MADV_DONTNEED);
}

// As pop_back, but the list's memory shrinks with it.
template <typename Item>
void PopAndRelease(std::vector<Item>& list) {
  constexpr size_t kItemsAtOnce = 4096;
  list.pop_back();
  if (list.size() % kItemsAtOnce != 0) return;
  // Twice as many, for the page that lay across the last boundary.
  const size_t items = std::min(2 * kItemsAtOnce, list.capacity() - list.size());
  ReleasePages(list.data() + list.size(), items * sizeof(Item));
}

}  // namespace kvtarn::node
