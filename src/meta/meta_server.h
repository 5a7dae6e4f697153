// A metadata server: replication and the index, as one actor.
#pragma once

#include "meta/congestion.h"
#include "meta/control/restitution.h"
#include "meta/leaves.h"
#include "meta/replicator.h"
#include "meta/rivals.h"
#include "meta/shards.h"

namespace kvtarn::meta {

class MetaServer : public Actor {
 public:
  // No call to `etcd` or `archive` may end after this object has been destroyed. `backups`, if given, applies
  // the entries of the shards that this server does not lead. `workers` runs the lanes.
  MetaServer(const MetaConfig& config, Random& random, Etcd& etcd, Archive& archive,
             const Executor& backups = {}, const Workers& workers = {});

  void Receive(Instant now, const Address& from, const wire::Message& message) override;
  Duration Backlog() const override { return shards_ ? shards_->Backlog() : 0s; }
  void Greeted(const Address& peer, NamespaceId id, const std::string& name) override;
  void Disconnected(Instant now, const Address& peer) override;
  void Overwhelmed(size_t frames) override;
  void HasUnread(Duration period) override;
  Instant Poll(Instant now) override;

  // Between these two it only says who it is, and leaves etcd alone. Call the first before any turn.
  void HoldBack() { held_back_ = true; }
  void Join(Instant now, std::vector<Address> held_addresses);  // See predecessors.h.
  Incarnation self() const { return replicator_.self(); }

  // Call it before every Poll. See Calendar.
  void ReadClocks(Instant now, Date wall_clock, Duration suspended) {
    calendar().ReadClocks(now, wall_clock, suspended);
  }
  // Begins to hand this server's shards to the others, as an event of a turn.
  void Stop(Instant now) { replicator_.Stop(now); }
  // Set once the server has stopped acting, and its process should exit.
  std::optional<absl::Status> outcome() const;

  // Whether it remembers writes that it would give back to a restored etcd, and cannot tell if that is due.
  bool MayOweWrites() const {
    return archive_.count() > 0 && !restitution_ && !replicator_.record_store().reachable();
  }

  // Its version is zero until etcd has answered.
  const PoolRecord& record() const { return replicator_.record(); }
  std::string Unready() const { return replicator_.Unready(); }
  wire::MetaStatus Status(Instant now) const;
  // Null until it has joined the pool.
  Namespaces* namespaces() { return shards_ ? &shards_->namespaces() : nullptr; }

 private:
  void AnswerStatus(Instant now, const Address& from, const wire::StatusRequest& request);
  void Close(Instant now, const Address& from, const wire::Message& message);
  void Retire(const Address& from, const wire::Retire& request);
  void Order(const Address& from, const wire::NodeOrder& request);
  void AnswerMapRequest(Instant now, const Address& from, const wire::MapRequest& request);
  void PassToShards(Instant now, const Address& from, const wire::Message& message);
  void FollowWrites(Instant now);
  Calendar& calendar() { return replicator_.calendar(); }
  void KeepCalendar(Instant now);
  void AddToHeartbeats(Instant now);
  void Redirect(Instant now);
  const wire::ShardMap& map(Instant now);

  Random& random_;
  Etcd& etcd_;
  RecentWrites archive_;
  std::optional<Shards> shards_;  // From enrolment on.
  // Until then: the clients that have connected, and their namespaces.
  absl::btree_map<Address, std::pair<NamespaceId, std::string>> early_clients_;
  absl::btree_map<Address, wire::MapRequest> early_map_requests_;  // A command asks only once.
  Replicator replicator_;
  Congestion congestion_;
  Leaves leaves_;
  Rivals rivals_;
  bool held_back_ = false;
  wire::ShardMap map_;
  uint64_t redirected_in_ = 0;  // A version of the record.
  uint64_t frames_shed_ = 0;
  absl::flat_hash_map<Address, Instant> detoured_at_;  // By connection.
  absl::btree_set<Address> have_map_from_here_;        // Likewise.
  absl::btree_set<Address> addresses_told_;            // To those, of the servers.
  uint64_t lapses_seen_ = 0;
  uint64_t version_seen_ = 0;
  std::optional<Restitution> restitution_;
};

}  // namespace kvtarn::meta
