#include "meta/meta_server.h"

#include "base/log.h"
#include "base/release.h"
#include "meta/control/recovery.h"
#include "meta/tenants/namespaces.h"

namespace kvtarn::meta {
namespace {

// For so long after a caller last used its detour, the status counts it.
constexpr Duration kDetourShown = 2s;
// In the first of these a server reads etcd several times, and in the second it hears each node.
constexpr Duration kAheadBelieved = 5s;
constexpr Duration kAheadForgotten = 1s;

bool HasMap(uint64_t pool, uint64_t version, const PoolRecord& record) {
  return PoolId{pool} == record.id && version >= record.version;
}

}  // namespace

MetaServer::MetaServer(const MetaConfig& config, Random& random, Etcd& etcd, Archive& archive,
                       Executor backups)
    : replicator_(
          config, random, etcd, outbox(),
          [this, &random, &archive, config, backups](const PoolRecord& record, ShardLog& log) -> Replicated& {
            shards_.emplace(record.shards.size(), record.default_replicas, config.timing, random, log,
                            outbox());
            shards_->UseArchive(archive, record.id);
            if (config.bars_kept) shards_->SetBarsKept(*config.bars_kept);
            shards_->SetRecoveryFloor(config.recovery_floor);
            shards_->ApplyBackupsWith(backups);
            if (config.no_fan_out) shards_->DisableFanOut();
            if (config.least_piece_bytes) shards_->SetLeastPieceBytes(*config.least_piece_bytes);
            for (const auto& [peer, name_space] : std::exchange(early_clients_, {}))
              Greeted(peer, name_space.first, name_space.second);
            return *shards_;
          }) {}

void MetaServer::Receive(Instant now, const Address& from, const wire::Message& message) {
  if (outcome()) return;
  if (message.has_quota_report() && shards_) shards_->HearQuotaReport(now, message.quota_report());
  for (const wire::AwaitedNode& report : message.awaited_nodes()) {
    if (shards_) shards_->HearOfAwaitedNode(report);
  }
  if (message.has_replication()) return replicator_.Receive(now, message.replication());
  if (message.has_status_request()) AnswerStatus(now, from, message.status_request());
  if (!shards_) return;
  if (message.pool() != 0 && PoolId{message.pool()} != record().id) {
    *outbox().To(from).mutable_map() = map();
    return;
  }

  if (message.ping()) replicator_.ListPeersInTouch(*outbox().To(from).mutable_pong());
  if (message.detoured()) detoured_at_[from] = now;
  const PoolId nodes_pool{message.heartbeat().pool()};
  if (nodes_pool == record().id) {
    const wire::Heartbeat& heartbeat = message.heartbeat();
    replicator_.clears().NoteVersion(std::max(heartbeat.map_version(), heartbeat.newest_generation()));
    if (heartbeat.map_version() > record().version) NoteNodeAhead(now);
    node_has_skipped_version_ |= record().Skipped(heartbeat.map_version());
  }
  if (nodes_pool == PoolId{} || nodes_pool == record().id) shards_->Receive(now, from, message);
  if (message.has_map_request()) {
    have_map_from_here_.insert(from);
    // Every client that waits for an answer asks, so this is cheap just when the server is behind.
    wire::ShardMap& answer = *outbox().To(from).mutable_map();
    // A version that is far ahead may be from a fast clock, in a history that etcd has lost. It then says
    // nothing of which leaders the client knows. The client goes by their epochs, so an older map does it no
    // harm.
    const wire::MapRequest& request = message.map_request();
    if (!HasMap(request.pool(), request.version(), record()) ||
        request.version() > record().version + kTicksPerSecond)
      answer = map();
  }
  // A node that has a skipped version keeps it, as evidence for the other servers.
  const uint64_t nodes_version = message.heartbeat().map_version();
  const bool is_witness = nodes_pool == record().id && record().Skipped(nodes_version);
  if (message.has_heartbeat() && !HasMap(Raw(nodes_pool), nodes_version, record()) && !is_witness) {
    *outbox().To(from).mutable_map() = map();
  }
  for (const wire::ClearNamespace& clear : message.clears()) replicator_.Clear(from, clear);
  if (message.has_set_quota()) replicator_.SetQuota(from, message.set_quota());
  if (message.has_retire()) Retire(now, from, message.retire());
}

void MetaServer::AnswerStatus(Instant now, const Address& from, const wire::StatusRequest& request) {
  if (request.has_leave()) leaves_.Receive(now, request.leave());
  if (request.has_leave() && shards_) shards_->NoteLeave(request.leave(), now + Leaves::kTerm);
  if (request.probe()) replicator_.ProbeEtcd();
  *outbox().To(from).mutable_meta_status() = Status(now);
}

// That is usual for a moment after each swap. It lasts only if etcd has lost the version that the node has
// seen.
void MetaServer::NoteNodeAhead(Instant now) {
  if (now >= node_ahead_at_ + kAheadForgotten || ahead_of_version_ != record().version ||
      !replicator_.etcd_reachable())
    node_ahead_since_ = now;
  node_ahead_at_ = now;
  ahead_of_version_ = record().version;
}

// A server that has itself seen more than etcd holds stops (R12). One that was started afterwards has only
// the nodes' word for it. It stays, so that it can say so, and since its supervisor would only start it
// again.
bool MetaServer::EtcdIsBehindNodes(Instant now) const {
  const bool maps_ahead =
      now < node_ahead_at_ + kAheadForgotten && node_ahead_at_ >= node_ahead_since_ + kAheadBelieved;
  return maps_ahead || node_has_skipped_version_ || (shards_ && shards_->SeesLostHistory(now));
}

void MetaServer::Retire(Instant now, const Address& from, const wire::Retire& request) {
  if (request.dead_node().empty()) {
    const std::string refusal = replicator_.Retire(from, request);
    if (!refusal.empty()) outbox().To(from).mutable_meta_status()->set_refusal(refusal);
  } else if (shards_->RetireNode(request.dead_node())) {
    *outbox().To(from).mutable_meta_status() = Status(now);
  } else {
    outbox().To(from).mutable_meta_status()->set_refusal(request.dead_node() +
                                                         " is not dead: its heartbeats still arrive");
  }
}

void MetaServer::Greeted(const Address& peer, NamespaceId id, const std::string& name) {
  if (shards_) return shards_->namespaces().Connected(peer, id, name);
  early_clients_[peer] = {id, name};
}

void MetaServer::Disconnected(Instant now, const Address& peer) {
  if (outcome()) return;
  replicator_.Disconnected(now, peer);
  detoured_at_.erase(peer);
  have_map_from_here_.erase(peer);
  early_clients_.erase(peer);
  if (shards_) shards_->Disconnected(now, peer);
}

void MetaServer::Overwhelmed(size_t frames) {
  if (shards_) shards_->Overwhelmed();
  if (frames == 0) return;
  frames_shed_ += frames;
  KVTARN_LOG(kWarn, "dropping requests that come faster than they can be served; add a metadata server");
}

void MetaServer::HasUnread(Duration period) {
  if (shards_) shards_->HasUnread(period);
}

Instant MetaServer::Poll(Instant now) {
  if (outcome()) return kNever;
  if (shards_) replicator_.set_nodes_heard(shards_->nodes_heard());
  replicator_.Advance(now);
  for (const Address& asker : replicator_.TakeRetireAskers())
    *outbox().To(asker).mutable_meta_status() = Status(now);
  if (shards_) Redirect();
  if (shards_) shards_->FollowQuotas(record(), replicator_.self());
  if (shards_) shards_->FollowUpgrade(record(), replicator_.UpgradedLately());
  if (shards_) shards_->TellOfAwaitedNodes(now, record(), replicator_.self());
  if (const bool behind = EtcdIsBehindNodes(now); std::exchange(said_behind_, behind) != behind && behind) {
    KVTARN_LOG(kError,
               "etcd is behind what the nodes have seen; stop every metadata server and recover the pool",
               {"version", record().version});
  }
  const Instant index_wakes = shards_ ? shards_->Poll(now) : kNever;
  if (shards_) replicator_.clears().NoteVersion(Raw(shards_->newest_generation_held_up()));
  replicator_.clears().set_nodes_have_reported(shards_ && shards_->NodesHaveReported(now) &&
                                               !node_has_skipped_version_);
  return std::min(index_wakes, replicator_.Flush(now));
}

// A client that asked for the map in mid-handover would get the old one, and wait before it asked again. So
// it is sent the new one as soon as there is one.
void MetaServer::Redirect() {
  const bool news = std::exchange(redirected_in_, record().version) != record().version;
  // An idle client may be in touch with no server but this one. So it is told of each new address, while the
  // old ones still work.
  bool has_newcomer = false;
  if (news) {
    absl::btree_set<Address> addresses;
    for (const ServerRecord& server : record().servers) addresses.insert(server.address);
    has_newcomer = !std::ranges::includes(addresses_told_, addresses);
    addresses_told_ = std::move(addresses);
  }
  if (has_newcomer) {
    for (const Address& client : have_map_from_here_) *outbox().To(client).mutable_map() = map();
  }
  if (!news && replicator_.BetweenLeaders()) return;
  for (const Address& client : shards_->TakeMisdirected()) *outbox().To(client).mutable_map() = map();
}

wire::MetaStatus MetaServer::Status(Instant now) const {
  wire::MetaStatus status;
  status.set_release(KVTARN_VERSION);
  replicator_.FillStatus(status);
  leaves_.Report(now, status);
  if (shards_) shards_->FillStatus(now, status);
  (*status.mutable_counters())["requests_shed"] += frames_shed_;  // Unread, so each counts as one.
  (*status.mutable_counters())["detoured_callers"] = std::ranges::count_if(
      detoured_at_, [&](const auto& entry) { return now - entry.second < kDetourShown; });
  (*status.mutable_counters())["etcd_behind"] = EtcdIsBehindNodes(now);
  return status;
}

const wire::ShardMap& MetaServer::map() {
  if (map_.version() != record().version) map_ = MapOf(record());
  return map_;
}

}  // namespace kvtarn::meta
