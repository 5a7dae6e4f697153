// The pool's time of day, by which objects are aged (R19, journal/calendar-by-vote.md).
//
// Once set, it runs with the monotonic clock, counts suspensions, and never goes back. Only two things raise
// it: a peer's calendar, and a date that most machines' wall clocks have reached, of two at least, and a
// server's among them. A server that starts takes it from a peer. If it must lead and has heard none, it goes
// by the machines' vote, and never below the floor that etcd has.
//
// Where the clocks disagree and none is outvoted, the calendar keeps to the earlier date, and the later one
// is its *doubt*. An object is freed only by the first, and shown only if it is young enough by the second.
//
// A Put may need a date before half of the nodes have voted. Older objects are not aged by that guess. If the
// vote then shows it to be ahead, the calendar stays there, and the difference is stored as a *skip*.
// While the clocks disagree on that difference, older objects go by the vote itself, with its doubt.
#pragma once

#include <optional>

#include "meta/control/max_ages.h"
#include "meta/tenants/wall_clocks.h"
#include "wire/replication.pb.h"

namespace kvtarn::meta {

class Calendar {
 public:
  // So long does a leader listen to the nodes before it goes by their vote.
  static constexpr Duration kListens = 1s;
  // While the pool has a greatest age, the floor is never much older than this.
  static constexpr Duration kStoredEvery = 30s;

  Calendar(uint64_t machine, const Timing& timing) : machine_(machine), timing_(timing) {}

  // All three are of one moment. The last is the time for which the machine has been suspended, from any
  // start.
  void ReadClocks(Instant now, Date wall_clock, Duration suspended);
  void Hear(const std::string& server, const wire::Dates& dates);
  void Hear(const wire::Heartbeat& heartbeat);
  // Call it in each turn, with a `now` from after all that it has heard. Once an object `has_been_dated`, the
  // calendar may not go back. Otherwise only a leader that has heard half of the nodes sets it.
  struct Standing {
    bool leads = false;
    bool has_heard_half = false;
    bool has_been_dated = false;
  };
  void Advance(Instant now, const StoredCalendar& stored, Standing standing);

  // By the vote so far, until the calendar is set.
  Today At(Instant now) const;
  bool is_set() const { return is_set_; }
  // Whether objects from before the servers' start cannot be aged by that date yet.
  bool AwaitsVote() const {
    return unvoted_before_ != Epoch{} && (is_set_ ? excess_ != 0s : !has_heard_half_);
  }
  // Whether that date rests on more than this server's word, and so may be stored.
  bool IsSure() const { return (is_set_ || clocks_.size() > 0) && !settling_ && !AwaitsVote(); }
  // Nothing unless it is set and has been voted on. The last is the pool's longest greatest age, or zero.
  std::optional<StoredCalendar> ToStore(Instant now, const StoredCalendar& stored, Duration longest) const;
  // Whether the difference is worth a swap of its own.
  static bool IsOutdated(const StoredCalendar& stored, const StoredCalendar& latest, bool has_ages);
  void Tell(Instant now, wire::Dates& dates) const;

 private:
  struct Leads {
    Duration lower;
    Duration upper;
  };

  bool MostVote(Instant now);
  // Nothing if every clock is behind the floor.
  std::optional<Leads> ByVote(Instant now, const StoredCalendar& stored);
  void Guess(Instant now, const StoredCalendar& stored);
  void ReviewGuess(Instant now, const StoredCalendar& stored);
  void TakeFromPeer(Instant now, const wire::Dates& dates);
  void FollowVote(Instant now);
  bool HasBoundlessDoubt() const;
  void SetDoubt(Instant now, Duration upper);

  uint64_t machine_;
  Timing timing_;
  WallClocks clocks_{machine_, timing_};
  Instant next_count_ = Instant::min();

  // This server's own clocks, as last read.
  Duration wall_lead_{};
  Duration suspended_{};
  std::optional<Instant> read_at_;
  bool settling_ = false;
  Instant settled_by_{};

  bool is_set_ = false;
  Duration lead_{};
  std::optional<Instant> listening_since_;
  std::optional<wire::Dates> from_peer_;     // The furthest calendar that it has heard in this turn.
  std::optional<Duration> ahead_of_clocks_;  // Nothing while too few of them vote.
  Duration ahead_of_most_{};                 // At least as much.
  size_t most_machines_ = 0;                 // In any vote.
  bool has_heard_half_ = false;
  Epoch unvoted_before_{};          // As in StoredCalendar.
  std::optional<Duration> excess_;  // Over that vote. Nothing until it has been taken.
  std::optional<Leads> disputed_;   // That vote less `lead_`, while it is too wide for a skip.

  Duration upper_{};  // The lead of the later date.
  Date doubted_before_{};
  Duration noted_doubt_{};  // When that last changed.
  Duration upper_at_start_{};
};

}  // namespace kvtarn::meta
