#include "node/storage_node.h"

#include "base/ignored_secrets.h"
#include "base/log.h"
#include "base/probe.h"
#include "base/release.h"
#include "wire/incarnations.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostUnreportedFrees = 256;

}  // namespace

StorageNode::StorageNode(NodeConfig config, std::span<std::byte> memory, Mover& mover,
                         const std::vector<Disk*>& disks)
    : config_(std::move(config)),
      random_(config_.seed),
      incarnation_(random_.NewId<Incarnation>()),
      leaders_(config_.meta_servers, config_.timing, random_),
      table_(memory, LimitsFor(memory.size(), disks.size()), config_.seed),
      sessions_(table_, outbox()),
      reservation_queue_(table_, wire::MEMORY, config_.timing),
      verdict_poller_(table_, sessions_, config_.timing),
      relays_(table_, sessions_, reservation_queue_, unlisted_, tickets_, mover, outbox(), config_.timing),
      evictor_(table_, sessions_, config_.timing, std::bind_front(&EvictionRule::WishFor, &eviction_rule_)),
      ssd_(table_, sessions_, evictor_, disks, config_.drives_failed_at_start, config_.ssd, config_.timing,
           {.restored = [this](Replica& replica) { member_eraser_.Restored(replica); },
            .checked = std::bind_front(&StorageNode::Rechecked, this),
            .lost = std::bind_front(&StorageNode::Free, this),
            .failed = std::bind_front(&StorageNode::DriveFailed, this)},
           std::bind_front(&EvictionRule::WishFor, &eviction_rule_)),
      drainer_(table_, sessions_, config_.timing),
      headroom_(table_.memory(), reservation_queue_, ssd_, drainer_),
      rechecker_(table_, std::bind_front(&StorageNode::Rechecked, this)),
      copier_(table_, sessions_, reservation_queue_, ssd_, verdict_poller_, mover, outbox(), config_.timing),
      examiner_(mover, outbox()) {}

void StorageNode::Receive(Instant now, const Address& connection, const wire::Message& message) {
  const Address from = routes_.Receive(connection, message);
  if (routes_.TakeNewDetour()) next_heartbeat_ = {};  // That server is about to call this node absent.
  if (message.has_map() && JoinOrMatchPool(now, from, message.map())) {
    if (leaders_.shard_count() == 0) next_heartbeat_ = {};  // To ask for sessions.
    if (leaders_.Learn(message.map())) verdict_poller_.NoteNewLeader(now);
    sessions_.Learn(leaders_.map());
    if (message.map().version() == leaders_.map().version())
      SetDraining(std::ranges::count(message.map().draining(), config_.name) > 0);
  }
  if (strangers_.contains(from)) return;
  if (std::ranges::count(leaders_.servers(), from) > 0) heard_at_[from] = now;

  if (!message.copy_orders().empty() || !message.verdicts().empty() || !message.purges().empty())
    rest_.Stir();
  for (const auto& question : message.key_questions()) sessions_.OnKeyQuestion(from, question);
  for (const auto& answer : message.notebook_answers()) {
    if (pool_ != PoolId{} && notebooks_.Hear(from, answer, outbox())) OfferNewInventories();
  }
  for (const auto& request : message.inventory_requests()) {
    if (request.scope().shard() < leaders_.shard_count()) page_pacer_.Hear(now, from, request);
  }
  for (const auto& attached : message.attacheds()) {
    page_pacer_.Hear(now, from, attached);
    if (sessions_.OnAttached(from, attached)) vetting_.Attached(attached, leaders_.shard_count());
  }
  page_pacer_.Serve(now, tickets_.Stamp(now), [&](const Address& server, const auto& request, auto most) {
    const uint64_t before = sessions_.page_bytes_sent();
    OnInventoryRequest(now, server, request, most);
    return sessions_.page_bytes_sent() - before;
  });
  for (const auto& order : message.copy_orders()) {
    if (!sessions_.Accept(from, order.scope(), FromWire(order.object().key()))) continue;
    if (drainer_.draining() && order.purpose() != wire::CopyOrder::CHANGE_TIER) {
      copier_.Decline(order);
    } else {
      copier_.Begin(now, order);
    }
  }
  for (const auto& answer : message.lookup_answers()) near_questions_.Hear(answer);
  for (const auto& order : message.trial_orders()) examiner_.Begin(now, from, order);
  for (const auto& purge : message.purges()) purger_.Hear(from, purge);
  for (const auto& verdict : message.verdicts()) {
    if (sessions_.Accept(from, verdict.scope(), FromWire(verdict.key()))) OnVerdict(now, verdict);
  }
}

