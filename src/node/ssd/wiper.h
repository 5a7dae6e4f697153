// Chooses the free space of one drive that is to be wiped, so that what has been freed leaves its files
// (journal/erasure.md).
//
// A node cannot go by why a replica was freed. One that was evicted or promoted may be removed later, and no
// leader then knows where its bytes were. So whatever is still free some seconds later is wiped. A busy drive
// has used most of it again by then. Nor does a node know what an earlier process left, so it begins with the
// whole drive.
//
// Space is taken from the allocator while it is wiped, so no replica can be given it.
#pragma once

#include <deque>

#include "base/timing.h"
#include "node/replicas/replica_table.h"

namespace kvtarn::node {

class Wiper {
 public:
  Wiper(ReplicaTable& table, DriveId drive, const Timing& timing)
      : table_(table), drive_(drive), delay_(timing.max_lease) {}

  void Freed(Instant now, const Extents& extents);
  // What to wipe now, if anything. There is no more until Finished has been called with it.
  Extents Next(Instant now);
  void Finished(Instant now, const Extents& extents, bool wiped);

  Instant due() const {
    return began_ || waiting_.empty() ? kNever : std::max(waiting_.front().due, rest_until_);
  }
  // At most so much is yet to be wiped.
  uint64_t bytes_left() const { return bytes_left_; }

 private:
  struct Waiting {
    Instant due;
    Extent extent;  // Any part of it may be in use again.
  };

  void Add(Instant due, Extent extent);

  ReplicaTable& table_;
  DriveId drive_;
  Duration delay_;
  std::deque<Waiting> waiting_;
  uint64_t bytes_left_ = 0;
  std::optional<Instant> began_;
  Instant rest_until_{};
};

}  // namespace kvtarn::node
