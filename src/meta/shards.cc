#include "meta/shards.h"

#include <absl/strings/str_cat.h>

#include "base/probe.h"
#include "meta/index/apply_queue.h"
#include "meta/lanes.h"
#include "meta/leader/nodes/examiners.h"
#include "meta/node_register.h"
#include "wire/joint_lookups.h"

namespace kvtarn::meta {
namespace {

void Count(const wire::Message& message, Counters& counters) {
  ++counters.received_frames;
  counters.received_heartbeats += message.has_heartbeat();
  for (const wire::Lookup& lookup : message.lookups()) counters.received_lookups += KeysIn(lookup);
  counters.received_claims += message.claims_size();
  counters.received_publishes += message.publishes_size();
  counters.received_reports += message.replica_reports_size() + message.verdict_requests_size();
  counters.received_evictions += message.evictions_size();
  counters.received_copy_items += message.copy_requests_size() + message.copy_progress_size();
}

}  // namespace

Shards::Shards(uint32_t shard_count, uint32_t default_replicas, const Timing& timing, Random& random,
               ShardLog& log, Outbox& outbox, uint32_t lanes, Workers workers)
    : outbox_(outbox),
      server_(new ServerState{shard_count, default_replicas, timing, random, log}),
      counters_(std::make_unique<Counters>()),
      indexes_(shard_count),
      unapplied_(lanes),
      lanes_(std::make_unique<Lanes>(*server_, lanes, std::move(workers), outbox)) {
  for (auto& index : indexes_) index = std::make_unique<Index>(server_->pages);
  for (auto& queue : unapplied_) queue = std::make_unique<ApplyQueue>();
}

Shards::~Shards() {
  for (const auto& queue : unapplied_) queue->Flush();
}

void Shards::UseArchive(Archive& archive, PoolId pool) {
  server_->archive = std::make_unique<SharedArchive>(archive);
  server_->archive_root = absl::StrCat("kvtarn/", absl::Hex(Raw(pool), absl::kZeroPad16), "/");
  node_register_ = std::make_unique<NodeRegister>(archive, server_->archive_root + "nodes/", server_->fleet);
}

void Shards::SetBarsPerPack(uint32_t count) { server_->bars_per_pack = count; }

void Shards::SetMostBars(uint64_t count) { server_->most_bars = count; }

void Shards::ApplyBackupsWith(const Executor& executor) {
  for (const auto& queue : unapplied_) queue->set_executor(executor);
}

void Shards::DisableFanOut() { server_->fan_out = false; }

void Shards::SetLeastPieceBytes(uint32_t bytes) { server_->placement.set_least_piece_bytes(bytes); }

void Shards::SetShape(const Shape& shape) { server_->placement.set_shape(shape); }

void Shards::Receive(Instant now, const Address& from, const wire::Message& message) {
  server_->now = now;
  Count(message, *counters_);
  const std::optional<NodeId> beating = message.has_heartbeat() ? Hear(from, message) : std::nullopt;
  const std::optional<NodeId> node =
      message.node().empty() ? std::nullopt : server_->fleet.Find(message.node());
  if (node && message.has_trial_request())
    OrderTrial(server_->fleet, *node, message.trial_request(), outbox_);
  for (const wire::TrialResult& result : message.trial_results()) {
    if (node) server_->reachability.Hear(*node, result);
  }
  HearOfNodes(from, message);
  lanes_->Deal(from, message, node, beating);
  if (message.has_namespaces_request()) {
    wire::NamespacesAnswer& answer = *outbox_.To(from).mutable_namespaces_answer();
    answer.Clear();
    answer.set_led_shards(server_->shards_led);
    server_->namespaces.List(now, message.namespaces_request(), answer);
  }
}

Duration Shards::Backlog() const { return lanes_->Backlog(); }

std::optional<NodeId> Shards::Hear(const Address& from, const wire::Message& message) {
  if (message.detoured()) server_->fleet.NoteDetour(from);
  const std::optional<Fleet::Heard> heard = server_->fleet.Hear(from, message.heartbeat());
  if (!heard) return std::nullopt;
  server_->fleet[heard->node].host = message.sender_host();
  server_->placement.Hear(heard->node);
  if (heard->arrived) {
    for (Lane& lane : *lanes_) lane.NoteArrival(heard->node);
  }
  return heard->node;
}

void Shards::HearOfNodes(const Address& from, const wire::Message& message) {
  for (const auto& node : message.slow_nodes()) server_->stragglers.Hear(node, from, message.sender_host());
  counters_->slow_transfers += message.slow_nodes_size();
  if (message.has_unreachable_nodes()) server_->reachability.Hear(server_->now, from, message, outbox_);
}

void Shards::Disconnected(Instant, const Address& peer) {
  server_->fleet.Disconnected(peer);
  server_->reachability.Disconnected(peer);
  for (Lane& lane : *lanes_) lane.state().misdirected.erase(peer);
  server_->namespaces.Disconnected(peer);
}

bool Shards::HasDatedAnObject() const { return server_->last_date != 0; }

void Shards::FollowCalendar(const Today& today) { server_->today = today; }

void Shards::FollowAges(const StoredCalendar& calendar, bool awaits_vote, bool may_lack_raises) {
  server_->calendar = calendar;
  if (!awaits_vote) server_->calendar.unvoted_before = {};
  server_->may_lack_raises = may_lack_raises;
}

void Shards::FollowQuotas(const PoolRecord& record, Incarnation self) {
  server_->unwitnessed_before = record.unwitnessed_before;
  if (std::exchange(record_version_, record.version) != record.version)
    server_->namespaces.FollowQuotas(record, self);
}

void Shards::HearQuotaReport(Instant now, const wire::QuotaReport& report) {
  server_->quotas.Hear(now, report);
}

void Shards::Overwhelmed() { server_->overwhelmed_until = server_->now + server_->timing.node_heartbeat; }

void Shards::HasUnread(Duration period) { server_->unread = period; }

void Shards::SetCongested(bool congested) { server_->congested = congested; }

void Shards::SetHasEtcd(bool has_etcd) { server_->has_etcd = has_etcd; }

absl::btree_set<Address> Shards::TakeMisdirected() {
  absl::btree_set<Address> clients;
  for (Lane& lane : *lanes_) {
    if (!lane.state().misdirected.empty()) clients.merge(std::exchange(lane.state().misdirected, {}));
  }
  return clients;
}

Instant Shards::Poll(Instant now) {
  server_->now = now;
  if (now >= server_->fleet.next_tick()) Tick(now);
  for (const ShardId shard : std::exchange(server_->archive_answered, {})) lanes_->Of(shard).Wake(shard);
  FollowTenants();

  // The lanes do their chores in the same turns, so that the others stay short.
  const auto chores_due = [&] {
    return std::ranges::min_element(*lanes_, {}, &Lane::chores_due)->chores_due();
  };
  const Instant rested_at = chore_budget_.NextStep(now);
  const bool chores = std::max(chores_due(), rested_at) <= now;
  if (chores) {
    chore_budget_.Step(now);
    for (Lane& lane : *lanes_) lane.AllowChore();
  }
  lanes_->Work();
  FollowTenants();

  Instant next =
      std::min({EnforceQuotas(now), server_->fleet.next_tick(), std::max(chores_due(), rested_at)});
  for (Lane& lane : *lanes_) {
    lane.state().namespaces.HandInActivity();
    next = std::min(next, lane.poll_due());
  }
  return chores ? now : std::max(next, now);
}

void Shards::Tick(Instant now) {
  // Heartbeats may be held up on their way here, just as they are in the inbox.
  const bool excused = server_->congested && !KVTARN_MUTANT("congestion_makes_nodes_absent");
  const Duration on_the_way = excused ? server_->timing.node_absent : 0s;
  for (const NodeId node : server_->fleet.Tick(now, server_->unread + on_the_way)) {
    server_->placement.Forget(node);
    for (Lane& lane : *lanes_) lane.NoteLoss(node);
  }
  if (node_register_) node_register_->Tick(now, !server_->fleet.awaits_notebooks() && !AwaitsWitnesses());
  server_->stragglers.Tick(now);
  for (Lane& lane : *lanes_) lane.WakeAll();
}

// A Clear or a new quota gives every leader something to sweep. So may a name that one of them has found.
void Shards::FollowTenants() {
  const std::pair versions(server_->namespaces.clears_version(), server_->quotas.unfiled_version());
  if (std::exchange(tenants_versions_, versions) == versions) return;
  for (Lane& lane : *lanes_) lane.WakeAll();
}

// A tenant's coldest object, and its next claim, may be in any lane.
Instant Shards::EnforceQuotas(Instant now) {
  const auto review = [&](Quota& quota, const EvictionOrder::Entry& first) {
    return ReviewForQuota(*lanes_->Of(first.shard).Wake(first.shard), quota, first);
  };
  const auto call_up = [&](const Quota::Waiter& waiter) {
    if (Leader* leader = lanes_->Of(waiter.shard).Wake(waiter.shard))
      leader->claims.CallUp(waiter.key, waiter.attempt);
  };
  return server_->quotas.Poll(now, outbox_, review, call_up);
}

Namespaces& Shards::namespaces() { return server_->namespaces; }

std::vector<std::string> Shards::TakeEarlierDrains() {
  return node_register_ ? node_register_->TakeEarlierDrains() : std::vector<std::string>();
}

const NodeRegister::Entries* Shards::ListedNodes() const {
  static const NodeRegister::Entries kNone;
  return node_register_ ? node_register_->listed() : &kNone;
}

void Shards::NoteWitnessed() { server_->unwitnessed_before = {}; }

bool Shards::AwaitsWitnesses() const { return server_->unwitnessed_before != Epoch{}; }

bool Shards::Rebuilds(ShardId shard) const {
  const Leader* leader = Raw(shard) < indexes_.size() ? lanes_->Of(shard).Find(shard) : nullptr;
  return leader != nullptr && leader->leadership.rebuilding();
}

Fleet& Shards::fleet() { return server_->fleet; }

void Shards::NoteLeave(const wire::Leave& leave, Instant until) {
  Fleet& fleet = server_->fleet;
  for (const auto& [name, incarnation] : leave.servers()) {
    const std::optional<NodeId> id = fleet.Find(name);
    if (!id) continue;
    fleet[*id].leave_until = until + server_->timing.node_absent;
    fleet[*id].incarnation_on_leave = Incarnation{incarnation};
  }
}

void Shards::TellOfAwaitedNodes(Instant now, const PoolRecord& record, Incarnation self) {
  if (now < next_news_of_nodes_) return;
  next_news_of_nodes_ = now + server_->timing.node_heartbeat;
  wire::Message news;
  server_->fleet.ListAwaited(news);
  if (news.awaited_nodes().empty()) return;
  for (const ServerRecord& server : record.servers) {
    if (server.id != self) outbox_.To(server.address).MergeFrom(news);
  }
}

void Shards::HearOfAwaitedNode(const wire::AwaitedNode& report) { server_->fleet.HearOf(report); }

void Shards::FillStatus(Instant now, wire::MetaStatus& status) const {
  server_->now = now;
  for (const auto& queue : unapplied_) queue->Flush();
  server_->fleet.Report(status);
  server_->reachability.Report(now, status);
  counters_->Report(status);
  server_->namespaces.ReportTenants(status);
  server_->quotas.List("*", *status.mutable_quotas());
  server_->namespaces.ListMaxAges("*", *status.mutable_max_ages());
  status.set_default_replicas(server_->default_replicas);
  status.set_default_parities(server_->placement.shape().parities);
  status.set_most_data_pieces(server_->placement.shape().most_data_pieces);
  auto& gauges = *status.mutable_counters();
  gauges["kept_bytes"] = server_->wished_space.total();
  for (Lane& lane : *lanes_) {
    lane.state().counters.Report(status);
    for (const auto& [replicas, when] : lane.state().unplaced) {
      if (now - when < 1min) status.set_refused_replicas(std::max(status.refused_replicas(), replicas));
    }
    gauges["drain_lacks_node"] |= now < lane.state().drain_lacked_node_at + 5 * server_->timing.claim_term;
    gauges["waits_for_room"] |= now < lane.state().repairs_lacked_room_at + 5 * server_->timing.claim_term;
  }
  const auto leader_of = [&](uint32_t shard) {
    return shard < indexes_.size() ? lanes_->Of(ShardId{shard}).Find(ShardId{shard}) : nullptr;
  };
  for (wire::MetaStatus::Shard& shard : *status.mutable_leads()) {
    if (const Leader* leader = leader_of(shard.id())) Describe(*leader, shard);
  }

  // Gauges: of all the copies here, then of the shards that this server leads.
  for (uint32_t shard = 0; shard < server_->shard_count; ++shard) {
    const Leader* leader = leader_of(shard);
    gauges["records_held"] += indexes_[shard]->records().spaces().objects();
    gauges["bars"] += leader ? indexes_[shard]->bars().size() : 0;
    gauges["live_leases"] += leader ? indexes_[shard]->LiveLeases(now) : 0;
    gauges["live_claims"] += leader ? leader->claims.size() : 0;
    gauges["live_copies"] += leader ? leader->copies.size() : 0;
  }
}

bool Shards::Apply(Instant learned_at, ShardId shard, std::string_view entries) {
  return UnappliedOf(shard).Add(learned_at, *indexes_[Raw(shard)], entries);
}

void Shards::Discard(ShardId shard) {
  UnappliedOf(shard).Flush();
  StopLeading(server_->now, shard);
  indexes_[Raw(shard)] = std::make_unique<Index>(server_->pages);
}

bool Shards::Snapshot(Instant now, ShardId shard, uint64_t& cursor, std::string& entries, uint32_t items) {
  if (lanes_->Of(shard).Find(shard) == nullptr) UnappliedOf(shard).Flush();
  return indexes_[Raw(shard)]->Snapshot(now, cursor, entries, items);
}

void Shards::StartLeading(Instant now, ShardId shard, Epoch epoch, Succession succession) {
  server_->now = now;
  UnappliedOf(shard).Flush();
  lanes_->Assign(shard).StartLeading(shard, *indexes_[Raw(shard)], epoch, succession);
}

bool Shards::WindDown(ShardId shard) {
  Leader& leader = *lanes_->Of(shard).Find(shard);
  leader.claims.Close();
  return leader.claims.size() == 0 && !leader.confirmations.HasWriters();
}

void Shards::StopLeading(Instant, ShardId shard) { lanes_->Of(shard).StopLeading(shard); }

void Shards::RoundDone(Instant, ShardId shard, Round round) { lanes_->Of(shard).RoundDone(shard, round); }

}  // namespace kvtarn::meta