void StorageNode::Join(Instant now, PoolId pool) {
  pool_ = pool;
  if (kept_.pool == pool) notebooks_.Found(kept_.notebook);
  if (kept_.pool != pool && !std::exchange(kept_.replicas, {}).empty())
    KVTARN_LOG(kWarn, "the memory kept from before the restart is another pool's; discarding it");
  if (!kept_.replicas.empty()) vetting_.RestoreMemoryHorizons(kept_.horizons);
  if (!kept_.replicas.empty() && kept_.unproven) vetting_.NoteUnprovenMemory();
  TakeUpKept(now);
}

// The drives open only after the last step, so no inventory is given before then either.
void StorageNode::TakeUpKept(Instant now) {
  TakeUpSome(kept_.replicas, table_, evictor_, member_eraser_, now);
  if (!kept_.replicas.empty()) return;
  ssd_.Open(pool_, std::exchange(kept_, {}).on_ssd);
  if (ready_) ready_();
}

KeptMemory StorageNode::KeepMemory(Instant now) const {
  if (pool_ == PoolId{}) return kept_;
  KeptMemory kept{pool_, ListToKeep(table_, now), taking_up() ? kept_.on_ssd : StandingsOnSsd(table_, now),
                  vetting_.memory_horizons()};
  kept.unproven = vetting_.memory_unproven();
  kept.replicas.insert(kept.replicas.begin(), kept_.replicas.begin(), kept_.replicas.end());
  kept.notebook = notebooks_.ToKeep();
  for (const KeptReplica& each : kept.replicas) kept.last_used = std::max(kept.last_used, now - each.idle);
  return kept;
}

bool StorageNode::JoinOrMatchPool(Instant now, const Address& from, const wire::ShardMap& map) {
  if (map.shards().empty()) return false;
  if (pool_ == PoolId{} && map.pool() != 0) {
    if (!pool_choice_.Takes(now, from, map)) return false;
    if (may_join_ && !may_join_(PoolId{map.pool()})) return false;
    Join(now, PoolId{map.pool()});
  }
  if (pool_ == PoolId{map.pool()}) {
    strangers_.erase(from);
    return true;
  }
  if (strangers_.insert(from).second) {
    KVTARN_LOG(kError,
               "ignoring a metadata server of another pool; restart this node to have it join that one",
               {"server", from});
  }
  return false;
}

void StorageNode::OnInventoryRequest(Instant now, const Address& from, const wire::InventoryRequest& request,
                                     uint32_t most_replicas) {
  if (Incarnation{request.incarnation()} != incarnation_ || taking_up() || ssd_.opening()) return;
  TendNotebooks(now);
  if (!notebooks_.all_checked() && !KVTARN_MUTANT("inventory_taken_unchecked")) return;
  const ShardId shard{request.scope().shard()};
  const auto in_doubt = [&](const Replica& replica) { return vetting_.InDoubt(request, replica); };
  if (vetting_.RefusesMemory(request, leaders_.shard_count())) {
    for (Replica* replica : table_.InShard(shard, {}, std::nullopt)) {
      if (replica->tier == wire::MEMORY) Free(*replica);
    }
  }
  if (!sessions_.OnInventoryRequest(from, request, most_replicas, in_doubt)) return;
  // The old session's tickets can no longer be published. A sealed replica may have been already, and be
  // under a lease, so it is left to a verdict.
  const auto end_writes = [&](ReservationQueue& queue) {
    for (const ReplicaId id : queue.Unsealed()) {
      Replica* replica = table_.Find(id);
      if (replica == nullptr || !sessions_.IsIn(shard, replica->object.key)) continue;
      KVTARN_REACHED("write_ended_by_session");
      queue.Cancel(*replica);
    }
  };
  end_writes(reservation_queue_);
  for (size_t i = 0; i < ssd_.drive_count(); ++i) end_writes(ssd_.reservation_queue(static_cast<DriveId>(i)));
  if (!KVTARN_MUTANT("sealed_dropped_at_session")) return;
  for (Replica* replica : table_.InShard(shard, {}, std::nullopt)) {
    if (replica->state == ReplicaState::kSealed) table_.Drop(*replica);
  }
}

