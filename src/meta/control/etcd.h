// etcd as the logic sees it: one register, which holds the pool's record.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/time.h"

namespace kvtarn::meta {

// etcd's *slack* is its Raft index less its revision. No entry of its log adds more than one revision, so the
// slack never falls, until a snapshot is restored: that keeps the revision, and begins a new log.
//
// The two numbers cannot be read at one moment. `least` is no more than the slack is at any later time, and
// `most` is no less than it was when the value that came with it was written.
struct Slack {
  int64_t least = 0;
  int64_t most = 0;
};

// A server has at most one call in progress. Every call ends, within about a second, by calling `done` once:
// later, on the actor's thread, as an event of a turn. An empty value means that nothing has been written.
class Etcd {
 public:
  // `value` is what the register held at some moment during the call, or nothing if the call failed.
  using Done = std::function<void(Instant now, std::optional<std::string> value)>;

  virtual ~Etcd() = default;

  // Goes through etcd's log, as a swap does, and so costs each member a flush of its disk.
  virtual void Read(Done done) = 0;

  // Costs no disk, but `value` may be any that the register has ever held: a member that was paused can
  // answer an ordinary read from the past (etcd's issue 20418).
  virtual void Glance(Done done) = 0;

  // Writes `desired` if the register holds `expected`, then reads it. The write of a call that failed may
  // still be tried, at any later time.
  virtual void Swap(std::string expected, std::string desired, Done done) = 0;

  // The next call, which is a read or a glance, also gauges the slack, and fails if it cannot.
  virtual void GaugeWithNextCall() {}
  // As that call found it, if it ended well.
  virtual Slack slack() const { return {}; }

  // Grows when an answer shows that etcd has restarted or held an election, or lost a write to the archive.
  virtual uint64_t restarts() const { return 0; }
  // Whether etcd said lately that it is at its quota. It then refuses reads and swaps, but answers a glance.
  virtual bool full() const { return false; }
  // Whether the last call was a swap that failed for that reason, has not taken effect, and never will.
  virtual bool refused() const { return false; }
};

}  // namespace kvtarn::meta
