#include "meta/tenants/calendar.h"

#include <utility>

#include "base/key.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// Clocks that are behind the floor cannot say how long the pool was down.
constexpr Duration kBoundlessDoubt = 8 * 365 * 24h;
// A lead of less than this is not stored, and shows no clock to be wrong.
constexpr Duration kLeastLead = 1s;
constexpr Duration kLeastJump = 2ms;
// About a hundred times what it takes to count one.
constexpr Duration kPausePerClock = 10us;
constexpr size_t kMostSkips = 16;

}  // namespace

void Calendar::ReadClocks(Instant now, Date wall_clock, Duration suspended) {
  const Duration before = std::exchange(wall_lead_, LeadOf(wall_clock, now));
  const std::optional<Instant> read_at = std::exchange(read_at_, now);
  if (!read_at) {
    lead_ = upper_ = wall_lead_;
    suspended_ = suspended;
    return;
  }
  const Duration slept = std::max<Duration>(suspended - suspended_, 0s);
  suspended_ += slept;
  if (!KVTARN_MUTANT("suspension_not_counted")) {
    lead_ += slept;
    upper_ += slept;
    upper_at_start_ += slept;
  }
  if (wall_lead_ <= std::max(before + slept, lead_) + Guarded(now - *read_at) - (now - *read_at) + kLeastJump)
    return;
  // By then, every clock that counts has been heard since the jump.
  settled_by_ = now + timing_.node_absent + timing_.node_heartbeat;
  settling_ = !KVTARN_MUTANT("jump_raises_no_doubt");
  next_count_ = Instant::min();
}

void Calendar::Hear(const std::string& server, const wire::Dates& dates) {
  clocks_.Hear({std::hash<std::string>()("server " + server), dates.machine(), /*of_server=*/true,
                Date{dates.wall_clock()}});
  if (dates.calendar() > (from_peer_ ? from_peer_->calendar() : 0) && !KVTARN_MUTANT("calendar_not_shared"))
    from_peer_ = dates;
}

void Calendar::Hear(const wire::Heartbeat& heartbeat) {
  clocks_.Hear({std::hash<std::string>()(heartbeat.name()), heartbeat.machine(), /*of_server=*/false,
                Date{heartbeat.wall_clock()}});
}

void Calendar::Advance(Instant now, const StoredCalendar& stored, Standing standing) {
  const size_t known = clocks_.size();
  clocks_.Stamp(now);
  if (standing.has_been_dated && !std::exchange(is_set_, true)) next_count_ = now;
  has_heard_half_ = standing.has_heard_half;
  if (std::exchange(unvoted_before_, stored.unvoted_before) != stored.unvoted_before) {
    excess_.reset();
    disputed_.reset();
    next_count_ = now;
    if (is_set_)
      lead_ = std::max(lead_, LeadOf(stored.floor, now));  // Another server's review may have raised it.
  }
  if (const std::optional<wire::Dates> dates = std::exchange(from_peer_, std::nullopt))
    TakeFromPeer(now, *dates);
  if (now >= next_count_ || (!is_set_ && clocks_.size() != known)) {
    is_set_ ? FollowVote(now) : Guess(now, stored);
    if (is_set_ && has_heard_half_ && unvoted_before_ != Epoch{} && !excess_) ReviewGuess(now, stored);
    const Duration pause = kPausePerClock * static_cast<int64_t>(clocks_.size());
    next_count_ = now + (is_set_ && !settling_ ? std::max<Duration>(pause, timing_.copy_heartbeat) : pause);
  }
  if (standing.leads && has_heard_half_ && clocks_.has_node() && !listening_since_) listening_since_ = now;
  if (!is_set_ && listening_since_ && now - *listening_since_ >= kListens) {
    is_set_ = true;
    excess_ = 0s;
  }
  if (KVTARN_MUTANT("one_clock_moves_calendar")) lead_ = std::max(lead_, wall_lead_);
}

bool Calendar::MostVote(Instant now) {
  const size_t machines = clocks_.Count(now, wall_lead_).value().machines;
  most_machines_ = std::max(most_machines_, machines);
  return 2 * machines > most_machines_;
}

