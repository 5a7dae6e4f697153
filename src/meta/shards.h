// Every shard that one metadata server holds a copy of, and the decisions of those that it leads.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <vector>

#include "base/parity.h"
#include "base/random.h"
#include "base/timing.h"
#include "meta/control/max_ages.h"
#include "meta/index/executor.h"
#include "meta/leader/time_budget.h"
#include "meta/replicated.h"
#include "meta/tenants/object_dates.h"
#include "wire/actor.h"
#include "wire/stint.h"

namespace kvtarn::meta {

class ApplyQueue;
class Archive;
class Fleet;
class Index;
class Lanes;
class Namespaces;
class NodeRegister;
enum class NodeId : uint32_t;
struct Counters;
struct ServerState;
struct PoolRecord;

// No method of ShardLog may call back into this object.
class Shards : public Replicated {
 public:
  // Without `workers`, the lanes work one after another.
  Shards(uint32_t shard_count, uint32_t default_replicas, const Timing& timing, Random& random, ShardLog& log,
         Outbox& outbox, uint32_t lanes = 1, Workers workers = {});
  ~Shards() override;

  // Before any shard is led. Without one, nothing outlives the shards' copies.
  void UseArchive(Archive& archive, PoolId pool);
  // The entries of the shards that this server does not lead are then applied by the executor, which is given
  // as many tasks at once as there are lanes.
  void ApplyBackupsWith(const Executor& executor);
  // For comparison: readers then go to an object's replicas, however many they are.
  void DisableFanOut();
  // For tests, whose objects are tiny.
  void SetLeastPieceBytes(uint32_t bytes);
  void SetShape(const Shape& shape);
  // For tests, whose Removes are few.
  void SetBarsPerPack(uint32_t count);
  void SetMostBars(uint64_t count);

  // Acts on the items of clients and nodes, heartbeats included, and on Explain and NamespacesRequest.
  // Ignores the rest. A client's request for a shard that this server does not lead is deferred.
  // What is for a leader waits for Poll, and Backlog is as in wire/actor.h.
  void Receive(Instant now, const Address& from, const wire::Message& message);
  Duration Backlog() const;
  void Disconnected(Instant now, const Address& peer);
  bool HasDatedAnObject() const;
  // Call these three before every Poll.
  void FollowCalendar(const Today& today);
  void FollowAges(const StoredCalendar& calendar, bool awaits_vote, bool may_lack_raises);
  void FollowQuotas(const PoolRecord& record, Incarnation self);
  void HearQuotaReport(Instant now, const wire::QuotaReport& report);
  // Between servers: see Fleet::ListAwaited. Call the first in every turn.
  void TellOfAwaitedNodes(Instant now, const PoolRecord& record, Incarnation self);
  void HearOfAwaitedNode(const wire::AwaitedNode& report);
  // The server is behind, so for a while it does without what can be done without (SharedState::overwhelmed).
  void Overwhelmed();
  // As in wire/actor.h.
  void HasUnread(Duration period);
  void SetCongested(bool congested);
  void SetHasEtcd(bool has_etcd);
  // Call it at the end of every turn, before replication sends what was appended. Returns when to call again.
  Instant Poll(Instant now);

  // The clients that have been deferred for want of a leader here, since the last call.
  absl::btree_set<Address> TakeMisdirected();
  Namespaces& namespaces();
  Fleet& fleet();
  // Whether this server leads the shard, if there is one, and is rebuilding it.
  bool Rebuilds(ShardId shard) const;
  std::vector<std::string> TakeEarlierDrains();                          // As in NodeRegister.
  const absl::btree_map<std::string, std::string>* ListedNodes() const;  // Likewise.
  // This server has checked enough nodes, so it holds no object for want of them, whatever the record says.
  void NoteWitnessed();
  bool AwaitsWitnesses() const;
  // The restart gate is about to let these servers go, at any time up to `until`.
  void NoteLeave(const wire::Leave& leave, Instant until);
  // Adds the nodes and the counters, and completes those entries of `leads` that the caller has made.
  void FillStatus(Instant now, wire::MetaStatus& status) const;

  bool Apply(Instant learned_at, ShardId shard, std::string_view entries) override;
  void Discard(ShardId shard) override;
  bool Snapshot(Instant now, ShardId shard, uint64_t& cursor, std::string& entries, uint32_t items) override;
  void StartLeading(Instant now, ShardId shard, Epoch epoch, Succession succession) override;
  bool WindDown(ShardId shard) override;
  void StopLeading(Instant now, ShardId shard) override;
  void RoundDone(Instant now, ShardId shard, Round round) override;

 private:
  std::optional<NodeId> Hear(const Address& from, const wire::Message& message);
  void HearOfNodes(const Address& from, const wire::Message& message);
  void Tick(Instant now);
  void FollowTenants();
  Instant EnforceQuotas(Instant now);
  ApplyQueue& UnappliedOf(ShardId shard) const { return *unapplied_[Raw(shard) % unapplied_.size()]; }

  Outbox& outbox_;
  std::unique_ptr<ServerState> server_;
  std::unique_ptr<Counters> counters_;           // Each lane has its own as well.
  std::unique_ptr<NodeRegister> node_register_;  // If there is an archive.
  std::vector<std::unique_ptr<Index>> indexes_;
  std::vector<std::unique_ptr<ApplyQueue>> unapplied_;
  std::unique_ptr<Lanes> lanes_;
  std::pair<uint64_t, uint64_t> tenants_versions_;
  uint64_t record_version_ = 0;  // That quotas last followed.
  Instant next_news_of_nodes_ = Instant::min();
  TimeBudget chore_budget_;
};

}  // namespace kvtarn::meta
