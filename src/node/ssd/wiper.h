// Chooses the free space of one drive that is to be wiped, so that what has been freed leaves its files
// (journal/erasure.md).
//
// A node cannot go by why a replica was freed. One that was evicted or promoted may be removed later, and no
// leader then knows where its bytes were. So whatever is still free some seconds later is wiped. A busy drive
// has used most of it again by then. Nor does a node know what an earlier process left, so it begins with the
// whole drive.
//
// What has been freed is wiped in passes, in the order of its offsets and with neighbours joined, since a
// file system's work goes by the range and hardly by the byte. Space is taken from the allocator while it is
// wiped, so no replica can be given it.
#pragma once

#include "base/timing.h"
#include "near/stretches.h"
#include "node/replicas/replica_table.h"
#include "node/ssd/disk.h"

namespace kvtarn::node {

class Wiper {
 public:
  Wiper(ReplicaTable& table, DriveId drive, const Timing& timing)
      : table_(table), drive_(drive), period_(timing.max_lease / 2) {}

  void Opened(Instant now);
  void Freed(Instant now, const Extents& extents);
  // What to wipe now, if anything. There is no more until Finished has been called.
  Extents Next(Instant now);
  void Finished(Instant now, const Zeroing& zeroing);

  Instant due() const;
  // At most so much is yet to be wiped.
  uint64_t bytes_left() const;

 private:
  struct Pass {
    Instant due() const { return left.total_bytes() > 0 ? begins : kNever; }

    near::Stretches left;
    Instant begins{};
  };

  // When the next pass over freed space may begin.
  Instant NextPeriod() const;
  // Gives the first stretch of that pass a younger one that follows it. Returns whether there was one.
  bool JoinYounger();

  ReplicaTable& table_;
  DriveId drive_;
  Duration period_;
  // What has been freed moves on by one of these three in each period. Any part may be in use again.
  near::Stretches fresh_;
  near::Stretches waiting_;
  Pass freed_;
  Instant next_period_{};
  Pass whole_drive_;  // The two passes take turns, so that neither waits for the other.

  // Of the step that is under way, or was the last.
  Pass* pass_ = &freed_;
  Extents lent_;
  Instant began_{};
  Instant rest_until_{};
};

}  // namespace kvtarn::node
