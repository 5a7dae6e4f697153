// The space that is kept by wish in the shards that one server leads. Any lane may use it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "base/check.h"
#include "meta/index/wish_table.h"
#include "net/brief_mutex.h"

namespace kvtarn::meta {

class WishedSpace {
 public:
  uint64_t total() const {
    const std::lock_guard lock(mutex_);
    return total_;
  }
  uint64_t Of(uint64_t payer) const {
    const std::lock_guard lock(mutex_);
    return Own(payer);
  }

  // Adds the wish if it fits in so much room. A payer may take no more of that than it leaves free.
  bool TryAdd(const Wish& wish, uint64_t room) {
    const std::lock_guard lock(mutex_);
    const uint64_t left_free = wish.payer == 0 ? 0 : Own(wish.payer) + wish.bytes;
    if (total_ + wish.bytes + left_free > room) return false;
    total_ += wish.bytes;
    by_payer_[wish.payer] += wish.bytes;
    return true;
  }
  void Add(const Wish& wish) { TryAdd(wish, UINT64_MAX); }
  void Subtract(const Wish& wish) {
    const std::lock_guard lock(mutex_);
    KVTARN_CHECK(Own(wish.payer) >= wish.bytes);
    total_ -= wish.bytes;
    by_payer_[wish.payer] -= wish.bytes;
    if (Own(wish.payer) == 0) by_payer_.erase(wish.payer);
  }

 private:
  uint64_t Own(uint64_t payer) const {
    const auto found = by_payer_.find(payer);
    return found == by_payer_.end() ? 0 : found->second;
  }

  mutable BriefMutex mutex_;
  uint64_t total_ = 0;
  absl::flat_hash_map<uint64_t, uint64_t> by_payer_;
};

}  // namespace kvtarn::meta