void StorageNode::OnVerdict(Instant now, const wire::Verdict& verdict) {
  const Key key = FromWire(verdict.key());
  const ReplicaId id{verdict.replica()};
  if (Replica* unsealed = table_.Find(key, id);
      unsealed != nullptr && unsealed->state < ReplicaState::kSealed)
    ReviewWrite(verdict, *unsealed);
  Replica* replica = table_.Find(key, id);
  // Its space is about to be free or was never taken, and nobody will be charged for it.
  if (verdict.outcome() == wire::Verdict::FREE || (verdict.outcome() == wire::Verdict::PUBLISHED && !replica))
    tickets_.Spend(id);
  // Only a published replica can be complained of.
  const bool published =
      verdict.outcome() == wire::Verdict::PUBLISHED || verdict.outcome() == wire::Verdict::RECHECK;
  if (published && replica != nullptr && replica->state == ReplicaState::kSealed) {
    if (verdict.has_checksum()) replica->object.checksum = FromWire(verdict.checksum());
    if (RunMembers members = MembersFromWire(verdict.members());
        members.list().size() == replica->object.member_count && !KVTARN_MUTANT("node_keeps_tickets_list"))
      replica->object.members = std::move(members);
    table_.Publish(*replica);
    ssd_.Published(*replica, now);
    if (replica->counterpart == ReplicaId{}) {
      eviction_rule_.Arrived(replica->object.piece_bytes(), now);
      near_loan_.Arrived(replica->object);
    }
    drainer_.Published(*replica);
  }

  if (verdict.outcome() == wire::Verdict::PUBLISHED) {
    if (replica != nullptr && replica->tier == wire::SSD && (verdict.dropped() & ~replica->dropped) != 0)
      ssd_.store(replica->drive).NoteDropped(id);
    if (replica != nullptr)
      member_eraser_.Drop(now, *replica, verdict.dropped(),
                          FromMicros(std::min(verdict.retry_after_us(), ToMicros(2 * config_.timing.grace))));
    const bool sound = replica != nullptr && replica->state == ReplicaState::kPublished && !replica->damaged;
    if (!sound || !verdict.needs_no_answer()) ReportOn(key, id);
  } else if (verdict.outcome() == wire::Verdict::FREE) {
    // Word of its copy's publish may have been lost. Until that has come, no inventory could offer the copy,
    // so this FREE is treated as lost too.
    const Replica* copy = replica != nullptr ? table_.Find(replica->counterpart) : nullptr;
    if (copy != nullptr && copy->state == ReplicaState::kSealed && replica->state == ReplicaState::kPublished)
      return;
    if (replica != nullptr) Free(*replica);
    if (!verdict.needs_no_answer()) freed_.emplace_back(key, id);
    if (freed_.size() == kMostUnreportedFrees) ReportFreed();
  } else if (verdict.outcome() == wire::Verdict::USE || verdict.move() != wire::Verdict::NO_MOVE) {
    if (replica != nullptr) drainer_.Hear(*replica, verdict, now);
  } else if (verdict.outcome() == wire::Verdict::KEEP && replica != nullptr) {
    EvictorOf(*replica).Kept(*replica, verdict, now);
    drainer_.Hear(*replica, verdict, now);
    ssd_.Kept(*replica, now);
  } else if (verdict.outcome() == wire::Verdict::PREFETCH || verdict.outcome() == wire::Verdict::READ_AHEAD) {
    // The restore that follows a lookup will most likely read near copies, if those have earned any memory.
    const bool guess = verdict.outcome() == wire::Verdict::READ_AHEAD;
    if (replica != nullptr && !(guess && near_loan_.earned_bytes() > 0)) ssd_.Prefetch(*replica, guess, now);
  } else if (verdict.outcome() == wire::Verdict::RECHECK) {
    const bool checkable = replica != nullptr && replica->state >= ReplicaState::kSealed && !replica->damaged;
    if (!checkable) return ReportOn(key, id);
    replica->tier == wire::SSD ? ssd_.store(replica->drive).Recheck(id) : rechecker_.Add(id);
  }
}

