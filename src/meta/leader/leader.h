// The leader of one shard. Its parts are listed from the bottom up: each uses only those before it. The
// decisions that need no state of their own are functions, in the files named beside them.
#pragma once

#include "meta/leader/copies/copy_tickets.h"
#include "meta/leader/copies/drains.h"
#include "meta/leader/copies/repairs.h"
#include "meta/leader/nodes/inventories.h"
#include "meta/leader/reads/fan_out.h"
#include "meta/leader/removal/purges.h"
#include "meta/leader/removal/sweeper.h"
#include "meta/leader/removal/wishes.h"
#include "meta/leader/writes/claims.h"
#include "meta/leader/writes/confirmations.h"
#include "meta/leader/writes/groups.h"

namespace kvtarn::meta {

struct Leader {
  Leader(SharedState& shared_state, Index& index, ShardId shard, Epoch epoch, Succession succession)
      : leadership(shared_state, index, shard, epoch, succession),
        bars(leadership, sessions, removals, succession) {}
  Leader(const Leader&) = delete;

  // Acts on the timers that are due, and returns when the next one is.
  Instant Poll() {
    leadership.racks().FollowLabels();
    return std::min({bars.Poll(), rebuild.Poll(), claims.Poll(), confirmations.Poll(), copies.Poll(),
                     drains.Poll(), inventories.Poll(), removals.Poll(), removals.dropped_members().Poll(),
                     purges.Poll(), wishes.Poll(), fan_out.Poll()});
  }

  // Chores are the work that grows with the index: walking it to sweep, count and repair it. They are done in
  // small steps, which the server paces (time_budget.h).
  Instant ChoresDue() {
    return sweeper.HasWork() || bars.sweeping() || leadership.racks().walking() ? leadership.now()
                                                                                : repairs.due();
  }
  // What is saved comes before what is new, so the work that repair needs goes on while Puts are being shed.
  void Walk() {
    if (sweeper.HasWork() && (sweeper.has_losses() || leadership.Admits(Leadership::Priority::kBackground)))
      sweeper.Step();
    if (bars.sweeping() && leadership.Admits(Leadership::Priority::kBackground)) bars.SweepStep();
    if (leadership.racks().walking()) leadership.racks().Step();
    repairs.Step();
  }

  Leadership leadership;
  Sessions sessions{leadership};
  Wishes wishes{leadership};
  Removals removals{leadership, sessions};
  Bars bars;
  Rebuild rebuild{leadership, sessions, bars};
  Claims claims{leadership, sessions, removals, rebuild};
  Groups groups{leadership, claims};
  Confirmations confirmations{leadership, sessions};
  CopyTickets copies{leadership, sessions, removals, confirmations};
  Rechecks rechecks{leadership, sessions};
  Rechecks readers_rechecks{leadership, sessions};  // Apart, so that no reader can hold up the others.
  Surplus surplus{leadership, sessions, removals, copies, confirmations, rechecks};
  Repairs repairs{leadership, sessions, removals, copies, confirmations, rechecks, surplus};
  Drains drains{leadership, sessions, removals, confirmations, rechecks, repairs};
  Inventories inventories{leadership, sessions, removals, bars, rebuild};
  Sweeper sweeper{leadership, sessions, removals};
  Purges purges{leadership, sessions, sweeper};
  FanOut fan_out{leadership, sessions};
  absl::btree_map<ReplicaId, Instant> complaints;  // Until when further ones are ignored.
  // The same for hints, by object and intent.
  Advice<std::pair<ObjectId, wire::Lookup::Intent>, std::optional<Instant>> hints;
  uint64_t cohort_salt = 0;  // Drawn for its first Watch, so that no other leader names the same cohorts.
};

// lookups.cc
void Lookup(Leader& leader, const Address& from, const wire::Lookup& request, uint64_t sender_host);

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
void ChargeUnlisted(Leader& leader, Slot from, const wire::UnlistedReplica& report);

// remove.cc
void Remove(Leader& leader, const Address& from, const wire::Remove& request);

// complaints.cc
void Complain(Leader& leader, const wire::Complaint& complaint, bool from_node);

// explain.cc
void Explain(Leader& leader, const Address& from, const wire::Explain& request);
void Describe(const Leader& leader, wire::MetaStatus::Shard& status);

}  // namespace kvtarn::meta