// A clock that is behind the floor is known to be wrong. Several servers' clocks are not overruled by the
// nodes' alone, where that would free objects.
std::optional<Calendar::Leads> Calendar::ByVote(Instant now, const StoredCalendar& given) {
  const StoredCalendar stored = KVTARN_MUTANT("stored_calendar_ignored") ? StoredCalendar{} : given;
  const Duration floor = LeadOf(stored.floor, now);
  const auto vote = clocks_.Count(now, wall_lead_, floor - stored.lead - kLeastLead);
  if (!vote) return std::nullopt;
  const Duration earlier = vote->servers_machines > 1 ? std::min(vote->lower, vote->servers) : vote->lower;
  const Duration lower = std::max(floor, earlier + stored.lead);
  return Leads{lower, std::max(lower, vote->upper + stored.lead)};
}

void Calendar::Guess(Instant now, const StoredCalendar& stored) {
  // After a pause, or while most are silent, the last vote is the better one.
  if (!MostVote(now) && !settling_) return;
  if (const std::optional<Leads> vote = ByVote(now, stored)) {
    lead_ = vote->lower;
    upper_ = vote->upper;
  } else {
    KVTARN_REACHED("clocks_behind_the_floor");
    lead_ = LeadOf(stored.floor, now);
    upper_ = lead_ + kBoundlessDoubt;
  }
  settling_ = false;
  upper_at_start_ = upper_;
  noted_doubt_ = upper_ - lead_;
  // The objects from before may have later dates than the floor, and than this calendar.
  doubted_before_ = std::max(DateOf(lead_, now), Later(stored.floor, kStoredEvery));
}

// A skip makes objects younger for good, so none is made while the clocks disagree.
void Calendar::ReviewGuess(Instant now, const StoredCalendar& stored) {
  if (!MostVote(now) || settling_) return;
  const std::optional<Leads> vote = ByVote(now, stored);
  if (!vote) {
    excess_ = 0s;
  } else if (lead_ - vote->lower < kLeastLead) {
    excess_ = 0s;
    if (vote->lower > lead_ + WallClocks::kAgreement) lead_ = vote->lower;
    if (vote->upper > lead_ + WallClocks::kAgreement) {
      upper_at_start_ = vote->upper;
      SetDoubt(now, vote->upper);
    }
  } else if (vote->upper - vote->lower < kLeastLead) {
    excess_ = std::chrono::floor<std::chrono::microseconds>(lead_ - vote->upper);
    if (KVTARN_MUTANT("guess_skips_nothing")) excess_ = 0s;
  } else {
    disputed_ = Leads{vote->lower - lead_, vote->upper - lead_};
  }
}

void Calendar::TakeFromPeer(Instant now, const wire::Dates& dates) {
  const Duration theirs = LeadOf(Date{dates.calendar()}, now);
  if (std::exchange(is_set_, true)) {
    lead_ = std::max(lead_, theirs);
    return;
  }
  lead_ = theirs;
  noted_doubt_ = std::min(FromMicros(dates.doubt_us()), kBoundlessDoubt);
  upper_ = upper_at_start_ = lead_ + noted_doubt_;
  doubted_before_ = Date{dates.doubted_before()};
  next_count_ = now;
}

void Calendar::FollowVote(Instant now) {
  const WallClocks::Vote vote = clocks_.Count(now, wall_lead_).value();
  if (vote.machines > 1) lead_ = std::max(lead_, std::min(vote.lower, vote.servers));
  // The machines that are left may be the wrong ones. But while most are, one of them is right.
  most_machines_ = std::max(most_machines_, vote.machines);
  ahead_of_clocks_ =
      lead_ - std::max(wall_lead_, vote.machines == most_machines_ ? vote.upper : vote.furthest);
  ahead_of_most_ = lead_ - vote.upper;
  if (2 * vote.machines <= most_machines_) ahead_of_clocks_.reset();
  settling_ = settling_ && now < settled_by_ && wall_lead_ > lead_ + kLeastJump;
  const bool boundless = HasBoundlessDoubt();
  if (boundless && vote.upper < lead_ - kLeastLead) return;
  if (boundless) upper_at_start_ = std::max(lead_, vote.upper);
  // While the servers run, the nodes' clocks alone raise no new doubt.
  const Duration upper = std::min(vote.upper, std::max(vote.servers, upper_at_start_));
  SetDoubt(now, settling_ ? std::max(upper, wall_lead_) : upper);
}