void StorageNode::ReviewWrite(const wire::Verdict& verdict, Replica& replica) {
  if (verdict.outcome() == wire::Verdict::PENDING) {
    ReservationQueueOf(replica).Decide(replica, verdict.claimed());
  } else if (verdict.outcome() == wire::Verdict::PUBLISHED) {
    // Its writer has made up a seal. The leader will hear that the replica is missing, and stop charging for
    // it.
    ReservationQueueOf(replica).Cancel(replica);
  }
}

void StorageNode::Free(Replica& replica) {
  if (replica.state < ReplicaState::kSealed) return ReservationQueueOf(replica).Cancel(replica);
  if (replica.state == ReplicaState::kPublished) {
    if (table_.Find(replica.counterpart) == nullptr) {
      counters_.set_evictions(counters_.evictions() + 1);
      near_loan_.Left(replica.object);
    }
    EvictorOf(replica).Forget(replica);
    drainer_.Forget(replica);
    ssd_.Freeing(replica);
  }
  if (replica.pins > 0) {
    KVTARN_REACHED("free_waits_for_pins");
    unlisted_.Add(replica.id);
  }
  table_.Drop(replica);
}

// The leaders forget what is not in the new inventories.
void StorageNode::DriveFailed(DriveId drive) {
  if (KVTARN_MUTANT("one_drive_takes_all")) {
    for (Replica* replica = table_.FirstAfter({}); replica != nullptr;) {
      const ReplicaId id = replica->id;
      if (replica->tier == wire::SSD && replica->drive != drive) Free(*replica);
      replica = table_.FirstAfter(id);
    }
  }
  incarnation_ = AfterDriveFailure(incarnation_);
  next_heartbeat_ = {};
}

void StorageNode::ReleaseWithheld() {
  KVTARN_LOG(kInfo, "an operator has released this node", {"withheld_replicas", vetting_.withheld()});
  if (vetting_.Release()) OfferNewInventories();
}

// A new incarnation makes every leader ask for one.
void StorageNode::OfferNewInventories() {
  incarnation_ = random_.NewId<Incarnation>();
  next_heartbeat_ = {};
}

void StorageNode::TendNotebooks(Instant now) {
  for (size_t i = 0; i < ssd_.drive_count(); ++i) {
    SsdStore& store = ssd_.store(static_cast<DriveId>(i));
    if (notebooks_.Found(store.TakeNotebook())) next_heartbeat_ = {};
    store.KeepNotebook(now, notebooks_.to_store());
  }
}

void StorageNode::Rechecked(Instant now, Replica& replica, bool sound, const StrideSums& sums) {
  if (!sound && !std::exchange(replica.damaged, true)) {
    KVTARN_REACHED("replica_found_damaged");
    counters_.set_damaged_replicas(counters_.damaged_replicas() + 1);
    KVTARN_LOG(kError, "a replica no longer matches its checksum", {"key", ToString(replica.object.key)},
               {"tier", wire::Tier_Name(replica.tier)});
    verdict_poller_.Add(now, replica.id);
  }
  ReportOn(replica.object.key, replica.id, sound ? &sums : nullptr);
}

