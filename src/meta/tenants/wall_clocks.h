// What the wall clocks of the pool's machines say, as one server hears them. Each machine has one vote.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "base/timing.h"
#include "meta/tenants/object_dates.h"

namespace kvtarn::meta {

// A clock is kept as its lead over this server's monotonic one.
Duration LeadOf(Date date, Instant now);
Date DateOf(Duration lead, Instant now);

class WallClocks {
 public:
  // Others' clocks seem slow by the time that a message takes. So this server's own stands for those that
  // are as near to it as this.
  static constexpr Duration kAgreement = 250ms;

  struct Reading {
    uint64_t process;  // Any number that tells it from the others.
    uint64_t machine;  // Zero if unknown, and then its clock is its own.
    bool of_server;
    Date date;
  };
  struct Vote {
    size_t machines = 0;
    size_t servers_machines = 0;
    Duration lower{};    // Over half of the machines have reached it.
    Duration upper{};    // Half of them have, or two of the servers'.
    Duration servers{};  // The furthest of the servers' own clocks.
    Duration furthest{};
  };

  WallClocks(uint64_t machine, const Timing& timing) : machine_(machine), timing_(timing) {}

  void Hear(const Reading& reading) { unstamped_.push_back(reading); }
  // With a `now` from after all that it has heard.
  void Stamp(Instant now);
  size_t size() const { return heard_.size(); }
  bool has_node() const { return has_node_; }

  // Among this server's clock and those heard lately, but for any below `least`. Nothing if none is left.
  std::optional<Vote> Count(Instant now, Duration own, Duration least = Duration::min());

 private:
  struct Clock {
    uint64_t machine;
    bool of_server;
    Duration lead;
    Instant heard_at;
  };

  uint64_t machine_;
  Timing timing_;
  std::vector<Reading> unstamped_;
  absl::btree_map<uint64_t, Clock> heard_;  // By process.
  bool has_node_ = false;
};

}  // namespace kvtarn::meta
