// What the end of a fetch says of its source, how long that is remembered, and how sources are then ranked.
// Readers, relays and repairs all go by this (docs/transfers.md#when-a-fetch-fails).
//
// A source is never banned. One that is in doubt comes after the others, and is asked if they are no better.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/timing.h"
#include "peer/mover.h"

namespace kvtarn {

enum class Ending : uint8_t {
  kDelivered,
  kNoNews,  // The asker no longer wanted it, or its own link turned it away.
  // These three are held against the node, whatever is next asked of it.
  kLate,     // Another source would probably be quicker.
  kStalled,  // It was silent, or next to it, for as long as the asker could wait.
  kBroke,
  // These concern only this fetch, since the node has answered.
  kRefused,     // For now.
  kTurnedAway,  // From its line, for good.
  kBadCopy,     // It lacks the replica, or knows it to be damaged.
};

// `cancelled_as` is what the asker held against the source when it cancelled the fetch, if it did.
Ending EndingOf(const PartResult& result, std::optional<Ending> cancelled_as);

// What an asker remembers of one node.
class SourceRecord {
 public:
  void Note(Instant now, Ending ending, const Timing& timing);
  // Something other than a fetch has shown that its failure is over.
  void NoteRecovery() { failing_until_ = Instant::min(); }

  // A node that is avoided makes no news, so doubt passes: after a heartbeat if it was late, and if it
  // failed, once the leaders would have found it dead.
  bool InDoubt(Instant now) const { return now < std::max(late_until_, failing_until_); }
  // The lowest is asked first: one that is in no doubt, and then the one whose trouble is the oldest. So
  // when all are in doubt, they are tried in turn. The asker may have a doubt of its own.
  Instant Rank(Instant now, bool also_doubted = false) const {
    return also_doubted || InDoubt(now) ? troubled_at_ : Instant::min();
  }
  // When a fetch last stalled or broke, whatever has come since.
  Instant failed_at() const { return failed_at_; }

  // How much longer than Timing::write_stall to wait in silence, for a copy that has no other source and
  // whose bytes so far have taken as long as `spent` (docs/transfers.md#lost-packets).
  Duration ExtraPatience(Instant now, Duration spent, const Timing& timing) const;
  // Nothing is held against it any more.
  bool IsBlank(Instant now) const { return !InDoubt(now) && Stalls(now) == 0; }

 private:
  int Stalls(Instant now) const;

  Instant troubled_at_ = Instant::min();
  Instant late_until_ = Instant::min();
  Instant failed_at_ = Instant::min();
  Instant failing_until_ = Instant::min();
  int stalls_ = 0;  // Since it last delivered.
};

// A node's records of its sources. It keeps only those that are not blank.
class SourceRecords {
 public:
  explicit SourceRecords(const Timing& timing) : timing_(timing) {}

  void Note(Instant now, const Address& source, Ending ending);
  SourceRecord Of(const Address& source) const;
  size_t OthersInDoubt(Instant now, const Address& source) const;

  // Some source has been heard again after so long.
  void NoteLull(Instant now, Duration lull);
  // For Expectation::lull. It fades.
  Duration LongestLull(Instant now) const;

 private:
  Timing timing_;
  Duration lull_ = {};
  Instant lull_at_ = {};
  absl::flat_hash_map<Address, SourceRecord> records_;
};

}  // namespace kvtarn