void StorageNode::ReportOn(const Key& key, ReplicaId id, const StrideSums* verified) {
  if (!sessions_.IsOpen(key)) return;
  // On MISSING a leader forgets that it condemned the replica, and would adopt it again. It will ask anew.
  if (table_.LingersOn(id)) return;
  const Replica* replica = table_.Find(key, id);
  if (replica == nullptr || replica->state < ReplicaState::kSealed) {
    sessions_.Report(key, id, wire::ReplicaReport::MISSING);
  } else if (replica->damaged) {
    sessions_.Report(key, id, wire::ReplicaReport::DAMAGED);
  } else {
    wire::ReplicaReport& report = sessions_.Report(key, id, wire::ReplicaReport::HELD);
    report.set_dropped(replica->dropped);
    if (verified == nullptr) return;
    ToWire(replica->payload_sum, report.mutable_verified_sum());
    if (!replica->object.is_run()) return;
    for (const Checksum& sum : *verified) ToWire(sum, report.add_member_sums());
  }
}

// A leader waits for these only if they are many, so a few share a heartbeat's frame.
void StorageNode::ReportFreed() {
  for (const auto& [key, id] : freed_) {
    if (!AnswerFree(key, id)) lingering_.emplace(id, key);
  }
  freed_.clear();
}

void StorageNode::ReportErased() {
  absl::erase_if(lingering_, [&](const auto& each) { return AnswerFree(each.second, each.first); });
}

// A drive that is erasing sets the pace of FREEs. Any other must not hold up those of the rest of the node.
bool StorageNode::AnswerFree(const Key& key, ReplicaId id) {
  const std::optional<DriveId> drive = table_.LingersOn(id);
  if (drive && ssd_.store(*drive).erases_promptly()) return false;
  if (!drive) {
    ReportOn(key, id);
  } else if (sessions_.IsOpen(key)) {
    sessions_.Report(key, id, wire::ReplicaReport::LINGERING);
  }
  return true;
}

void StorageNode::Dialled(Instant now, const Address& peer, const std::vector<Address>& pinned) {
  pool_choice_.Dialled(now, peer, pinned);
}

void StorageNode::Disconnected(Instant now, const Address& peer) {
  notebooks_.NoteBrokenConnection();
  if (pool_ == PoolId{}) pool_choice_.Disconnected(now, peer);
  if (const std::optional<Address> server = routes_.Disconnected(peer)) leaders_.Doubt(*server);
}

