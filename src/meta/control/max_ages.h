// The greatest ages that an operator has set, by pattern. Patterns may overlap, and the least age then holds.
#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "base/time.h"

namespace kvtarn::meta {

inline constexpr Duration kNoMaxAge = Duration::max();

struct MaxAge {
  // One that has been removed is remembered for a while, so that a restore of etcd does not bring it back.
  Duration age = kNoMaxAge;
  uint64_t changed_in = 0;  // A version of the pool's record.

  // In messages and in etcd, zero stands for none.
  static Duration FromStored(uint64_t micros) { return micros == 0 ? kNoMaxAge : FromMicros(micros); }
  uint64_t stored() const { return removed() ? 0 : ToMicros(age); }
  bool removed() const { return age == kNoMaxAge; }
  bool operator==(const MaxAge&) const = default;
};
using MaxAges = absl::btree_map<std::string, MaxAge>;

}  // namespace kvtarn::meta
