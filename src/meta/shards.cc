#include "meta/shards.h"

#include "base/probe.h"
#include "meta/leader/leader.h"
#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

using Priority = Tenure::Priority;

// What one step of sending withdrawals may do. Passing over a node costs one, and each key sent costs three.
constexpr size_t kWithdrawalWorkPerStep = 1024;

void Count(const wire::Message& message, Counters& counters) {
  ++counters.received_frames;
  counters.received_heartbeats += message.has_heartbeat();
  counters.received_lookups += message.lookups_size();
  counters.received_claims += message.claims_size();
  counters.received_publishes += message.publishes_size();
  counters.received_reports += message.replica_reports_size() + message.verdict_requests_size();
  counters.received_evictions += message.evictions_size();
  counters.received_copy_items += message.copy_requests_size() + message.copy_progress_size();
  counters.received_withdrawals += message.withdrawn_size();
}

}  // namespace

Shards::Shards(uint32_t shard_count, uint32_t default_replicas, const Timing& timing, Random& random,
               ShardLog& log, Outbox& outbox)
    : commons_(new Commons{shard_count, default_replicas, timing, random, log, outbox}),
      indexes_(shard_count),
      leaders_(shard_count),
      polls_due_(shard_count, kNever),
      chores_due_(shard_count, kNever) {
  for (auto& index : indexes_) index = std::make_unique<Index>(commons_->pages);
}

Shards::~Shards() { commons_->unapplied.Flush(); }

void Shards::ApplyBackupsWith(Executor executor) { commons_->unapplied.set_executor(std::move(executor)); }

void Shards::DisableFanOut() { commons_->fan_out = false; }

void Shards::SetLeastPieceBytes(uint32_t bytes) { commons_->placement.set_least_piece_bytes(bytes); }

void Shards::Receive(Instant now, const Address& from, const wire::Message& message) {
  commons_->now = now;
  Count(message, commons_->counters);
  Prefetch(message);
  if (message.has_heartbeat()) Hear(from, message.heartbeat());
  if (!message.node().empty()) ReceiveFromNode(message);
  ReceiveFromClient(from, message);
  if (message.has_namespaces_request()) {
    wire::NamespacesAnswer& answer = *commons_->outbox.To(from).mutable_namespaces_answer();
    answer.Clear();
    answer.set_led_shards(
        std::ranges::count_if(leaders_, [](const auto& leader) { return leader != nullptr; }));
    commons_->namespaces.List(now, message.namespaces_request(), answer);
  }
}

void Shards::Prefetch(const wire::Message& message) const {
  Prefetcher prefetcher;
  const auto add = [&](const auto& items) {
    for (const auto& item : items) {
      const Key key = FromWire(item.key());
      const uint32_t shard = Raw(ShardOf(key, commons_->shard_count));
      if (leaders_[shard]) prefetcher.Add(indexes_[shard]->records(), key);
    }
  };
  add(message.lookups());
  add(message.claims());
  add(message.evictions());
  add(message.copy_requests());
  add(message.copy_progress());
  for (const wire::ReplicaReport& report : message.replica_reports()) {
    if (report.state() == wire::ReplicaReport::MISSING)
      PrefetchGhost(report.scope().shard(), report.replica());
  }
  prefetcher.Finish();
}

void Shards::PrefetchGhost(uint32_t shard, uint64_t replica) const {
  if (shard < leaders_.size() && leaders_[shard]) indexes_[shard]->ghosts().prefetch(ReplicaId{replica});
}

