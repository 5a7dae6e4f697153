#include "meta/shards.h"

#include <absl/strings/str_cat.h>

#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/nodes/examiners.h"
#include "meta/node_register.h"
#include "wire/joint_lookups.h"

namespace kvtarn::meta {
namespace {

using Priority = Leadership::Priority;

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
               ShardLog& log, Outbox& outbox)
    : shared_state_(new SharedState{shard_count, default_replicas, timing, random, log, outbox}),
      indexes_(shard_count),
      leaders_(shard_count),
      polls_due_(shard_count, kNever),
      chores_due_(shard_count, kNever) {
  for (auto& index : indexes_) index = std::make_unique<Index>(shared_state_->pages);
}

Shards::~Shards() { shared_state_->unapplied.Flush(); }

void Shards::UseArchive(Archive& archive, PoolId pool) {
  shared_state_->archive = &archive;
  shared_state_->archive_root = absl::StrCat("kvtarn/", absl::Hex(Raw(pool), absl::kZeroPad16), "/");
  node_register_ =
      std::make_unique<NodeRegister>(archive, shared_state_->archive_root + "nodes/", shared_state_->fleet);
}

void Shards::SetBarsPerPack(uint32_t count) { shared_state_->bars_per_pack = count; }

void Shards::SetMostBars(uint64_t count) { shared_state_->most_bars = count; }

void Shards::ApplyBackupsWith(Executor executor) {
  shared_state_->unapplied.set_executor(std::move(executor));
}

void Shards::DisableFanOut() { shared_state_->fan_out = false; }

void Shards::SetLeastPieceBytes(uint32_t bytes) { shared_state_->placement.set_least_piece_bytes(bytes); }

void Shards::Receive(Instant now, const Address& from, const wire::Message& message) {
  shared_state_->now = now;
  Count(message, shared_state_->counters);
  Prefetch(message);
  if (message.has_heartbeat() && message.detoured()) shared_state_->fleet.NoteDetour(from);
  if (message.has_heartbeat()) Hear(from, message);
  if (!message.node().empty()) ReceiveFromNode(message);
  ReceiveFromClient(from, message);
  if (message.has_namespaces_request()) {
    wire::NamespacesAnswer& answer = *shared_state_->outbox.To(from).mutable_namespaces_answer();
    answer.Clear();
    answer.set_led_shards(
        std::ranges::count_if(leaders_, [](const auto& leader) { return leader != nullptr; }));
    shared_state_->namespaces.List(now, message.namespaces_request(), answer);
  }
}

void Shards::Prefetch(const wire::Message& message) const {
  Prefetcher prefetcher;
  const auto add = [&](const auto& items, decltype(&Prefetcher::Add) search = &Prefetcher::Add) {
    for (const auto& item : items) {
      const Key key = FromWire(item.key());
      const uint32_t shard = Raw(ShardOf(key, shared_state_->shard_count));
      if (leaders_[shard]) (prefetcher.*search)(indexes_[shard]->records(), key);
    }
  };
  add(message.lookups(), &Prefetcher::AddHome);
  add(message.claims(), &Prefetcher::AddHome);
  add(message.evictions());
  add(message.copy_requests());
  add(message.copy_progress());
  for (const wire::ReplicaReport& report : message.replica_reports()) {
    if (report.state() == wire::ReplicaReport::MISSING)
      PrefetchTombstone(report.scope().shard(), report.replica());
  }
  prefetcher.Finish();
}

void Shards::PrefetchTombstone(uint32_t shard, uint64_t replica) const {
  if (shard < leaders_.size() && leaders_[shard]) indexes_[shard]->tombstones().prefetch(ReplicaId{replica});
}

void Shards::ReceiveFromClient(const Address& from, const wire::Message& message) {
  // The key's leader, if it is here and has room for the request. If not, a request with a tag is deferred.
  const auto admit = [&](const wire::Key& key, Priority priority, std::optional<uint64_t> tag) -> Leader* {
    Leader* leader = Wake(ShardOf(FromWire(key), shared_state_->shard_count));
    if (leader != nullptr && leader->leadership.Admits(priority)) return leader;
    if (leader != nullptr) KVTARN_REACHED("request_shed");
    ++(leader != nullptr ? shared_state_->counters.requests_shed
                         : shared_state_->counters.requests_misdirected);
    const auto reason = leader != nullptr ? leader->leadership.TurnAway() : wire::Deferral::NOT_LEADER;
    if (tag) Defer(shared_state_->outbox, from, *tag, reason);
    if (tag && leader == nullptr) shared_state_->misdirected.insert(from);
    return nullptr;
  };

  for (const auto& item : message.lookups()) {
    if (Leader* leader = admit(item.key(), Priority::kLookup, item.tag())) {
      Lookup(*leader, from, item, message.sender_host());
      continue;
    }
    // Its other keys are turned away likewise.
    ForEachLookup(item, [&](uint64_t tag, const Key&) {
      if (tag != item.tag()) admit(item.key(), Priority::kLookup, tag);
    });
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
    if (Leader* leader = admit(item.key(), priority, item.tag()))
      leader->claims.Claim(from, item, message.sender_host());
  }
  // After the claims, since one of them may be for the chunk that is asked about.
  for (const auto& item : message.group_requests()) {
    if (Leader* leader = admit(item.key(), Priority::kNewPut, item.tag())) leader->groups.Answer(from, item);
  }
  for (const auto& item : message.removes()) {
    if (Leader* leader = admit(item.key(), Priority::kNewPut, item.tag())) Remove(*leader, from, item);
  }
  for (const auto& item : message.complaints()) {
    Leader* leader = admit(item.key(), Priority::kLookup, {});
    if (leader != nullptr) Complain(*leader, item, /*from_node=*/!message.node().empty());
  }
  for (const auto& node : message.slow_nodes()) shared_state_->stragglers.Hear(node, from);
  shared_state_->counters.slow_transfers += message.slow_nodes_size();
  if (message.has_unreachable_nodes()) {
    for (std::string& node :
         shared_state_->reachability.Hear(shared_state_->now, from, message.unreachable_nodes()))
      shared_state_->outbox.To(from).add_absent_nodes(std::move(node));
  }
  if (message.has_explain()) {
    Leader* leader = admit(message.explain().key(), Priority::kLookup, 0);
    if (leader != nullptr) Explain(*leader, from, message.explain());
  }
}

void Shards::ReceiveFromNode(const wire::Message& message) {
  const std::optional<NodeId> node = shared_state_->fleet.Find(message.node());
  if (!node) return;
  if (message.has_trial_request())
    OrderTrial(shared_state_->fleet, *node, message.trial_request(), shared_state_->outbox);

  // Calls `act` for each item that is addressed to a leader here, under the node's current session.
  const auto each_in_scope = [&](const auto& items, const auto& act) {
    for (const auto& item : items) {
      Leader* leader = Wake(ShardId{item.scope().shard()});
      if (leader == nullptr || !leader->leadership.Admits(Priority::kWorkUnderWay)) continue;
      const std::optional<Slot> slot = leader->sessions.CurrentOf(*node);
      if (slot && Raw(leader->sessions.IdOf(*slot)) == item.scope().session()) act(*leader, *slot, item);
    }
  };
  // The same for items about one replica, which also need that session to be open.
  const auto each = [&](const auto& items, const auto& act) {
    each_in_scope(items, [&](Leader& leader, Slot slot, const auto& item) {
      const bool in_shard =
          ShardOf(FromWire(item.key()), shared_state_->shard_count) == leader.leadership.shard();
      if (in_shard && leader.sessions.IsOpen(slot)) act(leader, slot, item);
    });
  };
  const auto give_verdict = [](Leader& leader, Slot slot, const auto& item) {
    GiveVerdict(leader, slot, FromWire(item.key()), ReplicaId{item.replica()});
  };

  each_in_scope(message.inventories(), [](Leader& leader, Slot slot, const wire::Inventory& item) {
    leader.inventories.Receive(slot, item);
    if (!item.replicas().empty()) leader.repairs.HoldOff();
  });
  each_in_scope(message.key_answers(), [&](Leader& leader, Slot, const wire::KeyQuestion& item) {
    leader.rebuild.Hear(*node, item);
  });
  each(message.replica_reports(),
       [&](Leader& leader, Slot slot, const wire::ReplicaReport& item) { Report(leader, slot, item); });
  each(message.copy_progress(), [&](Leader& leader, Slot slot, const wire::CopyProgress& item) {
    if (!leader.copies.Progress(slot, item)) give_verdict(leader, slot, item);
  });
  each(message.verdict_requests(), give_verdict);
  each(message.copy_requests(),
       [](Leader& leader, Slot slot, const wire::CopyRequest& item) { leader.copies.Request(slot, item); });
  each(message.evictions(), Evict);
  each(message.unlisted_replicas(), ChargeUnlisted);
  if (message.has_heartbeat()) SendDueFrees(*node, message);
}

// The holders of an object often propose it at about the same time, and one that has just done so has its
// answer.
void Shards::SendDueFrees(NodeId node, const wire::Message& message) {
  auto& due = shared_state_->fleet[node].frees_due;
  for (const auto& [shard, replica] : due) {
    const auto& proposals = message.evictions();
    const auto first_few =
        std::ranges::subrange(proposals.begin(), proposals.begin() + std::min(proposals.size(), 64));
    if (std::ranges::count(first_few, Raw(replica), &wire::Eviction::replica) > 0) continue;
    Leader* leader = leaders_[Raw(shard)].get();
    if (leader != nullptr && leader->leadership.Admits(Priority::kWorkUnderWay))
      leader->removals.SendDueFree(node, replica);
  }
  due.clear();
}

void Shards::Hear(const Address& from, const wire::Message& message) {
  const wire::Heartbeat& heartbeat = message.heartbeat();
  const std::optional<Fleet::Heard> heard = shared_state_->fleet.Hear(from, heartbeat);
  if (!heard) return;
  shared_state_->fleet[heard->node].host = message.sender_host();
  shared_state_->placement.Hear(heard->node);
  for (const auto& [shard, replica] : shared_state_->fleet[heard->node].frees_due)
    PrefetchTombstone(Raw(shard), Raw(replica));
  for (uint32_t shard = 0; heard->arrived && shard < shared_state_->shard_count; ++shard) {
    if (Leader* leader = Wake(ShardId{shard})) leader->inventories.Review(heard->node);
  }
  for (const uint32_t shard : heartbeat.unattached_shards()) {
    if (Leader* leader = Wake(ShardId{shard})) leader->inventories.Unattached(heard->node);
  }
}

void Shards::Disconnected(Instant, const Address& peer) {
  shared_state_->fleet.Disconnected(peer);
  shared_state_->reachability.Disconnected(peer);
  shared_state_->misdirected.erase(peer);
  shared_state_->namespaces.Disconnected(peer);
}

void Shards::FollowQuotas(const PoolRecord& record, Incarnation self) {
  if (std::exchange(record_version_, record.version) != record.version)
    shared_state_->namespaces.FollowQuotas(record, self);
}

void Shards::HearQuotaReport(Instant now, const wire::QuotaReport& report) {
  shared_state_->quotas.Hear(now, report);
}

void Shards::Overwhelmed() {
  shared_state_->overwhelmed_until = shared_state_->now + shared_state_->timing.node_heartbeat;
}

void Shards::HasUnread(Duration period) { shared_state_->unread = period; }

absl::btree_set<Address> Shards::TakeMisdirected() { return std::exchange(shared_state_->misdirected, {}); }

Leader* Shards::Wake(ShardId shard) {
  if (Raw(shard) >= leaders_.size() || !leaders_[Raw(shard)]) return nullptr;
  polls_due_[Raw(shard)] = Instant::min();
  return leaders_[Raw(shard)].get();
}

Instant Shards::Poll(Instant now) {
  shared_state_->now = now;
  const bool tick = now >= shared_state_->fleet.next_tick();
  const std::vector<NodeId> gone = shared_state_->fleet.Tick(now, shared_state_->unread);
  for (const NodeId node : gone) shared_state_->placement.Forget(node);
  for (const ShardId shard : std::exchange(shared_state_->archive_answered, {})) Wake(shard);
  if (tick && node_register_) node_register_->Tick(now);
  if (tick) shared_state_->stragglers.Tick(now);
  const uint64_t generations = shared_state_->namespaces.clears_version();
  const uint64_t unfiled = shared_state_->quotas.unfiled_version();
  bool wake_all = std::exchange(generations_version_, generations) != generations || tick;
  wake_all |= std::exchange(unfiled_version_, unfiled) != unfiled;

  const auto review = [&](Quota& quota, const EvictionOrder::Entry& first) {
    return ReviewForQuota(*Wake(first.shard), quota, first);
  };
  const auto call_up = [&](const Quota::Waiter& waiter) {
    if (Leader* leader = Wake(waiter.shard)) leader->claims.CallUp(waiter.key, waiter.attempt);
  };
  Instant next = std::min(shared_state_->fleet.next_tick(),
                          shared_state_->quotas.Poll(now, shared_state_->outbox, review, call_up));
  for (uint32_t shard = 0; shard < shared_state_->shard_count; ++shard) {
    if (leaders_[shard] && (wake_all || polls_due_[shard] <= now)) {
      Leader& leader = *leaders_[shard];
      for (const NodeId node : gone) leader.sessions.Drop(node);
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
    last_chores_ = (last_chores_ + 1) % shared_state_->shard_count;
  } while (chores_due_[last_chores_] > now);

  Leader& leader = *Wake(ShardId{last_chores_});
  if (leader.leadership.Admits(Priority::kRepair)) leader.Walk();
  return now;
}

Namespaces& Shards::namespaces() { return shared_state_->namespaces; }

std::vector<std::string> Shards::TakeEarlierDrains() {
  return node_register_ ? node_register_->TakeEarlierDrains() : std::vector<std::string>();
}

Fleet& Shards::fleet() { return shared_state_->fleet; }

void Shards::NoteLeave(const wire::Leave& leave, Instant until) {
  Fleet& fleet = shared_state_->fleet;
  for (const auto& [name, incarnation] : leave.servers()) {
    const std::optional<NodeId> id = fleet.Find(name);
    if (!id) continue;
    fleet[*id].leave_until = until + shared_state_->timing.node_absent;
    fleet[*id].incarnation_on_leave = Incarnation{incarnation};
  }
}

void Shards::TellOfAwaitedNodes(Instant now, const PoolRecord& record, Incarnation self) {
  if (now < next_news_of_nodes_) return;
  next_news_of_nodes_ = now + shared_state_->timing.node_heartbeat;
  wire::Message news;
  shared_state_->fleet.ListAwaited(news);
  if (news.awaited_nodes().empty()) return;
  for (const ServerRecord& server : record.servers) {
    if (server.id != self) shared_state_->outbox.To(server.address).MergeFrom(news);
  }
}

void Shards::HearOfAwaitedNode(const wire::AwaitedNode& report) { shared_state_->fleet.HearOf(report); }

void Shards::FillStatus(Instant now, wire::MetaStatus& status) const {
  shared_state_->now = now;
  shared_state_->unapplied.Flush();
  shared_state_->fleet.Report(status);
  shared_state_->reachability.Report(now, status);
  shared_state_->counters.Report(status);
  shared_state_->namespaces.ReportTenants(status);
  shared_state_->quotas.List("*", *status.mutable_quotas());
  status.set_default_replicas(shared_state_->default_replicas);
  for (const auto& [replicas, when] : shared_state_->unplaced) {
    if (now - when < 1min) status.set_refused_replicas(replicas);
  }
  for (wire::MetaStatus::Shard& shard : *status.mutable_leads()) {
    if (shard.id() < leaders_.size() && leaders_[shard.id()]) Describe(*leaders_[shard.id()], shard);
  }

  // Gauges: of all the copies here, then of the shards that this server leads.
  auto& gauges = *status.mutable_counters();
  gauges["waits_for_room"] =
      now < shared_state_->repairs_lacked_room_at + 5 * shared_state_->timing.claim_term;
  for (uint32_t shard = 0; shard < shared_state_->shard_count; ++shard) {
    const Leader* leader = leaders_[shard].get();
    gauges["records_held"] += indexes_[shard]->records().spaces().objects();
    gauges["bars"] += leader ? indexes_[shard]->bars().size() : 0;
    gauges["live_leases"] += leader ? indexes_[shard]->LiveLeases(now) : 0;
    gauges["live_claims"] += leader ? leader->claims.size() : 0;
    gauges["live_copies"] += leader ? leader->copies.size() : 0;
  }
}

bool Shards::Apply(Instant learned_at, ShardId shard, std::string_view entries) {
  return shared_state_->unapplied.Add(learned_at, *indexes_[Raw(shard)], entries);
}

void Shards::Discard(ShardId shard) {
  shared_state_->unapplied.Flush();
  StopLeading(shared_state_->now, shard);
  indexes_[Raw(shard)] = std::make_unique<Index>(shared_state_->pages);
}

bool Shards::Snapshot(Instant now, ShardId shard, uint64_t& cursor, std::string& entries) {
  if (!leaders_[Raw(shard)]) shared_state_->unapplied.Flush();
  return indexes_[Raw(shard)]->Snapshot(now, cursor, entries);
}

void Shards::StartLeading(Instant now, ShardId shard, Epoch epoch, Succession succession) {
  shared_state_->now = now;
  shared_state_->unapplied.Flush();
  leaders_[Raw(shard)] =
      std::make_unique<Leader>(*shared_state_, *indexes_[Raw(shard)], shard, epoch, succession);
  Wake(shard);
}

bool Shards::WindDown(ShardId shard) {
  Leader& leader = *leaders_[Raw(shard)];
  leader.claims.Close();
  return leader.claims.size() == 0 && !leader.confirmations.HasWriters();
}

void Shards::StopLeading(Instant, ShardId shard) {
  if (const auto leader = std::move(leaders_[Raw(shard)])) leader->leadership.End();
  polls_due_[Raw(shard)] = chores_due_[Raw(shard)] = kNever;
}

void Shards::RoundDone(Instant now, ShardId shard, Round round) {
  if (Leader* leader = leaders_[Raw(shard)].get()) leader->leadership.RoundDone(now, round);
}

}  // namespace kvtarn::meta
