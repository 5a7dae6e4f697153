// The pool's time of day, by which objects are aged (journal/max-age.md).
//
// It runs with the monotonic clock, and is raised to this server's wall clock and to its peers' calendars. So
// it never goes back, and the servers agree on it, for as long as any of them runs. Only across a restart of
// all does it rest on the wall clocks.
//
// An object's id holds the date of its claim. Every replica and copy has that id, so none can look younger
// than its object.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace kvtarn::meta {

// Microseconds since 1970.
enum class Date : uint64_t {};

class Calendar {
 public:
  Date At(Instant now) const { return Date{static_cast<uint64_t>((now.time_since_epoch() + ahead_) / 1us)}; }

  void RaiseTo(Instant now, Date date) {
    const Duration since_1970 = std::chrono::microseconds(std::min(Raw(date), kLatest));
    ahead_ = std::max(ahead_, since_1970 - now.time_since_epoch());
  }

 private:
  static constexpr uint64_t kLatest = uint64_t{1} << 52;  // In 2112, and half of what an id has room for.

  Duration ahead_{};  // Of the monotonic clock.
};

// An id is this bit, 53 of a date and 10 of its shard. Releases up to 0.3.0 drew theirs at random, and never
// set it.
inline constexpr uint64_t kDatedId = uint64_t{1} << 63;
inline constexpr int kShardBitsOfId = 10;

inline ObjectId DatedId(Date date, ShardId shard) {
  return ObjectId{kDatedId | Raw(date) << kShardBitsOfId | Raw(shard)};
}

// Nothing if the object has no date, or one that is yet to come, which shows that the calendar has gone back.
inline std::optional<Duration> AgeOf(ObjectId id, Date today) {
  constexpr uint64_t kMostAheadUs = 1'000'000;  // No two ids of a server share a date, so a burst runs ahead.
  const uint64_t date = (Raw(id) & ~kDatedId) >> kShardBitsOfId;
  if ((Raw(id) & kDatedId) == 0 || date > Raw(today) + kMostAheadUs) return std::nullopt;
  return FromMicros(Raw(today) - std::min(date, Raw(today)));
}

}  // namespace kvtarn::meta
