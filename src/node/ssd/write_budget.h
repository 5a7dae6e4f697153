// How much may be written to the SSD, and which replicas get to use that allowance.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace kvtarn::node {

// journal/ssd-admission.md compares them.
enum class Admission {
  // The emptier the budget, the choosier: first the tails of long prompts are turned away, then all that
  // nobody has read. What is kept of a prompt is its head, and nodes under like pressure choose alike.
  kLikeliest,
  kFirstCome,
};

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
class WriteBudget {
 public:
  WriteBudget(SsdPolicy policy, uint64_t capacity_bytes, Instant now);

  // For a replica that is about to leave memory, and is the chunk at `depth` in its prompt.
  bool Admits(uint32_t depth, bool was_read, Instant now) const;
  // Whether to follow another node that has admitted the object: a no would waste that node's write. This
  // may run into debt, by one bucket at most.
  bool CanFollow(Instant now) const { return Level(now) > -1; }
  // Whether it is so full that nothing is being turned away.
  bool IsAmple(Instant now) const;
  void Spend(uint64_t bytes, Instant now);

 private:
  // One when full, zero when empty.
  double Level(Instant now) const;

  Admission admission_;
  double bucket_bytes_;
  double bytes_per_s_;
  double level_ = 1;
  Instant level_at_;
};

}  // namespace kvtarn::node