void Shards::ReceiveFromClient(const Address& from, const wire::Message& message) {
  // The key's leader, if it is here and has room for the request. If not, a request with a tag is deferred.
  const auto admit = [&](const wire::Key& key, Priority priority, std::optional<uint64_t> tag) -> Leader* {
    Leader* leader = Wake(ShardOf(FromWire(key), commons_->shard_count));
    if (leader != nullptr && leader->tenure.Admits(priority)) return leader;
    if (leader != nullptr) KVTARN_REACHED("request_shed");
    ++(leader != nullptr ? commons_->counters.requests_shed : commons_->counters.requests_misdirected);
    const auto reason = leader != nullptr ? leader->tenure.TurnAway() : wire::Deferral::NOT_LEADER;
    if (tag) Defer(commons_->outbox, from, *tag, reason);
    if (tag && leader == nullptr) commons_->misdirected.insert(from);
    return nullptr;
  };

  for (const auto& item : message.lookups()) {
    if (Leader* leader = admit(item.key(), Priority::kLookup, item.tag())) Lookup(*leader, from, item);
  }
  for (const auto& item : message.publishes()) {
    Leader* leader = admit(item.object().key(), Priority::kWorkUnderWay, item.tag());
    if (leader != nullptr) Publish(*leader, from, item);
  }
  // A writer that starts again sends its Abandon and its new Claim together.
  for (const auto& item : message.abandons()) {
    if (Leader* leader = admit(item.key(), Priority::kWorkUnderWay, {})) leader->claims.Abandon(item);
  }
  for (const auto& item : message.claims()) {
    const Priority priority = item.renewal() ? Priority::kWorkUnderWay : Priority::kNewPut;
    if (Leader* leader = admit(item.key(), priority, item.tag())) leader->claims.Claim(from, item);
  }
  // After the claims, since one of them may be for the chunk that is asked about.
  for (const auto& item : message.group_requests()) {
    if (Leader* leader = admit(item.key(), Priority::kNewPut, item.tag())) leader->groups.Answer(from, item);
  }
  for (const auto& item : message.removes()) {
    if (Leader* leader = admit(item.key(), Priority::kNewPut, item.tag())) Remove(*leader, from, item);
  }
  for (const auto& item : message.complaints()) {
    if (Leader* leader = admit(item.key(), Priority::kLookup, {})) Complain(*leader, item);
  }
  for (const auto& node : message.slow_nodes()) commons_->stragglers.Hear(node, from);
  commons_->counters.slow_transfers += message.slow_nodes_size();
  if (message.has_unreachable_nodes()) {
    for (std::string& node : commons_->reachability.Hear(commons_->now, from, message.unreachable_nodes()))
      commons_->outbox.To(from).add_absent_nodes(std::move(node));
  }
  if (message.has_explain()) {
    Leader* leader = admit(message.explain().key(), Priority::kLookup, 0);
    if (leader != nullptr) Explain(*leader, from, message.explain());
  }
}

void Shards::ReceiveFromNode(const wire::Message& message) {
  const std::optional<NodeId> node = commons_->fleet.Find(message.node());
  if (!node) return;

  // Calls `act` for each item that is addressed to a leader here, under the node's current attachment.
  const auto each_in_scope = [&](const auto& items, const auto& act) {
    for (const auto& item : items) {
      Leader* leader = Wake(ShardId{item.scope().shard()});
      if (leader == nullptr || !leader->tenure.Admits(Priority::kWorkUnderWay)) continue;
      const std::optional<Slot> slot = leader->attachments.CurrentOf(*node);
      if (slot && Raw(leader->attachments.IdOf(*slot)) == item.scope().attachment())
        act(*leader, *slot, item);
    }
  };
  // The same for items about one replica, which also need that attachment to be open.
  const auto each = [&](const auto& items, const auto& act) {
    each_in_scope(items, [&](Leader& leader, Slot slot, const auto& item) {
      const bool in_shard = ShardOf(FromWire(item.key()), commons_->shard_count) == leader.tenure.shard();
      if (in_shard && leader.attachments.IsOpen(slot)) act(leader, slot, item);
    });
  };
  const auto give_verdict = [](Leader& leader, Slot slot, const auto& item) {
    GiveVerdict(leader, slot, FromWire(item.key()), ReplicaId{item.replica()});
  };

  each_in_scope(message.inventories(), [](Leader& leader, Slot slot, const wire::Inventory& item) {
    leader.inventories.Receive(slot, item);
    if (!item.replicas().empty()) leader.repairs.HoldOff();
  });
  each(message.replica_reports(), Report);
  each(message.copy_progress(), [&](Leader& leader, Slot slot, const wire::CopyProgress& item) {
    if (!leader.copies.Progress(slot, item)) give_verdict(leader, slot, item);
  });
  each(message.verdict_requests(), give_verdict);
  each(message.copy_requests(),
       [](Leader& leader, Slot slot, const wire::CopyRequest& item) { leader.copies.Request(slot, item); });
  each(message.evictions(), Evict);
  if (message.has_heartbeat()) SendDueFrees(*node, message);
  each_in_scope(message.withdrawn(), [](Leader& leader, Slot slot, const wire::Withdrawal& item) {
    leader.withdrawals.Withdrawn(slot, item);
  });
}

