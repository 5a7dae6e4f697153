// This server's conversation with etcd, and the latest record that it knows.
#pragma once

#include <absl/status/status.h>

#include <functional>

#include "base/timing.h"
#include "meta/control/etcd.h"
#include "meta/control/record.h"

namespace kvtarn::meta {

// Nobody here asks whether a swap succeeded. The server proposes what it wants of the record that it has, and
// then acts on whatever record comes next.
class RecordStore {
 public:
  struct Events {
    std::function<void(Instant now, const PoolRecord& previous)> changed;
    // A call has ended well. If it brought a new record, `changed` came first.
    std::function<void(Instant now)> answered;
    // A full etcd has refused a swap, and no other that this server has sent can still take effect.
    std::function<void(Instant now)> refused;
  };

  RecordStore(Etcd& etcd, const Timing& timing, Events events)
      : etcd_(etcd), timing_(timing), events_(std::move(events)) {}

  const PoolRecord& record() const { return record_; }
  const std::string& bytes() const { return bytes_; }
  // An error once etcd has contradicted what this server had seen (R12). The record changes no more.
  const absl::Status& verdict() const { return verdict_; }

  // That error is that etcd lacks this server's record.
  bool found_behind() const { return found_behind_; }

  // Counts the times when etcd may have been restored without this server's knowledge: its start, a call that
  // failed, a long time without one, and a restart of etcd.
  uint64_t lapses() const { return lapses_; }
  // Whether the server has yet to begin an era since the last of those (eras.h).
  bool era_due() const { return lapses_before_era_ != lapses_; }
  // Whether it has yet to gauge etcd's slack (etcd.h) since then. Until it has, it must propose nothing.
  bool gauge_due() const { return gauge_.lapses != lapses_; }
  // Whether the slack has fallen below the record's bound, and no hold has begun since the record was read.
  bool slack_has_fallen() const { return record_.held_before < gauge_.fallen_in; }
  // Gives a record that is about to be proposed the latest bound.
  void NoteSlack(PoolRecord& next) const;
  // Whether the next answer may show a lapse. Until it has come, a swap could issue a version that etcd has
  // lost.
  bool MayHaveLapsed(Instant now) const;

  // So many writes to the archive have been confirmed, and each wants a swap after it (recent_writes.h).
  void NoteWrites(uint64_t count) { writes_ = count; }
  bool mark_due() const { return mark_.writes != writes_; }
  struct Mark {
    uint64_t writes = 0;
    uint64_t version = 0;
    uint64_t stamp = 0;
  };
  Mark mark() const { return mark_; }

  bool busy() const { return busy_; }
  // Whether the last call ended well.
  bool reachable() const { return reachable_; }
  bool full() const { return etcd_.full(); }
  // Whether a swap has a fair chance.
  bool can_swap() const { return reachable_ && !full(); }
  // Whether a swap that this server has sent may yet take effect.
  bool undecided() const { return undecided_; }
  // How many calls in a row have been overtaken by another server's swap (swap_turns.h).
  uint32_t overtaken() const { return can_swap() ? overtaken_ : 0; }
  // Reads and swaps that have ended well.
  uint64_t logged_calls() const { return logged_calls_; }
  uint64_t failed_calls() const { return failed_calls_; }

  // Whether etcd has not been heard for `interval`, or it is time to try again after a failure.
  bool ReadDue(Instant now, Duration interval) const {
    return now - call_ended_ >= (reachable_ ? interval : timing_.copy_heartbeat);
  }
  // As in etcd.h. After a glance, the record may still be out of date.
  void Read();
  void Glance();
  // Swaps `next` in. If it is no change, does so only to settle an earlier swap that might still land.
  void Propose(PoolRecord next);

  // Takes a record that a peer passed on. Whatever etcd once held is true, whoever brings it.
  void Overhear(Instant now, const std::string& bytes);

 private:
  // `heard` is told of an answer before the events are.
  Etcd::Done BeginCall(bool logged = true, std::function<void(const std::string& value)> heard = nullptr);
  // For a read or a glance. It gauges the slack too, if that is due.
  Etcd::Done BeginReading(bool logged);
  void Learn(Instant now, const std::string& bytes, uint64_t at_least);

  Etcd& etcd_;
  const Timing& timing_;
  Events events_;
  PoolRecord record_;
  std::string bytes_;
  absl::Status verdict_;
  bool found_behind_ = false;
  bool busy_ = false;
  bool reachable_ = false;
  bool undecided_ = false;  // A swap from the present version has been sent.
  bool overheard_ =
      false;  // A peer has brought a record since the last call began. It may be a restored etcd's.
  uint32_t overtaken_ = 0;
  uint64_t failed_calls_ = 0;
  uint64_t logged_calls_ = 0;
  uint64_t lapses_ = 1;
  uint64_t lapses_before_era_ = 0;
  uint64_t restarts_seen_ = 0;
  uint64_t writes_ = 0;
  Mark mark_;
  struct Gauge {
    uint64_t lapses = 0;  // That came before it.
    int64_t least_slack = 0;
    uint64_t fallen_in = 0;  // The version of a record whose bound was above the slack.
  };
  Gauge gauge_;
  Instant call_ended_{};
};

}  // namespace kvtarn::meta
