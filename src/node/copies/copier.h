// The one way to make a copy: fetch an object from the replica that the leader names, verify it, and have
// the leader publish it. Repair and draining fetch from another node, and demotion and promotion from this
// node's other tier. A lost piece is rebuilt: the others are fetched one after another, each XORed into the
// same space. Fan-out copies, which are never published, belong to Relays.
#pragma once

#include <absl/container/btree_map.h>

#include "node/replicas/reservation_queue.h"
#include "node/sessions/sessions.h"
#include "node/sessions/verdict_poller.h"
#include "node/ssd/ssd_tier.h"
#include "peer/watched_transfer.h"

namespace kvtarn::node {

// The mover's transfers point into this object: stop them before destroying it.
class Copier {
 public:
  Copier(ReplicaTable& table, Sessions& sessions, ReservationQueue& reservation_queue, SsdTier& ssd,
         VerdictPoller& verdict_poller, Mover& mover, Outbox& outbox, const Timing& timing)
      : table_(table),
        sessions_(sessions),
        reservation_queue_(reservation_queue),
        ssd_(ssd),
        verdict_poller_(verdict_poller),
        mover_(mover),
        outbox_(outbox),
        timing_(timing) {}

  // For an order whose scope has been accepted.
  void Begin(Instant now, const wire::CopyOrder& order);
  void Decline(const wire::CopyOrder& order);
  // While `routine_waits`, a change of tier that has been sealed is not yet reported.
  void Poll(Instant now, bool routine_waits);

  // For NodeStats.
  uint32_t unconfirmed_repairs() const;
  uint64_t bytes_received() const { return bytes_received_; }

 private:
  struct Copy {
    wire::CopyOrder order;
    Instant ordered_at;
    // Until it is sealed, or has failed and its transfer has ended.
    std::unique_ptr<Reservation> reservation;
    std::optional<WatchedTransfer> transfer;
    bool on_disk = false;                // The disk is at work on it, and pins both ends for itself.
    std::vector<Checksum> fetched_sums;  // One for each source that has arrived in this pass.
    // The pieces that it has yet to make, a pass for each, and the next one last.
    std::vector<uint32_t> to_make = {};
    // By piece: of the sources and of what earlier passes have made.
    std::array<StrideSums, kMaxPieces> sums = {};
    Instant next_report;
    int seal_reports = 0;
    Duration spent = {};  // From the order until bytes last came.
  };

  // Returns whether there is more to do.
  bool Step(Instant now, Copy& copy, bool routine_waits);
  std::unique_ptr<Reservation> Reserve(Instant now, const wire::CopyOrder& order);
  Replica* LocalSource(const wire::CopyOrder& order) const;
  void ChangeTier(Copy& copy);
  void TierChanged(Instant now, ReplicaId id, bool copied);
  void Fetch(Copy& copy);
  void Watch(Instant now, Copy& copy);
  void Fetched(Instant now, ReplicaId id, const PartResult& result);
  std::optional<uint32_t> WrongMember(const Copy& copy) const;
  void Complain(const wire::CopyOrder& order, const wire::Location& source,
                std::optional<uint32_t> wrong_member);
  void Report(const wire::CopyOrder& order, wire::CopyProgress::State state);
  bool TicketHolds(const wire::CopyOrder& order) const;

  ReplicaTable& table_;
  Sessions& sessions_;
  ReservationQueue& reservation_queue_;
  SsdTier& ssd_;
  VerdictPoller& verdict_poller_;
  Mover& mover_;
  Outbox& outbox_;
  Timing timing_;
  SourceRecords sources_{timing_};
  absl::btree_map<ReplicaId, Copy> copies_;
  uint64_t bytes_received_ = 0;
};

}  // namespace kvtarn::node
