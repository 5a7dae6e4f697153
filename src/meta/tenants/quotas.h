// One metadata server's part in keeping each tenant within its quota.
//
// A tenant's objects are spread over all the shards, so no server knows its usage exactly, and none asks.
// Each keeps an account of what the tenant takes in the shards that it leads (account.h), and reports that to
// the others every few milliseconds, with the age of the coldest such object. A claim is granted first, and
// paid for at once: while the tenant keeps more than the limit, a server evicts its own coldest object if
// either:
//   1. No other server has a colder one. This is exact, but costs a report whenever the turn passes on.
//   2. The excess is several objects, and this server has more than its shards' share of the limit. All the
//      servers can do this at once, at any rate. Keys are hashed, so their coldest objects are about as cold.
//      But that leaves holes in the last prompts that it reaches. So unless the tenant is writing, a server
//      stops well above its share, and the first rule does the rest.
//
// Neither a ticket nor an object under lease is evicted, and one that has only just been published only if
// claims are waiting. They wait in line while the tenant takes more than the limit and a margin. Of the room
// below that, a server gives away only its shards' share before the others have had time to hear of it. The
// tenant therefore takes at most the limit, the margin, and one more object for each server, however its
// claims are timed.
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

#include "meta/leader/time_budget.h"
#include "meta/tenants/charges.h"
#include "meta/tenants/eviction_order.h"
#include "meta/tenants/peer_usage.h"
#include "meta/tenants/spread.h"
#include "meta/tenants/wished_space.h"

namespace kvtarn::meta {

// All but the first three are of the shards that this server leads.
struct Quota {
  // A claim that waits for room. Its leader has the rest of it, unless its writer has gone.
  struct Waiter {
    ShardId shard;
    Key key;
    uint64_t attempt;
  };

  std::string pattern;
  uint64_t id = 0;  // A digest of that.
  uint64_t limit_bytes = 0;
  Account account;
  uint64_t evictions = 0;  // Since this server started.
  EvictionOrder order;
  Spread spread;  // Of the objects in that order, and of live tickets.
  std::deque<Waiter> line;
  // A token that cannot write must not make the quota evict. The demand that it adds may cause a fan-out copy
  // at anybody's lookup, so for as long as that demand counts, no copy is charged.
  Instant read_only_demand_until = Instant::min();

  bool due = false;         // It is in the queue for a review.
  bool unreported = false;  // It has changed since the last report.

  bool EvictsForCopies(Instant now) const { return now >= read_only_demand_until; }
  // Until all its objects are in the order, nobody knows which is the coldest.
  bool ordered() const { return order.size() == account.held.records; }
};

class Quotas {
 public:
  Quotas(uint32_t shard_count, const WishedSpace& wished) : wished_(wished), filed_at_(shard_count) {}
  Quotas(const Quotas&) = delete;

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
  void RecountCleared(Quota& quota, uint64_t old_bytes, uint64_t new_bytes);

  // A ticket is charged from when it is issued until its claim ends. Returns whether it is newly charged.
  bool ChargeTicket(Instant now, Quota& quota, ShardId shard, const Object& object);
  void TicketSent(ObjectId id);
  void TicketEnded(ObjectId id);
  void ChargeUntil(Instant until, Quota& quota, ShardId shard, const Charges::Name& name, uint64_t bytes) {
    charges_.Add(name, {&quota, shard, bytes, until});
  }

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
  bool MustEvict(Instant now, const Quota& quota, uint64_t stored_bytes) const;
  // What is kept by wish in the whole pool. In doubt, it is too little.
  uint64_t WishedUnder(const Quota& quota) const {
    return wished_.Of(quota.id) + peers_.Of(quota.id).wished_bytes;
  }
  // Here, or at another server.
  bool ClaimsWait(const Quota& quota) const { return !quota.line.empty() || peers_.Of(quota.id).claims_wait; }
  // Whether a claim may be granted now: there is room, and no other waits for it.
  bool AdmitsAtOnce(Instant now, Quota& quota) const { return quota.line.empty() && HasRoom(now, quota); }
  // False if the line is too long.
  bool JoinLine(Quota& quota, const Quota::Waiter& waiter);
  // Whether the tenant has less than its share of a node of that capacity, in a pool of that capacity.
  bool IsWithinShareOf(const Quota& quota, const std::string& node, double node_bytes,
                       double pool_bytes) const;
  // Fan-out copies get half of a quota at most, as they get half of a node. One that may not make the quota
  // evict must also fit in the room that is left.
  bool HasRoomForCopy(const Quota& quota, uint64_t bytes, bool may_evict) const;

  enum class Review {
    kEvicted,
    kRefiled,  // It has been used since it was filed.
    kSpared,   // MustEvict said no.
    kLater,    // Its shard is too busy, or it is leased or not yet confirmed.
  };
  using Reviewer = absl::FunctionRef<Review(Quota& quota, const EvictionOrder::Entry& first)>;
  using Usher = absl::FunctionRef<void(const Quota::Waiter& waiter)>;
  // Has `review` look at a few objects of quotas that are exceeded, gives `call_up` the claims for which
  // there is now room, and reports to the other servers. Returns when to call again.
  Instant Poll(Instant now, Outbox& outbox, Reviewer review, Usher call_up);
  void Hear(Instant now, const wire::QuotaReport& report);

  // Those that lie wholly within the pattern. A wider one would tell a tenant what others hold.
  void List(std::string_view pattern, google::protobuf::RepeatedPtrField<wire::QuotaUsage>& out) const;
  uint64_t version() const { return version_; }

 private:
  Quota* Find(uint64_t id);
  uint64_t ShareOf(uint64_t bytes) const;
  // What is left of the limit and its margin if this server has taken so much. Negative if they are exceeded.
  int64_t RoomOf(const Quota& quota, uint64_t taken_here) const;
  bool HasRoom(Instant now, Quota& quota) const;
  uint64_t ExcessOf(const Quota& quota) const;
  void Changed(Quota& quota);
  void Enqueue(Quota& quota);
  void Enforce(Instant now, uint64_t most_work, Reviewer review);
  void CallUp(Instant now, Usher call_up);
  void Report(Instant now, Outbox& outbox);

  const WishedSpace& wished_;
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
  Charges charges_{[this](Quota& quota) { Changed(quota); }};
  PeerUsage peers_;

  // These hold ids, since a quota may be removed at any time.
  std::deque<uint64_t> due_;
  absl::btree_set<uint64_t> blocked_;  // Exceeded, with nothing to evict just now.
  std::vector<uint64_t> unreported_;
  absl::btree_set<uint64_t> crowded_;   // Their lines were left waiting, until the next report at the latest.
  absl::btree_set<uint64_t> may_move_;  // Their lines are to be looked at in this turn.

  uint64_t paid_work_ = 0;  // By the objects and tickets that were added in this turn.
  TimeBudget budget_;
  uint64_t sequence_ = 0;
  Instant next_report_{};
  Instant next_complete_report_{};
};

}  // namespace kvtarn::meta
