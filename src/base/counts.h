// A count for each of many owners, which takes no memory for those that have none.
#pragma once

#include <absl/container/btree_map.h>

#include "base/probe.h"

namespace kvtarn {

template <typename Owner>
class Counts {
 public:
  void Add(const Owner& owner, int64_t change) {
    const int64_t count = counts_[owner] += change;
    KVTARN_INVARIANT(count >= 0);
    total_ += change;
    if (count == 0) counts_.erase(owner);
  }
  int64_t Of(const Owner& owner) const {
    const auto found = counts_.find(owner);
    return found == counts_.end() ? 0 : found->second;
  }
  int64_t total() const { return total_; }
  size_t owners() const { return counts_.size(); }

 private:
  absl::btree_map<Owner, int64_t> counts_;
  int64_t total_ = 0;
};

}  // namespace kvtarn
