// An array that grows a page at a time, so that growing never copies it and wastes at most one page.
#pragma once

#include <cstdint>
#include <type_traits>
#include <vector>

#include "meta/index/page_pool.h"

namespace kvtarn::meta {

template <typename Item>
class PagedArray {
 public:
  static_assert(std::is_trivially_copyable_v<Item>);

  explicit PagedArray(PagePool& pool) : pool_(pool) {}
  PagedArray(const PagedArray&) = delete;
  ~PagedArray() {
    for (Item* page : pages_) pool_.Release(page, kPageBytes);
  }

  uint32_t size() const { return size_; }
  Item& operator[](uint32_t index) { return pages_[index / kPageItems][index % kPageItems]; }
  const Item& operator[](uint32_t index) const { return pages_[index / kPageItems][index % kPageItems]; }

  // Returns the new item's index.
  uint32_t Append(const Item& item) {
    if (size_ % kPageItems == 0) pages_.push_back(static_cast<Item*>(pool_.Allocate(kPageBytes)));
    (*this)[size_] = item;
    return size_++;
  }

 private:
  static constexpr uint32_t kPageItems = sizeof(Item) > 8 ? 1024 : 4096;
  static constexpr size_t kPageBytes = kPageItems * sizeof(Item);

  PagePool& pool_;
  std::vector<Item*> pages_;
  uint32_t size_ = 0;
};

}  // namespace kvtarn::meta
