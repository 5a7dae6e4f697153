// What one tenant is charged for, in the shards that one metadata server leads. It is one account of all the
// space that the tenant has on nodes or has leave to take there, from a Put's claim until the space is free.
#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "meta/index/spaces.h"

namespace kvtarn::meta {

// Space that is not a published object's.
enum class Charge : uint8_t {
  // A ticket for which nothing need be evicted. Either it waits for a round, and a leader that has been
  // replaced never sends it; or its key holds a fragment, whose place it will take.
  kPassingTicket,
  kTicket,  // That of any other live claim.
  kCopy,    // A fan-out copy that its node says it has.
  // An object that has left the index, and that a lease or a reader still keeps on its nodes.
  kLeaving,
  // A fan-out copy that readers are sent to, whether or not it was made. It only limits further copies.
  kPlannedCopy,
};

class Account {
 public:
  Holdings held;               // The published objects.
  uint64_t cleared_bytes = 0;  // Those of them that have been cleared, and are yet to be swept.

  uint64_t& operator[](Charge charge) { return charged_[Raw(charge)]; }
  uint64_t operator[](Charge charge) const { return charged_[Raw(charge)]; }

  // What the tenant means to keep. Evictions bring this down to the limit.
  uint64_t kept_bytes() const {
    return held.stored_bytes - cleared() + (*this)[Charge::kTicket] + (*this)[Charge::kCopy];
  }
  // The rest may come to nothing, or will be free soon. So it can make a Put wait, and evicts nothing.
  uint64_t passing_bytes() const {
    return cleared() + (*this)[Charge::kPassingTicket] + (*this)[Charge::kLeaving];
  }
  uint64_t taken_bytes() const { return kept_bytes() + passing_bytes(); }

  // The least that has been taken in the last `period` or two, which is all that the other servers are sure
  // to have heard of.
  uint64_t RecentLow(Instant now, Duration period) {
    if (now >= granted_at_ + period) low_ = earlier_low_ = taken_bytes();
    if (now >= period_began_ + period) {
      period_began_ = now;
      earlier_low_ = std::exchange(low_, taken_bytes());
    }
    return std::min(low_, earlier_low_);
  }
  void NoteGrant(Instant now) { granted_at_ = now; }
  bool HasGrantedSince(Instant since) const { return granted_at_ >= since; }
  void NoteChange() { low_ = std::min(low_, taken_bytes()); }

 private:
  uint64_t cleared() const { return std::min(cleared_bytes, held.stored_bytes); }

  std::array<uint64_t, Raw(Charge::kPlannedCopy) + 1> charged_{};
  Instant granted_at_ = Instant::min();
  Instant period_began_ = Instant::min();
  uint64_t low_ = 0;
  uint64_t earlier_low_ = 0;
};

}  // namespace kvtarn::meta
