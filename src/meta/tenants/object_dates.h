// An object's id holds the date of its claim, and its writer adds how long the Put had waited by then. Every
// replica and copy has both, so none can look younger than its object.
#pragma once

#include <algorithm>
#include <optional>

#include "base/object.h"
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

inline Date Earlier(Date date, Duration by) { return Date{Raw(date) - std::min(Raw(date), ToMicros(by))}; }
inline Date Later(Date date, Duration by) { return Date{Raw(date) + ToMicros(by)}; }

inline ObjectId DatedId(Date date, ShardId shard) {
  return ObjectId{kDatedId | Raw(date) << kShardBitsOfId | Raw(shard)};
}

// Zero if it has none.
inline Date DateOfClaim(const Object& object) {
  return Date{(Raw(object.id) & kDatedId) == 0 ? 0 : (Raw(object.id) & ~kDatedId) >> kShardBitsOfId};
}

// When its Put began, from which its age counts.
inline Date DateOfPut(const Object& object) {
  return Earlier(DateOfClaim(object), std::chrono::milliseconds(object.waited_ms));
}

// The calendar's reading (calendar.h).
struct Today {
  Date date{};
  // An object that was claimed before that date may be so much older than it seems.
  Duration doubt{};
  Date doubted_before{};
  // This server's wall clock has just jumped ahead, and the other clocks will soon show whether it is right.
  bool settling = false;
  // For one object: how much the calendar has skipped since its Put.
  Duration skipped{};
  // While clocks that disagree say that `date` began as a guess too far ahead: their own date and doubt.
  Date voted{};
  Duration voted_doubt{};

  // All that is known is that this date has been reached.
  static Today NotBefore(Date date) {
    return {date, std::chrono::microseconds(Raw(kLatestDate)), kLatestDate};
  }

  Date BirthOf(const Object& object) const {
    return DateOfClaim(object) == Date{} ? Date{} : Later(DateOfPut(object), skipped);
  }
  // Nothing if the object has no date, or one that is yet to come by any clock that counts.
  std::optional<Duration> AgeOf(const Object& object) const {
    const Date claimed = DateOfClaim(object);
    if (claimed == Date{} || claimed > Later(date, doubt + kMostAhead)) return std::nullopt;
    return FromMicros(Raw(date) - Raw(std::min(BirthOf(object), date)));
  }
  bool Doubts(const Object& object) const { return doubt > 0s && DateOfClaim(object) < doubted_before; }
};

// What the greatest ages say of one namespace, all together.
struct AgeLimit {
  Duration age = Duration::max();
  // Every Put that began before this date had expired under an age that has since been raised or removed.
  Date expired_before{};

  bool has_age() const { return age != Duration::max(); }
  void Tighten(const AgeLimit& other) {
    age = std::min(age, other.age);
    expired_before = std::max(expired_before, other.expired_before);
  }
  bool HasExpired(const Object& object, const Today& today) const {
    return today.BirthOf(object) < expired_before || (has_age() && today.AgeOf(object).value_or(age) >= age);
  }
  // Every object with a lower id has expired.
  ObjectId ExpiredBelow(const Today& today) const {
    const Date before = std::max(expired_before, has_age() ? Earlier(today.date, age) : Date{});
    return before == Date{} ? ObjectId{} : DatedId(before, ShardId{});
  }
  bool MayHaveExpired(const Object& object, const Today& today) const {
    return has_age() && today.Doubts(object) &&
           Later(today.BirthOf(object), age) <= Later(today.date, today.doubt);
  }
  bool operator==(const AgeLimit&) const = default;
};

}  // namespace kvtarn::meta