// The holders of an object often propose it at about the same time, and one that has just done so has its
// answer.
void Shards::SendDueFrees(NodeId node, const wire::Message& message) {
  auto& due = commons_->fleet[node].frees_due;
  for (const auto& [shard, replica] : due) {
    const auto& proposals = message.evictions();
    const auto first_few =
        std::ranges::subrange(proposals.begin(), proposals.begin() + std::min(proposals.size(), 64));
    if (std::ranges::count(first_few, Raw(replica), &wire::Eviction::replica) > 0) continue;
    Leader* leader = leaders_[Raw(shard)].get();
    if (leader != nullptr && leader->tenure.Admits(Priority::kWorkUnderWay))
      leader->removals.SendDueFree(node, replica);
  }
  due.clear();
}

void Shards::Hear(const Address& from, const wire::Heartbeat& heartbeat) {
  const std::optional<Fleet::Heard> heard = commons_->fleet.Hear(from, heartbeat);
  if (!heard) return;
  commons_->placement.Hear(heard->node);
  for (const auto& [shard, replica] : commons_->fleet[heard->node].frees_due)
    PrefetchGhost(Raw(shard), Raw(replica));
  for (uint32_t shard = 0; heard->arrived && shard < commons_->shard_count; ++shard) {
    if (Leader* leader = Wake(ShardId{shard})) leader->inventories.Review(heard->node);
  }
  for (const uint32_t shard : heartbeat.unattached_shards()) {
    if (Leader* leader = Wake(ShardId{shard})) leader->inventories.Unattached(heard->node);
  }
}

void Shards::Disconnected(Instant, const Address& peer) {
  commons_->fleet.Disconnected(peer);
  commons_->reachability.Disconnected(peer);
  commons_->misdirected.erase(peer);
  commons_->namespaces.Disconnected(peer);
}

void Shards::FollowQuotas(const PoolRecord& record, Incarnation self) {
  if (std::exchange(record_version_, record.version) != record.version)
    commons_->namespaces.FollowQuotas(record, self);
}

void Shards::HearQuotaReport(Instant now, const wire::QuotaReport& report) {
  commons_->quotas.Hear(now, report);
}

void Shards::Overwhelmed() { commons_->overwhelmed_until = commons_->now + commons_->timing.node_heartbeat; }

absl::btree_set<Address> Shards::TakeMisdirected() { return std::exchange(commons_->misdirected, {}); }

Leader* Shards::Wake(ShardId shard) {
  if (Raw(shard) >= leaders_.size() || !leaders_[Raw(shard)]) return nullptr;
  polls_due_[Raw(shard)] = Instant::min();
  return leaders_[Raw(shard)].get();
}

Instant Shards::Poll(Instant now) {
  commons_->now = now;
  const bool tick = now >= commons_->fleet.next_tick();
  const std::vector<NodeId> gone = commons_->fleet.Tick(now);
  for (const NodeId node : gone) commons_->placement.Forget(node);
  if (tick) commons_->stragglers.Tick(now);
  const uint64_t generations = commons_->namespaces.clears_version();
  const uint64_t unfiled = commons_->quotas.unfiled_version();
  bool wake_all = std::exchange(generations_version_, generations) != generations || tick;
  wake_all |= std::exchange(unfiled_version_, unfiled) != unfiled;

  const auto review = [&](Quota& quota, const EvictionOrder::Entry& first) {
    return ReviewForQuota(*Wake(first.shard), quota, first);
  };
  Instant next = std::min(commons_->fleet.next_tick(), commons_->quotas.Poll(now, commons_->outbox, review));
  for (uint32_t shard = 0; shard < commons_->shard_count; ++shard) {
    if (leaders_[shard] && (wake_all || polls_due_[shard] <= now)) {
      Leader& leader = *leaders_[shard];
      for (const NodeId node : gone) leader.attachments.Drop(node);
      polls_due_[shard] = leader.Poll();
      chores_due_[shard] = leader.ChoresDue();
    }
    next = std::min(next, polls_due_[shard]);
  }
  return std::min(next, DoChores(now));
}

// The leaders that have chores take turns, a step each.
Instant Shards::DoChores(Instant now) {
  const Instant due = std::max(std::ranges::min(chores_due_), chore_budget_.NextStep(now));
  if (due > now) return due;
  chore_budget_.Step(now);
  do {
    last_chores_ = (last_chores_ + 1) % commons_->shard_count;
  } while (chores_due_[last_chores_] > now);

  Leader& leader = *Wake(ShardId{last_chores_});
  if (!leader.tenure.Admits(Priority::kBackground)) return now;
  // Each kind of chore gets every other step, if the leader has both.
  leader.sends_withdrawals_next ^= true;
  const bool sends =
      leader.withdrawals.due() <= now && (leader.sends_withdrawals_next || leader.WalkDue() > now);
  sends ? SendWithdrawals() : leader.Walk();
  return now;
}

