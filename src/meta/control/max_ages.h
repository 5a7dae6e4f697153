// The greatest ages that an operator has set, by pattern, and the calendar by which they count. Patterns may
// overlap, and the least age then holds.
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "meta/tenants/object_dates.h"

namespace kvtarn::meta {

inline constexpr Duration kNoMaxAge = Duration::max();

// One that has been removed is remembered for a while, so that a restore of etcd does not bring it back. And
// it is remembered until a Clear covers it, so that no node brings back what it had expired.
struct MaxAge {
  Duration age = kNoMaxAge;
  uint64_t changed_in = 0;  // A version of the pool's record.
  Date expired_before{};    // As in AgeLimit. It never falls.

  // In messages and in etcd, zero stands for none.
  static Duration FromStored(uint64_t micros) { return micros == 0 ? kNoMaxAge : FromMicros(micros); }
  uint64_t stored() const { return removed() ? 0 : ToMicros(age); }
  bool removed() const { return age == kNoMaxAge; }
  AgeLimit limit() const { return {age, expired_before}; }
  bool operator==(const MaxAge&) const = default;
};
using MaxAges = absl::btree_map<std::string, MaxAge>;

// What outlives the servers of their calendar (tenants/calendar.h).
struct StoredCalendar {
  // It was started too far ahead, so every object from before that epoch is so much younger than it seems.
  struct Skip {
    Epoch before{};
    Duration length{};

    bool operator==(const Skip&) const = default;
  };

  Date floor{};     // It had reached this date. Zero if that was never noted.
  Duration lead{};  // It was so far ahead of the pool's clocks.
  // It was started anew in this epoch, and half of the nodes have yet to vote on it. Zero otherwise.
  Epoch unvoted_before{};
  std::vector<Skip> skips{};

  bool operator==(const StoredCalendar&) const = default;
};

}  // namespace kvtarn::meta