Instant StorageNode::Poll(Instant now) {
  if (taking_up()) TakeUpKept(now);
  TendNotebooks(now);
  const Instant purger_due = purger_.Poll(now);
  const Instant eraser_due = member_eraser_.Poll(now);
  // Until a kept replica is taken up, its memory looks free, and a loan would wipe it.
  if (!taking_up()) table_.SettleLoan();
  reservation_queue_.Grant(now);
  eviction_rule_.Poll(now);
  near_loan_.Poll();
  if (now >= next_tick_) {
    next_tick_ = now + config_.timing.resend / 2;
    reservation_queue_.Tick(now);
    const bool leaving = undecided_at_stop_ || drainer_.draining();
    verdict_poller_.Tick(now, routes_.crowded() && !leaving && headroom_.IsAmple());
    ssd_.Tick(now, reservation_queue_);
    evictor_.Tick(now, [this](DriveId drive) { return ssd_.IsHeldUp(drive); });
    relays_.Tick(now, counters_.link().sent_bytes_per_s());
    examiner_.Tick(now);
    if (lingering_.size() >= kMostUnreportedFrees) ReportErased();
  }
  // What is routine waits for the next heartbeat, if the node can afford that.
  const bool routine_waits =
      now < next_heartbeat_ && Unhurried(now) && headroom_.IsAmple() && !ssd_.prefetching(now);
  const bool may_evict = eviction_rule_.MayMakeRoom(now);
  const Instant ssd_due =
      ssd_.Poll(now, drainer_.draining(), routine_waits, reservation_queue_.NewReplicasWait(), may_evict);
  // Until they hear of its drives, the leaders take the node for much smaller than it is.
  if (std::exchange(drives_opening_, ssd_.opening()) && !drives_opening_) next_heartbeat_ = {};
  copier_.Poll(now, routine_waits);
  const uint64_t displaceable = ssd_.LendsToCopies() ? eviction_rule_.RoomToDisplace() : 0;
  relays_.Poll(now, drainer_.draining(),
               {displaceable, headroom_.WantedBytes(),
                eviction_rule_.RoomToEvictFor(table_.memory().capacity_bytes()), may_evict});
  eviction_rule_.NoteDisplacingCopies(relays_.displacing_bytes(), relays_.began_displacing(), now);
  ssd_.NoteCopies(relays_.bytes(), reservation_queue_.waiting_bytes());
  tickets_.Poll(now);
  unlisted_.ReportNew();
  for (size_t i = 0; i < ssd_.drive_count(); ++i)
    drainer_.SetEvacuating(static_cast<DriveId>(i), drive(i).evacuating());
  const Instant drainer_due = taking_up() || ssd_.opening() ? kNever : drainer_.Poll(now);
  const uint64_t lent = relays_.bytes() - std::min(relays_.bytes(), relays_.displacing_bytes() +
                                                                        eviction_rule_.RoomToDisplace());
  const Shortfall shortfall = headroom_.Measure(routine_waits, may_evict || relays_.began_displacing(), lent);
  Instant next = std::min({ssd_due, purger_due, eraser_due, drainer_due, evictor_.Poll(now, shortfall)});
  if (!outbox().batches().empty() || reservation_queue_.size() > 0 || drainer_.draining() ||
      relays_.bytes() > 0)
    rest_.Stir();
  if (rest_.Review(now) && ssd_.idle()) {
    KVTARN_REACHED("node_rests");
  } else {
    next = std::min(next, next_tick_);
  }
  if (rechecker_.Step(now) || taking_up()) next = now;
  if (now >= next_heartbeat_) {
    SendHeartbeats(now);
    near_questions_.Send(now, leaders_, outbox());
  }
  trials_.Poll(
      now, [&] { return ServersInTouch(now); }, outbox());
  next = std::min({next, next_heartbeat_, trials_.due(), leaders_.Poll(now, outbox())});
  if (pool_ == PoolId{}) {
    for (const Address& server : pool_choice_.Poll(now)) leaders_.Ask(server, outbox());
    next = std::min(next, pool_choice_.due());
  }
  next = std::min(next, routes_.Poll(now, leaders_.known(), outbox()));

  // A frame from a node names it.
  for (const auto& [peer, batch] : outbox().batches()) batch->set_node(config_.name);
  return next;
}

void StorageNode::BeginStop(Duration back_within) {
  undecided_at_stop_ = verdict_poller_.Recent();
  back_within_ = back_within;
  next_heartbeat_ = {};
}

bool StorageNode::MustStay() {
  std::erase_if(*undecided_at_stop_, [&](ReplicaId id) {
    const Replica* replica = table_.Find(id);
    return replica == nullptr || replica->state > ReplicaState::kSealed;
  });
  // A writer is answered only once the leader has this node's confirmation.
  return !undecided_at_stop_->empty() || !outbox().batches().empty() || next_heartbeat_ == Instant{};
}

void StorageNode::SetDraining(bool draining) {
  if (!drainer_.SetDraining(draining)) return;
  KVTARN_LOG(kInfo, draining ? "draining" : "no longer draining", {"replicas", table_.size()});
  next_heartbeat_ = {};
}

void StorageNode::SendHeartbeats(Instant now) {
  next_heartbeat_ = now + config_.timing.node_heartbeat;
  wire::Heartbeat heartbeat;
  heartbeat.set_name(config_.name);
  heartbeat.set_incarnation(Raw(incarnation_));
  heartbeat.set_address(config_.address);
  heartbeat.set_rack(config_.rack);
  heartbeat.set_machine(config_.machine);
  heartbeat.set_wall_clock(config_.wall_clock());
  heartbeat.set_pool(Raw(pool_));
  heartbeat.set_map_version(leaders_.map().version());
  heartbeat.set_newest_epoch(Raw(sessions_.newest_epoch()));
  notebooks_.Show(heartbeat);
  *heartbeat.mutable_stats() = Stats(now);
  heartbeat.set_draining(drainer_.draining());
  heartbeat.set_back_within_us(ToMicros(back_within_));
  heartbeat.set_unhurried(Unhurried(now));
  heartbeat.set_stamp(tickets_.Stamp(now));
  for (const ShardId shard : sessions_.Unattached()) heartbeat.add_unattached_shards(Raw(shard));
  for (const Address& server : leaders_.servers()) *outbox().To(server).mutable_heartbeat() = heartbeat;
  verdict_poller_.ShareHeartbeat(now);
  ReportErased();
  ReportFreed();
  unlisted_.ReportAll();
}