// A frame costs more than the items in it, so all the leaders here go round the nodes together.
void Shards::SendWithdrawals() {
  const Instant now = commons_->now;
  std::vector<Leader*> askers;
  for (const auto& leader : leaders_) {
    if (leader && leader->withdrawals.due() <= now && leader->tenure.Admits(Priority::kBackground))
      askers.push_back(Wake(leader->tenure.shard()));
  }
  for (size_t work = 0; work < kWithdrawalWorkPerStep && !askers.empty();) {
    last_asked_ = (last_asked_ + 1) % std::max(commons_->fleet.size(), 1U);
    for (Leader* leader : askers) work += 1 + 3 * leader->withdrawals.Ask(NodeId{last_asked_});
    std::erase_if(askers, [&](const Leader* leader) { return leader->withdrawals.due() > now; });
  }
}

uint32_t Shards::nodes_heard() const { return commons_->fleet.heard(); }

Namespaces& Shards::namespaces() { return commons_->namespaces; }

bool Shards::RetireNode(const std::string& name) {
  const std::optional<NodeId> id = commons_->fleet.Find(name);
  if (!id) return true;
  Node& node = commons_->fleet[*id];
  return node.retired = !node.reachable();
}

void Shards::FillStatus(Instant now, wire::MetaStatus& status) const {
  commons_->now = now;
  commons_->unapplied.Flush();
  commons_->fleet.Report(status);
  commons_->reachability.Report(now, status);
  commons_->counters.Report(status);
  commons_->namespaces.ReportTenants(status);
  commons_->quotas.List("*", *status.mutable_quotas());
  status.set_default_replicas(commons_->default_replicas);
  for (const auto& [replicas, when] : commons_->unplaced) {
    if (now - when < 1min) status.set_refused_replicas(replicas);
  }
  for (wire::MetaStatus::Shard& shard : *status.mutable_leads()) {
    if (shard.id() < leaders_.size() && leaders_[shard.id()]) Describe(*leaders_[shard.id()], shard);
  }

  // Gauges: of all the copies here, then of the shards that this server leads.
  auto& gauges = *status.mutable_counters();
  for (uint32_t shard = 0; shard < commons_->shard_count; ++shard) {
    const Leader* leader = leaders_[shard].get();
    gauges["records_held"] += indexes_[shard]->records().size();
    gauges["live_leases"] += leader ? indexes_[shard]->LiveLeases(now) : 0;
    gauges["live_claims"] += leader ? leader->claims.size() : 0;
    gauges["live_copies"] += leader ? leader->copies.size() : 0;
  }
}

bool Shards::Apply(Instant learned_at, ShardId shard, std::string_view entries) {
  return commons_->unapplied.Add(learned_at, *indexes_[Raw(shard)], entries);
}

void Shards::Discard(ShardId shard) {
  commons_->unapplied.Flush();
  StopLeading(commons_->now, shard);
  indexes_[Raw(shard)] = std::make_unique<Index>(commons_->pages);
}

bool Shards::Snapshot(Instant now, ShardId shard, uint64_t& cursor, std::string& entries) {
  if (!leaders_[Raw(shard)]) commons_->unapplied.Flush();
  return indexes_[Raw(shard)]->Snapshot(now, cursor, entries,
                                        Index::kItemsPerPart / (commons_->overwhelmed() ? 8 : 1));
}

void Shards::StartLeading(Instant now, ShardId shard, Epoch epoch, Succession succession) {
  commons_->now = now;
  commons_->unapplied.Flush();
  leaders_[Raw(shard)] = std::make_unique<Leader>(*commons_, *indexes_[Raw(shard)], shard, epoch, succession);
  Wake(shard);
}

void Shards::StopLeading(Instant, ShardId shard) {
  if (const auto leader = std::move(leaders_[Raw(shard)])) leader->tenure.End();
  polls_due_[Raw(shard)] = chores_due_[Raw(shard)] = kNever;
}

void Shards::RoundDone(Instant now, ShardId shard, Round round) {
  if (leaders_[Raw(shard)]) leaders_[Raw(shard)]->tenure.RoundDone(now, round);
}

}  // namespace kvtarn::meta
