// Chooses which replica on an SSD to read back and verify next, and when.
//
// A reader always verifies what it gets, so damage never yields a wrong byte. But damage that nobody has read
// is counted by the leaders as a good replica, and is not repaired; one more failure then loses the object.
// So the node looks for it, in two ways:
//
// - Replicas that there is a reason to doubt are marked *unchecked*, and are read as fast as the scrubber's
//   share of the disk allows. `kvtarn status` does not call the pool healthy until none is left.
// - Otherwise the scrubber goes round all replicas, once in each period.
#pragma once

#include <deque>

#include "node/replicas/replica_table.h"

namespace kvtarn::node {

class Scrubber {
 public:
  // One batch is checked at a time, and is followed by a rest this many times as long. So the scrubber has
  // the disk for at most a fifth of the time, and slows down by itself when others keep the disk busy. But
  // while replicas are in doubt, it does not rest for a disk that the node has no other use for.
  static constexpr int kRestPerCheck = 4;
  // One that took longer counts as this long. Most likely the whole process was paused.
  static constexpr Duration kLongestCheck = 1s;

  Scrubber(ReplicaTable& table, DriveId drive, Duration period)
      : table_(table), drive_(drive), period_(period) {}

  // For each replica found at start-up, newest first. It is doubted unless the disk was closed cleanly.
  void Restored(Replica& replica, bool trusted);
  // A replica that was trusted has proved bad. Damage seldom comes alone, so all the others are doubted too.
  void DoubtAll(Replica& bad);
  // Whether that is still going on, a step in each call of Next.
  bool doubting() const { return doubted_up_to_.has_value(); }
  // A read for a client, or a copy, has begun.
  void NoteOtherWork() { other_work_ = true; }

  // The replicas to check now, if any: a large one, or many small ones. Call Finished for each.
  std::vector<Replica*> Next(Instant now);
  void Finished(Instant now);
  // When to call Next again. The routine round is slow enough to leave to the node's ticks.
  Instant due() const { return checking_ > 0 || doubted_.empty() ? kNever : rest_until_; }

  uint64_t bytes_read() const { return bytes_read_; }

 private:
  void Doubt(Replica& replica);
  void DoubtSome();
  Replica* NextDoubted();
  Replica* NextInRound(Instant now);
  Duration ShareOfPeriod(uint64_t bytes) const;
  bool Checks(const Replica& replica) const;

  ReplicaTable& table_;
  DriveId drive_;
  Duration period_;

  std::deque<ReplicaId> doubted_;  // May name replicas that have since gone, or been verified by a copy.
  std::optional<ReplicaId> doubted_up_to_;
  bool from_the_back_ = false;
  ReplicaId round_at_{};
  Instant round_due_ = kNever;  // Until the first call of Next.

  size_t checking_ = 0;
  Instant began_{};  // The last batch.
  Instant rest_until_{};
  bool other_work_ = false;  // Since the last call of Next.
  Instant shared_until_{};   // The disk counts as wanted by others for a while after that.
  uint64_t bytes_read_ = 0;
};

}  // namespace kvtarn::node
