// A node's part in a Remove: sees to it that no inventory will offer the key's earlier objects, even after a
// restart, and then says so. Their replicas may be under a lease, so they stay readable until they are freed.
#pragma once

#include <absl/container/btree_map.h>

#include "node/replicas/reservation_queue.h"
#include "node/sessions/sessions.h"
#include "node/sessions/verdict_poller.h"
#include "node/ssd/ssd_tier.h"

namespace kvtarn::node {

class Withdrawals {
 public:
  Withdrawals(ReplicaTable& table, Sessions& sessions, ReservationQueue& reservation_queue, SsdTier& ssd,
              VerdictPoller& verdict_poller)
      : table_(table),
        sessions_(sessions),
        reservation_queue_(reservation_queue),
        ssd_(ssd),
        verdict_poller_(verdict_poller) {}

  void Begin(Instant now, const Address& from, const wire::Withdrawal& request);
  // Answers those that the disk has finished with.
  void Poll();

 private:
  void Withdraw(Instant now, Replica& replica);
  bool IsDurable(const wire::Withdrawal::Removed& removed) const;

  ReplicaTable& table_;
  Sessions& sessions_;
  ReservationQueue& reservation_queue_;
  SsdTier& ssd_;
  VerdictPoller& verdict_poller_;
  // By shard. A leader has one batch out at a time, so a new one replaces the last.
  absl::btree_map<uint32_t, wire::Withdrawal> unanswered_;
};

}  // namespace kvtarn::node
