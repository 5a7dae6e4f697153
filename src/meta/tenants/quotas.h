// One metadata server's part in keeping each tenant within its quota.
//
// A tenant's objects are spread over all the shards, so no server knows its usage exactly, and none asks.
// Each counts what the tenant has in the shards that it leads, and reports that to the others every few
// milliseconds, with the age of the coldest such object. A Put is stored first, and paid for afterwards.
// While the sum of the counts is over the limit, a server evicts its own coldest object if either:
//   1. No other server has a colder one. This is exact, but costs a report whenever the turn passes on.
//   2. The excess is several objects, and this server has more than its shards' share of the limit. All the
//      servers can do this at once, at any rate. Keys are hashed, so their coldest objects are about as cold.
//
// An object under lease is not evicted, nor one that has only just been published. A tenant could exceed its
// limit without end by leasing all that it has, so then its Puts wait for a lease to end, as in a full pool.
//
// Lookups do no work for any of this. An object stays in the eviction order under the time at which it was
// filed. Only when it comes first is its record looked at, and if it has been used since, it is filed again.
//
// Nothing here is replicated. A new leader has the counts at once, from its copy of the index, and the order
// once the sweeper has walked that.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/timing.h"
#include "meta/index/spaces.h"
#include "meta/leader/time_budget.h"
#include "meta/tenants/eviction_order.h"
#include "meta/tenants/peer_usage.h"

namespace kvtarn::meta {

// All but the first three are of the shards that this server leads.
struct Quota {
  std::string pattern;
  uint64_t id = 0;  // A digest of that.
  uint64_t limit_bytes = 0;
  Holdings held;
  uint64_t planned_copy_bytes = 0;  // Of fan-out copies.
  uint64_t copy_bytes = 0;          // Of those of them that have been ordered.
  uint64_t evictions = 0;           // Since this server started.
  EvictionOrder order;

  bool due = false;         // It is in the queue for a review.
  bool unreported = false;  // It has changed since the last report.

  uint64_t used_bytes() const { return held.stored_bytes + copy_bytes; }
  // Until all its objects are in the order, nobody knows which is the coldest.
  bool ordered() const { return order.size() == held.objects; }
};

class Quotas {
 public:
  Quotas(uint32_t shard_count, const Timing& timing) : timing_(timing), filed_at_(shard_count) {}

  // ---- Limits. No two patterns overlap. ----

  // Calls `removed` before a quota is destroyed, and `added` for each new one.
  void Follow(const PoolRecord& record, Incarnation self, absl::FunctionRef<void(Quota&)> removed,
              absl::FunctionRef<void(Quota&)> added);
  bool empty() const { return by_prefix_.empty(); }
  // Null if no quota covers the namespace.
  Quota* Covering(std::string_view name);

  // ---- Counts ----

  void StartLeading(ShardId shard);
  void StopLeading(ShardId shard);
  void Add(Quota& quota, const Holdings& holdings);
  void Subtract(Quota& quota, const Holdings& holdings);

  // Fan-out copies get half of a quota at most, as they get half of a node.
  bool HasRoomForCopy(const Quota& quota, uint64_t bytes) const;
  // A reader is to be sent to the copy. It is remembered for as long as its node will then keep it.
  void PlanCopy(Instant now, Quota& quota, ReplicaId copy, uint64_t bytes);
  // Its order has left. Only now does it count, since a leader that has been replaced never sends its orders.
  void ChargeCopy(ReplicaId copy);

  // ---- The eviction order ----

  bool IsFiled(const Quota& quota, ShardId shard, uint32_t position) const;
  // Files the record at that position, or moves it.
  void File(Quota& quota, ShardId shard, uint32_t position, Instant evictable_at);
  void Unfile(Quota& quota, ShardId shard, uint32_t position);
  // Grows whenever objects come under a quota by any other way than being added to the index.
  uint64_t unfiled_version() const { return unfiled_version_; }
  void NoteUnfiled() { ++unfiled_version_; }
  bool HasUnfiled() const;

  // ---- Decisions ----

  // Whether the first object in the order, which takes so much space, is to be evicted.
  bool MustEvict(const Quota& quota, uint64_t stored_bytes) const;
  // Whether the tenant is well over its limit, and nothing that it has here may be evicted yet.
  bool MustPutsWait(Instant now, const Quota& quota) const;

  enum class Review {
    kEvicted,
    kRefiled,  // It has been used since it was filed.
    kSpared,   // MustEvict said no.
    kLater,    // Its shard is too busy.
  };
  using Reviewer = absl::FunctionRef<Review(Quota& quota, const EvictionOrder::Entry& first)>;
  // Has `review` look at a few objects of quotas that are exceeded, and reports to the other servers. Returns
  // when to call again.
  Instant Poll(Instant now, Outbox& outbox, Reviewer review);
  void Hear(Instant now, const wire::QuotaReport& report);

  // Those that lie wholly within the pattern. A wider one would tell a tenant what others hold.
  void List(std::string_view pattern, google::protobuf::RepeatedPtrField<wire::QuotaUsage>& out) const;
  uint64_t version() const { return version_; }

 private:
  struct Copy {
    uint64_t quota = 0;
    uint64_t bytes = 0;
    Instant until{};
    bool charged = false;
  };

  Quota* Find(uint64_t id);
  uint64_t ShareOf(const Quota& quota) const;
  uint64_t ExcessOf(const Quota& quota) const;
  void Changed(Quota& quota);
  void Enqueue(Quota& quota);
  void Enforce(Instant now, uint64_t most_work, Reviewer review);
  void ExpireCopies(Instant now);
  void Report(Instant now, Outbox& outbox);

  const Timing timing_;
  PoolId pool_{};
  Incarnation self_{};
  std::vector<Address> others_;
  uint64_t version_ = 0;  // Of the record in which the limits last changed.

  std::map<std::string, Quota, std::less<>> by_prefix_;
  absl::flat_hash_map<uint64_t, Quota*> by_id_;
  absl::btree_set<ShardId> led_;
  // By shard and position: the time under which a record was last filed, by which its entry is found again.
  std::vector<std::deque<Instant>> filed_at_;
  uint64_t unfiled_version_ = 0;
  absl::flat_hash_map<ReplicaId, Copy> copies_;
  PeerUsage peers_;

  // These hold ids, since a quota may be removed at any time.
  std::deque<uint64_t> due_;
  absl::btree_set<uint64_t> blocked_;  // Exceeded, with nothing to evict just now.
  std::vector<uint64_t> unreported_;

  uint64_t paid_work_ = 0;  // By the objects that were added in this turn.
  TimeBudget budget_;
  uint64_t sequence_ = 0;
  Instant next_report_{};
  Instant next_complete_report_{};
  Instant next_copy_expiry_{};
};

}  // namespace kvtarn::meta
