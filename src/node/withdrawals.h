// A node's part in a Remove: sees to it that no inventory will offer the key's earlier objects, even after a
// restart, and then says so. Their replicas may be under a lease, so they stay readable until they are freed.
#pragma once

#include <absl/container/btree_map.h>

#include "node/attachments.h"
#include "node/inquiries.h"
#include "node/intake.h"
#include "node/ssd/ssd_tier.h"

namespace kvtarn::node {

class Withdrawals {
 public:
  Withdrawals(ReplicaTable& table, Attachments& attachments, Intake& intake, SsdTier& ssd,
              Inquiries& inquiries)
      : table_(table), attachments_(attachments), intake_(intake), ssd_(ssd), inquiries_(inquiries) {}

  void Begin(Instant now, const Address& from, const wire::Withdrawal& request);
  // Answers those that the disk has finished with.
  void Poll();

 private:
  void Withdraw(Instant now, Replica& replica);
  bool IsDurable(const wire::Withdrawal::Removed& removed) const;

  ReplicaTable& table_;
  Attachments& attachments_;
  Intake& intake_;
  SsdTier& ssd_;
  Inquiries& inquiries_;
  // By shard. A leader has one batch out at a time, so a new one replaces the last.
  absl::btree_map<uint32_t, wire::Withdrawal> unanswered_;
};

}  // namespace kvtarn::node
