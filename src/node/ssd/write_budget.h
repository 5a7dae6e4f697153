// How much may be written to the SSD, and which replicas get to use that allowance.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace kvtarn::node {

// journal/ssd-admission.md compares them.
enum class Admission {
  // The emptier the budget, the choosier: first the tails of long prompts are turned away, then all that
  // nobody has read. What is kept of a prompt is its head, and nodes under like pressure choose alike.
  kLikeliest,
  kFirstCome,
};

inline constexpr double kDefaultDriveWritesPerDay = 3;

struct SsdPolicy {
  double drive_writes_per_day = 0;  // Zero means no limit.
  Admission admission = Admission::kLikeliest;
  // So many Puts may wait for space and yet be one caller's: a publish keeps four streams going.
  size_t lone_puts = 4;
  // How often a full disk is read back when there is no reason to doubt it (scrubber.h).
  Duration scrub_period = 7 * 24h;
};

// Whether a replica is among the likeliest to be read again, when the means to write are at this level: one
// for plenty, zero for none.
bool IsLikely(uint32_t depth, bool was_read, double level);

// A token bucket that holds a sixteenth of the SSD, and starts full.
//
// A repair brings bytes at the speed of a link, which no bucket could pay for, and what it pushes out of
// memory has been saved. So that is written on loan. Half of the allowance then goes to pay the loan back,
// and so does whatever the bucket has no room for.
//
// Tenants share it. What each has spent is remembered until the allowance has made it good, and the allowance
// goes equally to all that owe any. A tenant is judged by its own equal part of the bucket if that is fuller
// than the whole, so one that has spent little is admitted although another has emptied it. That runs into
// debt, which the heavy spender then has to wait out. Tenant zero is everybody who is not known to have a
// narrow token.
class WriteBudget {
 public:
  WriteBudget(SsdPolicy policy, uint64_t capacity_bytes, Instant now);

  // For a replica that is about to leave memory, and is the chunk at `depth` in its prompt.
  bool Admits(uint32_t depth, bool was_read, Instant now, uint64_t tenant = 0) const;
  // Whether to follow another node that has admitted the object: a no would waste that node's write. This
  // may run into debt, by one bucket at most. Half of that is kept from a tenant that has spent its part.
  bool CanFollow(Instant now, uint64_t tenant = 0) const;
  // Whether it is so full that nothing is being turned away.
  bool IsAmple(Instant now) const;
  void Spend(uint64_t bytes, Instant now, uint64_t tenant = 0);
  void Borrow(uint64_t bytes, Instant now);
  uint64_t LoanBytes(Instant now) const { return static_cast<uint64_t>(At(now).loan * bucket_bytes_); }

 private:
  // In buckets.
  struct Balance {
    double level = 1;  // One when full, zero when empty.
    double loan = 0;
  };
  struct Spender {
    uint64_t tenant;
    double owed;
  };
  Balance At(Instant now) const;
  void Settle(Instant now);
  // The level of the tenant's part of the bucket.
  double OwnLevel(Instant now, uint64_t tenant) const;
  double Level(Instant now) const { return At(now).level; }

  Admission admission_;
  double bucket_bytes_;
  double bytes_per_s_;
  Balance balance_;
  Instant balance_at_;
  std::vector<Spender> spenders_;  // As of then. Together they owe what the bucket lacks.
};

}  // namespace kvtarn::node
