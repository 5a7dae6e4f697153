// The objects of one shard that clients wish kept. Few are, so this lies apart from the records.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/key.h"
#include "base/time.h"

namespace kvtarn::meta {

struct Wish {
  Instant until;
  uint64_t payer = 0;  // Whose part of the room it takes: a quota's id, a tenant's digest, or zero.
  uint64_t bytes = 0;  // The space that its object takes.
  uint64_t id = 0;     // Its key's mark (Wishes::MarkOf) when it was last wished. Never zero.
};

class WishTable {
 public:
  const absl::btree_map<Key, Wish>& all() const { return by_key_; }
  const Wish* Find(const Key& key) const {
    const auto found = by_key_.find(key);
    return found == by_key_.end() ? nullptr : &found->second;
  }
  // The wish that ends first. Its time is kNever if there is none.
  std::pair<Instant, Key> First() const {
    return by_end_.empty() ? std::pair(kNever, Key{}) : *by_end_.begin();
  }

  void Set(const Key& key, const Wish& wish) {
    Erase(key);
    by_key_.emplace(key, wish);
    by_end_.emplace(wish.until, key);
  }
  void Erase(const Key& key) {
    const auto found = by_key_.find(key);
    if (found == by_key_.end()) return;
    by_end_.erase({found->second.until, key});
    by_key_.erase(found);
  }

 private:
  absl::btree_map<Key, Wish> by_key_;
  absl::btree_set<std::pair<Instant, Key>> by_end_;
};

}  // namespace kvtarn::meta
