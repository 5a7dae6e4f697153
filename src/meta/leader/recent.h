// A table of advice that keeps only what has lately been used.
//
// Tenants share it. So it goes by whole keys, and never lets two share a place: whoever could tell that its
// own entry had met another's would learn something of that one's key. All that others' entries decide is how
// soon an unused one is forgotten.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

namespace kvtarn::meta {

template <typename Name, typename Value>
class Recent {
 public:
  // An entry lasts until between so many and twice so many others have been used.
  explicit Recent(size_t room) : room_(room) {}

  // Value{} if there is none. The reference lasts until the next call.
  Value& operator[](const Name& name) {
    if (const auto found = newer_.find(name); found != newer_.end()) return found->second;
    const auto earlier = older_.find(name);
    const Value value = earlier != older_.end() ? earlier->second : Value{};
    if (newer_.size() >= room_) older_ = std::exchange(newer_, {});
    return newer_[name] = value;
  }

 private:
  size_t room_;
  absl::flat_hash_map<Name, Value> newer_;
  absl::flat_hash_map<Name, Value> older_;
};

}  // namespace kvtarn::meta
