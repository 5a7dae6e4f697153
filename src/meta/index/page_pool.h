// Memory for the pages of all of a server's indexes, cut from huge pages. A lookup touches two random places
// in gigabytes, and with small pages each of those also misses in the page tables.
//
// What is released is kept for the next page of that size, never returned to the system.
#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

namespace kvtarn::meta {

class PagePool {
 public:
  // Sizes are multiples of a cache line, and at most 256 KiB.
  void* Allocate(size_t size_bytes);
  void Release(void* page, size_t size_bytes);

 private:
  std::mutex mutex_;  // The backups' indexes may grow on another thread (apply_queue.h).
  std::vector<std::unique_ptr<void, decltype(&std::free)>> slabs_;
  std::span<std::byte> unused_;
  absl::btree_map<size_t, std::vector<void*>> released_;
};

}  // namespace kvtarn::meta
