#include "meta/tenants/calendar.h"

#include <utility>

#include "base/probe.h"

namespace kvtarn::meta {

Duration Calendar::LeadOf(uint64_t date, Instant now) {
  return std::chrono::microseconds(std::min(date, Raw(kLatestDate))) - now.time_since_epoch();
}

Date Calendar::DateOf(Duration lead, Instant now) {
  return Date{static_cast<uint64_t>((now.time_since_epoch() + lead) / 1us)};
}

void Calendar::Hear(const wire::Dates& dates) {
  if (KVTARN_MUTANT("calendar_not_shared")) return;
  peers_calendar_ = std::max<uint64_t>(peers_calendar_, dates.calendar());
  // Servers on one machine share its clock, which cannot vouch for itself.
  if (machine_ == 0 || dates.machine() != machine_ || KVTARN_MUTANT("shared_clock_counts_twice"))
    peers_wall_clock_ = std::max<uint64_t>(peers_wall_clock_, dates.wall_clock());
}

void Calendar::Advance(Instant now, bool leads, bool has_been_dated) {
  const auto raise = [&](Duration lead) { lead_ = std::max(lead_.value_or(lead), lead); };
  if (!lead_ && has_been_dated) raise(wall_lead_);
  if (const uint64_t date = std::exchange(peers_calendar_, 0)) raise(LeadOf(date, now));
  if (const uint64_t date = std::exchange(peers_wall_clock_, 0))
    raise(std::min(LeadOf(date, now), wall_lead_));
  if (leads && !leading_since_) leading_since_ = now;
  if (!lead_ && leads && now - *leading_since_ >= kLeadsUnset) raise(wall_lead_);
  if (KVTARN_MUTANT("one_clock_moves_calendar")) raise(wall_lead_);
}

void Calendar::Tell(Instant now, wire::Dates& dates) const {
  dates.set_calendar(lead_ ? Raw(DateOf(*lead_, now)) : 0);
  dates.set_wall_clock(Raw(DateOf(wall_lead_, now)));
  dates.set_machine(machine_);
}

}  // namespace kvtarn::meta