bool Calendar::HasBoundlessDoubt() const { return upper_at_start_ - lead_ > kBoundlessDoubt / 2; }

// An object that is dated after a doubt has arisen is aged by the same calendar, whichever date is right.
void Calendar::SetDoubt(Instant now, Duration upper) {
  upper_ = upper;
  const Duration doubt = std::max<Duration>(upper_ - lead_, 0s);
  if (settling_ || doubt > noted_doubt_ + WallClocks::kAgreement)
    doubted_before_ = std::max(doubted_before_, DateOf(lead_, now));
  if (std::chrono::abs(doubt - noted_doubt_) > WallClocks::kAgreement) noted_doubt_ = doubt;
}

Today Calendar::At(Instant now) const {
  const Leads* const disputed = disputed_ && !settling_ ? &*disputed_ : nullptr;
  return {.date = DateOf(lead_, now),
          .doubt = KVTARN_MUTANT("doubted_object_shown") ? 0s : std::max<Duration>(upper_ - lead_, 0s),
          .doubted_before = settling_ ? kLatestDate : doubted_before_,
          .settling = settling_,
          .voted = disputed != nullptr ? DateOf(lead_ + disputed->lower, now) : Date{},
          .voted_doubt = disputed != nullptr ? disputed->upper - disputed->lower : Duration{}};
}

// While objects are held until the clocks are set right, their error is no lead: the next start would add it
// to the right time.
std::optional<StoredCalendar> Calendar::ToStore(Instant now, const StoredCalendar& stored,
                                                Duration longest) const {
  if (!is_set_ || settling_) return std::nullopt;
  StoredCalendar latest = stored;
  latest.floor = DateOf(lead_, now);
  if (stored.unvoted_before != Epoch{}) {
    if (stored.unvoted_before != unvoted_before_ || !excess_) return std::nullopt;
    latest.unvoted_before = {};
    if (*excess_ > 0s) latest.skips.push_back({stored.unvoted_before, *excess_});
    latest.lead += *excess_;
    // The oldest objects then expire early, and not late.
    if (latest.skips.size() > kMostSkips) latest.skips.erase(latest.skips.begin());
  }
  const bool holds =
      HasBoundlessDoubt() && longest > 0s && DateOf(lead_, now) < Later(doubted_before_, longest);
  if (holds || !ahead_of_clocks_) return latest;
  // One fast clock cannot take away a lead that the others still show.
  const Duration lead = std::chrono::floor<std::chrono::microseconds>(
      std::max(*ahead_of_clocks_, std::min(latest.lead, ahead_of_most_)));
  // Clocks that are nearer to 1970 than to the calendar were never set, and soon will be.
  const bool never_set = lead > FromMicros(Raw(DateOf(lead_, now))) / 2;
  latest.lead = lead < kLeastLead || never_set ? 0s : lead;
  return latest;
}

bool Calendar::IsOutdated(const StoredCalendar& stored, const StoredCalendar& latest, bool has_ages) {
  const bool has_other_lead = std::chrono::abs(latest.lead - stored.lead) >= kLeastLead;
  return latest.unvoted_before != stored.unvoted_before ||
         (has_other_lead && latest.floor >= Later(stored.floor, kLeastLead)) ||
         (has_ages && latest.floor >= Later(stored.floor, kStoredEvery - kLeastLead));
}

void Calendar::Tell(Instant now, wire::Dates& dates) const {
  dates.set_calendar(is_set_ ? Raw(DateOf(lead_, now)) : 0);
  dates.set_wall_clock(Raw(DateOf(wall_lead_, now)));
  dates.set_machine(machine_);
  if (upper_ <= lead_) return;
  dates.set_doubt_us(ToMicros(upper_ - lead_));
  dates.set_doubted_before(Raw(doubted_before_));
}

}  // namespace kvtarn::meta
