// Frees replicas that an object has too many of, as when a node returns after its pieces were made again
// elsewhere.
//
// Left to ordinary eviction they would take the room of other objects for as long as their own object lasted.
// But which one goes, and when, matters:
//   - Those that stay in its place are first read back by their nodes. One of them may be on a disk that has
//     just been through a crash, and the one that goes may be the only sound one.
//   - All that stay must be at hand, and must outlive any one rack. A repair may have gone into a rack that
//     had a piece.
//   - The space is freed only when its leases have ended, as after any removal.
#pragma once

#include "meta/leader/copies/copy_tickets.h"
#include "meta/leader/nodes/rechecks.h"

namespace kvtarn::meta {

class Surplus {
 public:
  Surplus(Leadership& leadership, Sessions& sessions, Removals& removals, const CopyTickets& copies,
          const Confirmations& confirmations, Rechecks& rechecks)
      : leadership_(leadership),
        sessions_(sessions),
        removals_(removals),
        copies_(copies),
        confirmations_(confirmations),
        rechecks_(rechecks) {}

  // Whether some node's replicas of the object could go just now.
  bool CanTrim(const Record& record) const { return Choose(record).has_value(); }
  // If none could go only because each holder of a duplicate shares its rack with another piece: such a
  // piece, which should be copied to a rack of its own.
  const Replica* Knot(const Record& record) const;
  // Begins to be rid of them. Returns false if that must wait its turn.
  bool Trim(const Record& record);

 private:
  bool SharesARack(const Record& record, Slot holder) const;
  std::optional<Slot> Choose(const Record& record) const;
  // One replica from each node that would stand in for that holder. Empty if the holder cannot be spared.
  Replicas StandIns(const Record& record, Slot holder) const;
  void Drop(const Key& key, Slot holder, const Replicas& verified);

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  const CopyTickets& copies_;
  const Confirmations& confirmations_;
  Rechecks& rechecks_;
};

}  // namespace kvtarn::meta
