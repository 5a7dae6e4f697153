// The keys of one leader's latest Removes, for the nodes that watch their near copies (near/watches.h). A key
// counts whether or not the pool had it, since a near copy can outlast its object's eviction.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/key.h"

namespace kvtarn::meta {

class RecentRemoves {
 public:
  void Add(const Key& key) {
    keys_.push_back(key);
    ++count_;
    if (keys_.size() > kMostKept) keys_.pop_front();
  }
  uint64_t count() const { return count_; }

  // The low words of that namespace's keys, after the first `from` Removes. Nothing if they are too many.
  std::optional<std::vector<uint64_t>> Since(uint64_t from, NamespaceId name_space) const {
    if (from > count_ || count_ - from > keys_.size()) return std::nullopt;
    std::vector<uint64_t> words;
    for (auto key = keys_.end() - static_cast<ptrdiff_t>(count_ - from); key != keys_.end(); ++key) {
      if (key->name_space == name_space) words.push_back(key->low);
    }
    return words;
  }

 private:
  // With 64 shards, 15 s of over 4,000 Removes a second. Beyond that, nodes ask about each copy.
  static constexpr size_t kMostKept = 1024;

  std::deque<Key> keys_;
  uint64_t count_ = 0;
};

}  // namespace kvtarn::meta
