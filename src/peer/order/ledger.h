// What the processes of one server tell each other, so that they keep one window and one order.
//
// Any local user may write anything in the ledger. So an entry counts only briefly unless it is renewed, and
// a job gives way to entries only for a while, however often they are renewed (peer/order/channel.h).
#pragma once

#include <array>
#include <vector>

#include "base/time.h"

namespace kvtarn {

enum class Direction { kInbound, kOutbound };

// One process's use of one direction. The arrays are by priority: restores, and then the rest.
struct LinkUse {
  bool operator==(const LinkUse&) const = default;
  bool idle(size_t priority) const { return counted_bytes[priority] == 0 && first_due[priority] == kNever; }
  bool idle() const { return idle(0) && idle(1); }

  std::array<uint64_t, 2> counted_bytes{};
  std::array<Instant, 2> first_due{kNever, kNever};  // Of the jobs that wait for room in the window.
  uint64_t backlog_bytes = 0;                        // Of restores.
  uint64_t bytes_per_s = 0;                          // As proven. It outlives the rest.
};

struct LedgerEntry {
  bool operator==(const LedgerEntry&) const = default;

  Instant written_at;
  LinkUse use;
};

// Neither call may block. peer/order/ledger_file.h has the real one.
class LinkLedger {
 public:
  virtual ~LinkLedger() = default;
  virtual void Write(Direction direction, const LedgerEntry& entry) = 0;
  // The latest of each other process, each always at the same index.
  virtual void Read(Direction direction, std::vector<LedgerEntry>& entries) = 0;
};

namespace order {

// One process's dealings with one direction of a ledger.
class Neighbours {
 public:
  // An entry that is not renewed counts for this long.
  static constexpr Duration kEntryLasts = 50ms;

  // `ledger` is null for a process that is alone.
  Neighbours(LinkLedger* ledger, Direction direction) : ledger_(ledger), direction_(direction) {}

  // Reads the ledger, unless it has within `interval`.
  void Refresh(Instant now, Duration interval);
  // Writes this process's use, if it is news: a count must have changed by `step_bytes`. Returns when to
  // call again at the latest.
  Instant Tell(Instant now, const LinkUse& use, uint64_t step_bytes);

  // All the others' together.
  const LinkUse& use() const { return sum_; }
  // Their restores will hardly end before then.
  Instant restoring_until() const { return restoring_until_; }

 private:
  struct Seen {
    LedgerEntry entry;
    bool believed = false;
  };

  bool IsNews(const LinkUse& use, uint64_t step_bytes) const;

  LinkLedger* const ledger_;
  const Direction direction_;
  std::vector<LedgerEntry> entries_;
  std::vector<Seen> seen_;
  Instant read_at_ = Instant::min();
  LinkUse sum_;
  Instant restoring_until_;
  LedgerEntry told_;
};

}  // namespace order
}  // namespace kvtarn