wire::NodeStats StorageNode::Stats(Instant now) const {
  const ExtentAllocator& memory = table_.memory();
  wire::NodeStats stats = counters_;
  const uint64_t used_bytes = memory.capacity_bytes() - memory.free_bytes();
  stats.set_memory_bytes(memory.whole_bytes());
  stats.set_memory_used_bytes(used_bytes + memory.ceded_bytes());
  stats.set_near_bytes(near_counts_.bytes);
  stats.set_near_limit_bytes(table_.near_pages() * kLoanBytes);
  stats.set_near_earned_bytes(near_loan_.earned_bytes());
  stats.set_near_hits(near_counts_.hits);
  stats.set_near_hit_bytes(near_counts_.hit_bytes);
  stats.set_near_misses(near_counts_.misses);
  stats.set_reserved_bytes(table_.reserved_bytes());
  stats.set_relay_bytes(relays_.bytes());
  stats.set_relay_sources_failed(relays_.sources_failed());
  stats.set_payload_bytes_received(stats.payload_bytes_received() + copier_.bytes_received() +
                                   relays_.bytes_received());
  stats.set_replicas(table_.size());
  stats.set_withheld_replicas(vetting_.withheld());
  stats.set_unconfirmed_repairs(copier_.unconfirmed_repairs());
  stats.set_eviction_age_us(evictor_.ReportedAge(now, used_bytes, memory.capacity_bytes()));
  stats.set_ssd_failed(config_.drives_failed_at_start);
  ssd_.FillStats(now, stats);
  stats.set_link_bytes_per_s(config_.link_bytes_per_s);
  stats.set_payload_stuck(trials_.stuck() ? 1 : 0);
  stats.set_still_sends(trials_.still_sends());
  stats.set_trial_lag_us(ToMicros(trials_.lag()));
  stats.set_transfers(static_cast<uint32_t>(reservation_queue_.size()));
  return stats;
}

bool StorageNode::Hears(Instant now, const Address& server) const {
  const auto heard = heard_at_.find(server);
  return heard != heard_at_.end() && now - heard->second < 2 * config_.timing.node_absent;
}

std::vector<Address> StorageNode::ServersInTouch(Instant now) const {
  std::vector<Address> servers;
  std::ranges::copy_if(leaders_.servers(), std::back_inserter(servers),
                       [&](const Address& server) { return Hears(now, server); });
  return servers;
}

bool StorageNode::HearsEveryLeader(Instant now) const {
  return std::ranges::all_of(leaders_.map().shards(),
                             [&](const auto& shard) { return Hears(now, shard.leader()); });
}

wire::NodeStatus StorageNode::Status(Instant now) const {
  wire::NodeStatus status;
  status.set_release(KVTARN_VERSION);
  status.set_ignores_secrets(ignored_secrets.any());
  status.set_name(config_.name);
  status.set_address(config_.address);
  status.set_rack(config_.rack);
  status.set_up(true);
  status.set_incarnation(Raw(incarnation_));
  status.set_back_within_us(ToMicros(back_within_));
  drainer_.Describe(status);
  status.set_on_leave(now < on_leave_until_);
  status.set_drives_probing(ssd_.CountProbing());
  status.set_drives_unwritable(ssd_.CountUnwritable());
  status.set_trials_begun(trials_.begun());
  status.set_last_trial_passed(trials_.last_passed());
  *status.mutable_stats() = Stats(now);
  *status.mutable_write_latency() = write_latency_;
  // Before the first map there is at least one.
  status.set_unattached_shards(
      leaders_.shard_count() == 0 ? 1 : static_cast<uint32_t>(sessions_.Unattached().size()));
  return status;
}

}  // namespace kvtarn::node
