// Whether a transfer is late, and in what way. This is the only place that decides so: readers, writers and
// relays differ only in what they do about it (docs/transfers.md).
//
// Waiting is not lateness. Time counts only while the next move is the node's. A node says when it keeps a
// request waiting, and repeats that, so a line can be told from a pause however long it is. Every limit is a
// multiple of the asker's own link's horizon or of the pool's heartbeat, and so means the same on any link
// and in a pool of any size.
#pragma once

#include "base/timing.h"
#include "peer/mover.h"

namespace kvtarn {

// What an asker has seen of one transfer.
struct TransferHistory {
  uint64_t bytes = 0;  // In all.
  TransferProgress progress = {};
  // Since when the asker has listened for the node in vain. kNever while the node owes it nothing.
  Instant quiet_since = kNever;
  // Since when bytes have been coming, with no reminder and no break in asking; and how many had come before.
  Instant flowing_since = kNever;
  uint64_t earlier_bytes = 0;

  Duration QuietFor(Instant now) const { return now - std::min(quiet_since, now); }
};

struct Expectation {
  InboundLink link = {};  // The asker's.
  Instant deadline = kNever;
  double patience = 1;  // For silence: times the usual limits.
  // Many others would follow the asker to its next source, so it has the longest leeway.
  bool crowd = false;
  // The longest silence that the asker's live sources have lately kept. Slow links that are full, and cores
  // that are, hold up reminders too.
  Duration lull = {};
};

// There is already a reason to think that the node is dead.
inline constexpr double kWary = 0.5;
// For an asker that has given up on so many relays lately. If it goes on, they are more likely overloaded
// than dead, and each move adds to that.
inline double PatienceAfter(size_t given_up) { return 1 << std::min<size_t>(given_up, 3); }

// From the best to the worst.
enum class Lateness {
  kOnTime,     // Or in a line: the asker's own, a relay's source's, or that of a node about as fast as the
               // asker.
  kSlowLink,   // Kept waiting by a node that says that its link is far slower.
  kTrickling,  // Bytes come, but far more slowly than a share of a full link would bring them.
  kHopeless,   // So slowly that the rest would take over half of the time that is left.
  kSilent,     // Nothing has come for a while. Another source would be quicker.
  kDead,       // Nothing has come for so long that nothing is expected.
};

// No transfer is late until its node has owed it bytes for this long.
Duration Leeway(const InboundLink& link, const Timing& timing);

Lateness Judge(Instant now, const TransferHistory& history, const Expectation& expected,
               const Timing& timing);

// Whether a link's rate is known, and under a third of another's.
inline bool IsSlowBeside(uint64_t bytes_per_s, uint64_t other_bytes_per_s) {
  return bytes_per_s > 0 && bytes_per_s < other_bytes_per_s / 3;
}

}  // namespace kvtarn
