// Finds out whether this node can move payload. Heartbeats cannot tell: they are small, and take another
// path.
//
// In a *trial*, the node asks a metadata server for an *examiner*, which is another node (examiner.h). That
// one reads the sample from this node as a client would, and writes it back. The trial has passed when the
// sample arrives intact. Nobody reports a failure. The node just begins another trial, so a bad examiner
// costs a sound node only a moment.
//
// Trials go round a panel of *seats*, each with its own examiner. One pass proves little, since nodes behind
// one bad uplink reach each other. So after a failure trials go on until most have passed, and a node is
// stuck if six in a row fail, or if most seats have failed in each of three rounds. Lost packets fail trials
// too, but not always those of the same seats.
//
// The *lag* is the time until the examiner's request arrives, for which only small packets are needed. Where
// those crawl too, the link or the cores are swamped, and trials get longer. Repeating them
// at the usual pace would take all of a slow link. A trial that passes only after the next has begun doubles
// the time that this one is given, or a queue that payload alone meets would keep trials going for ever.
// One that passes in time shortens that again, but not to less than it needed.
//
// However many ask, and however large the pool, a node begins at most one trial in kLeastGap.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/ids.h"
#include "wire/actor.h"
#include "wire/payload.pb.h"

namespace kvtarn::node {

class Trials {
 public:
  static constexpr Duration kRoutineGap = 10s;
  static constexpr Duration kLeastGap = 250ms;
  static constexpr Duration kRetryGap = 350ms;  // After a failure.
  static constexpr Duration kGapInDoubt = 1s;   // While the node is stuck, or callers give up on it.
  static constexpr uint32_t kFailuresWhenStuck = 6;
  static constexpr uint32_t kSeats = 8;
  static constexpr Duration kLongestRetryGap = 4s;
  static constexpr uint32_t kTrialsRemembered = 48;
  // A trial crosses the same queues about so many times.
  static constexpr int kLagsPerTrial = 8;

  // With the incarnation, no trial from before a restart passes after it.
  explicit Trials(Incarnation incarnation) : origin_(Raw(incarnation) / 2) {}

  // Has the next trial begin as soon as it may.
  void Hasten() { gap_ = kLeastGap; }
  // A caller has given up on a transfer, which it may have done because no payload moves.
  void Doubt() { gap_ = std::min(gap_, std::max(kGapInDoubt, 4 * TimeForATrial())); }
  Instant due() const;
  // Begins a trial if one is due. `servers` gives the metadata servers that the node is in touch with. While
  // there is none, no trial can be arranged, so none fails.
  void Poll(Instant now, absl::FunctionRef<std::vector<Address>()> servers, Outbox& outbox);
  // The examiner of this trial asks for the sample.
  void Reached(Instant now, uint64_t id);
  // It has got all of it, and begins to write it back.
  void SampleWasRead(uint64_t id);
  // Some of a sample has come back.
  void SampleArrives(Instant now) { arrived_at_ = now; }
  // An examiner has written back bytes with this sum. Returns the answer to that write.
  wire::TransferStatus Finish(uint64_t id, const Checksum& received_sum);

  // Trials are numbered from one.
  uint64_t begun() const { return begun_; }
  // The latest that passed together with most of those since the one before it.
  uint64_t last_passed() const { return last_upheld_; }
  bool stuck() const { return stuck_; }
  // It is stuck, but some of the trials that have lately failed did so only on the way back.
  bool still_sends() const;
  // The lesser of the last two, since one may be due to its examiner or to a pause.
  Duration lag() const { return std::min(lags_[0], lags_[1]); }

 private:
  // Its bit in the histories. Zero if it has none.
  uint64_t BitOf(uint64_t number) const;
  bool FailsMostSeats() const;
  bool MostPassedUpTo(uint64_t number) const;
  Duration TimeForATrial() const { return std::min(kLagsPerTrial * longest_lag_, kLongestRetryGap); }

  const uint64_t origin_;  // A trial's id is this plus its number.
  uint64_t begun_ = 0;
  uint64_t last_passed_ = 0;
  uint64_t last_upheld_ = 0;
  // A bit for each trial, the lowest for the latest: whether it passed, and whether its sample was read.
  uint64_t passes_ = ~uint64_t{0};
  uint64_t reads_ = 0;
  uint32_t failures_ = 0;  // Trials that have been given up since one last passed.
  bool stuck_ = false;
  std::array<Instant, kTrialsRemembered> began_at_{};  // Of the latest trials, by number.
  std::array<Duration, 2> lags_{};
  Duration longest_lag_{};  // Since a trial last passed, with that one's.
  Instant arrived_at_{};
  Duration retry_gap_ = kRetryGap;
  Duration gap_ = kRoutineGap;  // Until the next, if the latest passes.
  std::optional<Instant> gap_began_at_;
};

}  // namespace kvtarn::node
