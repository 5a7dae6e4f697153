// A table of advice about objects or prompts, which tenants share and cannot see each other in.
//
// It goes by whole keys, and never lets two share a place: whoever could tell that its own entry had met
// another's would learn something of that one's key. Nor does an entry ever make way for others, since its
// owner could then count them. It goes only once it is spent, when having it and lacking it come to the same.
// So what bounds the table is how many entries can matter at once: it grows to about half as many again.
#pragma once

#include <absl/container/btree_map.h>

#include <iterator>

namespace kvtarn::meta {

template <typename Name, typename Value>
class Advice {
 public:
  // Value{} if there is none. The reference lasts until the next call. `spent` is given the name and the
  // value of a few other entries.
  template <typename Spent>
  Value& Of(const Name& name, Spent spent) {
    if (const auto found = entries_.find(name); found != entries_.end()) return found->second;
    auto next = entries_.upper_bound(last_seen_);
    for (int seen = 0; seen < kSeenForEachAdded && !entries_.empty(); ++seen) {
      if (next == entries_.end()) next = entries_.begin();
      last_seen_ = next->first;
      next = spent(next->first, next->second) ? entries_.erase(next) : std::next(next);
    }
    return entries_[name];
  }

  size_t size() const { return entries_.size(); }

 private:
  static constexpr int kSeenForEachAdded = 3;

  absl::btree_map<Name, Value> entries_;
  Name last_seen_{};
};

}  // namespace kvtarn::meta
