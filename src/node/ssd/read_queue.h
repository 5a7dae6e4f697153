// The reads that wait for the disk, and whether a restore should be told to do without it.
//
// A restore that is turned away computes the chunk, which beats waiting seconds for it. Nobody is turned away
// until a long queue has stood for half a claim term. From then on a restore must get to the head of the
// queue soon after it began, for as long as that keeps taking refusals. One job is no queue, however many
// reads it has.
#pragma once

#include "base/counts.h"
#include "base/timing.h"
#include "node/ssd/awake_clock.h"
#include "peer/schedule.h"

namespace kvtarn::node {

// The restore or repair that a read is part of.
struct ReadJob {
  auto operator<=>(const ReadJob&) const = default;

  Party party = {};
  uint64_t id = 0;
};

class ReadQueue {
 public:
  explicit ReadQueue(const Timing& timing) : timing_(timing) {}

  enum class Awaits { kDisk, kPlace };  // See read_places.h.

  // A read with this much still to send begins, or ceases, to wait. One that waits for its reader is not in
  // the queue.
  void Join(Instant now, Awaits what, ReadJob job, uint64_t bytes_left);
  void Leave(Instant now, Awaits what, ReadJob job, uint64_t bytes_left);
  void Delivered(uint64_t bytes) { delivered_bytes_ += static_cast<double>(bytes); }

  // Whether to refuse an optional read, whose restore has been going for `waited`. Counts it if so. One for
  // which there is a place passes those who wait for one.
  bool Sheds(Duration waited, bool has_place);
  void Tick(Instant now);

  bool behind() const { return std::max(all_.behind_for, for_disk_.behind_for) > Duration::zero(); }
  uint64_t reads_shed() const { return reads_shed_; }

 private:
  struct Waiting {
    void Count(ReadJob job, int64_t reads, uint64_t bytes_each);
    size_t jobs() const { return reads_by_job.owners(); }

    Counts<ReadJob> reads_by_job;
    uint64_t bytes = 0;
    Duration long_for{};
    Duration behind_for{};
  };

  Duration patience() const { return 2 * timing_.resend; }
  void CountBusyTime(Instant now);
  void Age(Waiting& waiting, Duration passed) const;
  bool LongerThan(const Waiting& waiting, Duration limit) const;

  Timing timing_;
  Waiting all_;
  Waiting for_disk_;  // Apart, since one token can make the line for places as long as it likes.

  // The disk's pace is the ratio of these two, which fade together.
  double delivered_bytes_ = 0;
  double busy_s_ = 0;
  Instant counted_until_{};

  AwakeClock clock_{timing_};
  uint64_t reads_shed_ = 0;
};

}  // namespace kvtarn::node
