// An object's id holds the date of its claim. Every replica and copy has that id, so none can look younger
// than its object.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace kvtarn::meta {

// Microseconds since 1970.
enum class Date : uint64_t {};

// An id is this bit, 53 of a date and 10 of its shard. Releases up to 0.5.0 drew theirs at random, and never
// set it.
inline constexpr uint64_t kDatedId = uint64_t{1} << 63;
inline constexpr int kShardBitsOfId = 10;
inline constexpr Date kLatestDate{uint64_t{1} << 52};  // In 2112, and half of what an id has room for.
// No two ids of a server share a date, so a burst runs ahead of the calendar.
inline constexpr Duration kMostAhead = 1s;

inline ObjectId DatedId(Date date, ShardId shard) {
  return ObjectId{kDatedId | Raw(date) << kShardBitsOfId | Raw(shard)};
}

// Nothing if the object has no date, or one that is yet to come, which shows that the calendar has gone back.
inline std::optional<Duration> AgeOf(ObjectId id, Date today) {
  const uint64_t date = (Raw(id) & ~kDatedId) >> kShardBitsOfId;
  if ((Raw(id) & kDatedId) == 0 || date > Raw(today) + ToMicros(kMostAhead)) return std::nullopt;
  return FromMicros(Raw(today) - std::min(date, Raw(today)));
}

}  // namespace kvtarn::meta
