// The pool's time of day, by which objects are aged (R19, journal/max-age.md).
//
// Once set, it runs with the monotonic clock and never goes back. Only two things raise it: a peer's
// calendar, and a date that the wall clocks of two machines have both reached. So no one clock can move it,
// and the servers agree on it for as long as any of them runs.
//
// A server that has just started takes it from a peer in the same way. It trusts its own wall clock alone
// only if it must lead, and has heard nobody.
#pragma once

#include <optional>

#include "meta/tenants/object_dates.h"
#include "wire/replication.pb.h"

namespace kvtarn::meta {

class Calendar {
 public:
  // So long may a server lead before it gives up on a second clock. It takes no stored object that soon.
  static constexpr Duration kLeadsUnset = 1s;

  explicit Calendar(uint64_t machine) : machine_(machine) {}

  // `now` must have been read after the wall clock, or a pause between the two would put that ahead.
  void ReadWallClock(Instant now, Date date) { wall_lead_ = LeadOf(Raw(date), now); }
  void Hear(const wire::Dates& dates);
  // Call it in each turn, with a `now` from after all that it has heard. Once an object `has_been_dated`, the
  // calendar may not go back.
  void Advance(Instant now, bool leads, bool has_been_dated);

  // By the wall clock, until the calendar is set.
  Date At(Instant now) const { return DateOf(lead_.value_or(wall_lead_), now); }
  void Tell(Instant now, wire::Dates& dates) const;

 private:
  // A clock is kept as its lead over the monotonic one.
  static Duration LeadOf(uint64_t date, Instant now);
  static Date DateOf(Duration lead, Instant now);

  uint64_t machine_;
  Duration wall_lead_{};
  std::optional<Duration> lead_;
  std::optional<Instant> leading_since_;
  // The latest dates that it has heard in this turn, or zero.
  uint64_t peers_calendar_ = 0;
  uint64_t peers_wall_clock_ = 0;
};

}  // namespace kvtarn::meta
