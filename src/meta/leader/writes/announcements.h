// The keys that running publishes have yet to claim (client/claim_window.h). A reader that misses one is told
// that it is being written. They hold up no other writer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/key.h"
#include "meta/leader/shares.h"
#include "meta/leader/timers.h"

namespace kvtarn::meta {

class Announcements {
 public:
  explicit Announcements(Duration term) : term_(term) {}

  // It is ignored if the tenant has too many.
  void Add(Instant now, const Key& key, uint64_t tenant) {
    if (const auto found = entries_.find(key); found != entries_.end()) {
      found->second.until = now + term_;
    } else if (shares_.HasPlaceFor(tenant)) {
      shares_.Take(tenant);
      entries_.emplace(key, Entry{now + term_, tenant});
      expiries_.Set(now + term_, key);
    }
  }

  // The key's claim speaks for it from now on.
  void NoteClaimed(const Key& key) {
    if (const auto found = entries_.find(key); found != entries_.end()) found->second.until = Instant::min();
  }

  bool Has(Instant now, const Key& key) const {
    const auto found = entries_.find(key);
    return found != entries_.end() && now < found->second.until;
  }

  void Expire(Instant now) {
    while (const std::optional<Key> key = expiries_.TakeDue(now)) {
      if (Has(now, *key)) {
        expiries_.Set(now + term_, *key);
      } else {
        shares_.GiveBack(entries_.extract(*key).mapped().tenant);
      }
    }
  }

 private:
  struct Entry {
    Instant until;
    uint64_t tenant;
  };

  const Duration term_;
  absl::flat_hash_map<Key, Entry> entries_;
  Timers<Key> expiries_;  // One for each.
  Shares shares_{32'768, 1'024};
};

}  // namespace kvtarn::meta
