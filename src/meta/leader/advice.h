// A table of advice about objects or prompts, which tenants share and cannot see each other in.
//
// It goes by whole keys, and never lets two share a place: whoever could tell that its own entry had met
// another's would learn something of that one's key. Nor does an entry ever make way for others, since its
// owner could then count them. It goes only once it is spent, when having it and lacking it come to the same.
// So what bounds the table is how many entries can matter at once: it grows to about half as many again.
#pragma once

#include <absl/container/flat_hash_map.h>

namespace kvtarn::meta {

template <typename Name, typename Value>
class Advice {
 public:
  // Value{} if there is none. The reference lasts until the next call. `spent` is given the name and the
  // value of other entries, in no particular order.
  template <typename Spent>
  Value& Of(const Name& name, Spent spent) {
    if (const auto found = entries_.find(name); found != entries_.end()) return found->second;
    if (++added_ > kept_ / 2) {
      absl::erase_if(entries_, [&](const auto& entry) { return spent(entry.first, entry.second); });
      if (entries_.capacity() > kMostSparseness * (entries_.size() + 1)) entries_.rehash(0);
      kept_ = entries_.size();
      added_ = 0;
    }
    return entries_[name];
  }

  bool Says(const Name& name, const Value& value) const {
    const auto found = entries_.find(name);
    return found != entries_.end() && found->second == value;
  }

  size_t size() const { return entries_.size(); }

 private:
  static constexpr size_t kMostSparseness = 8;

  absl::flat_hash_map<Name, Value> entries_;
  size_t kept_ = 0;   // By the last sweep.
  size_t added_ = 0;  // Since then.
};

}  // namespace kvtarn::meta
