// The leader of one shard. Its parts are listed from the bottom up: each uses only those before it. The
// decisions that need no state of their own are functions, in the files named beside them.
#pragma once

#include "meta/leader/claims.h"
#include "meta/leader/confirmations.h"
#include "meta/leader/copy_tickets.h"
#include "meta/leader/fan_out.h"
#include "meta/leader/groups.h"
#include "meta/leader/inventories.h"
#include "meta/leader/repairs.h"
#include "meta/leader/sweeper.h"

namespace kvtarn::meta {

struct Leader {
  Leader(Commons& commons, Index& index, ShardId shard, Epoch epoch, Succession succession)
      : tenure(commons, index, shard, epoch, succession) {}
  Leader(const Leader&) = delete;

  // Acts on the timers that are due, and returns when the next one is.
  Instant Poll() {
    return std::min({claims.Poll(), confirmations.Poll(), copies.Poll(), inventories.Poll(), removals.Poll(),
                     withdrawals.Poll(), fan_out.Poll()});
  }

  // Chores are the work that grows with the index or the fleet: sending withdrawals, and walking the index to
  // sweep and repair it. They are done in small steps, which the server paces (time_budget.h).
  Instant ChoresDue() { return std::min(withdrawals.due(), WalkDue()); }
  Instant WalkDue() { return sweeper.HasWork() ? tenure.now() : repairs.due(); }
  void Walk() {
    if (sweeper.HasWork()) sweeper.Step();
    repairs.Step();
  }

  Tenure tenure;
  Attachments attachments{tenure};
  Removals removals{tenure, attachments};
  Claims claims{tenure, attachments, removals};
  Groups groups{tenure, claims};
  Confirmations confirmations{tenure, attachments};
  CopyTickets copies{tenure, attachments, removals, confirmations};
  Repairs repairs{tenure, attachments, removals, copies, confirmations};
  Withdrawals withdrawals{tenure, attachments};
  Inventories inventories{tenure, attachments, removals, claims, withdrawals};
  Sweeper sweeper{tenure, attachments, removals};
  FanOut fan_out{tenure, attachments};
  absl::btree_map<ReplicaId, Instant> rechecks;  // Until when further complaints are ignored.
  bool sends_withdrawals_next = false;
};

// lookups.cc
void Lookup(Leader& leader, const Address& from, const wire::Lookup& request);

// publish.cc
void Publish(Leader& leader, const Address& from, const wire::Publish& request);

// verdicts.cc
// Tells a node whether a replica is published, pending or dead (R2).
void GiveVerdict(Leader& leader, Slot from, const Key& key, ReplicaId replica);
// A node confirms a publish or a FREE, or has lost a replica.
void Report(Leader& leader, Slot from, const wire::ReplicaReport& report);

// evictions.cc
void Evict(Leader& leader, Slot from, const wire::Eviction& proposal);

// quota_evictions.cc
Quotas::Review ReviewForQuota(Leader& leader, Quota& quota, const EvictionOrder::Entry& first);

// remove.cc
void Remove(Leader& leader, const Address& from, const wire::Remove& request);

// complaints.cc
void Complain(Leader& leader, const wire::Complaint& complaint);

// explain.cc
void Explain(Leader& leader, const Address& from, const wire::Explain& request);
void Describe(const Leader& leader, wire::MetaStatus::Shard& status);

}  // namespace kvtarn::meta
