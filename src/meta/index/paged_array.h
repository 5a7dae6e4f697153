// An array that grows a page at a time, so that growing never copies it and wastes at most one page.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace kvtarn::meta {

template <typename Item>
class PagedArray {
 public:
  uint32_t size() const { return size_; }
  Item& operator[](uint32_t index) { return pages_[index / kPageItems][index % kPageItems]; }
  const Item& operator[](uint32_t index) const { return pages_[index / kPageItems][index % kPageItems]; }

  // Returns the new item's index.
  uint32_t Append(const Item& item) {
    if (size_ % kPageItems == 0) pages_.push_back(std::make_unique_for_overwrite<Item[]>(kPageItems));
    (*this)[size_] = item;
    return size_++;
  }

  // Frees the last page. Returns false if there is none.
  bool DropPage() {
    if (pages_.empty()) return false;
    pages_.pop_back();
    size_ = static_cast<uint32_t>(pages_.size()) * kPageItems;
    return true;
  }

 private:
  static constexpr uint32_t kPageItems = 1024;

  std::vector<std::unique_ptr<Item[]>> pages_;
  uint32_t size_ = 0;
};

}  // namespace kvtarn::meta
