#include "meta/leader/removal/removals.h"

#include "base/check.h"
#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kDeparturesRemembered = 1024;
constexpr size_t kMaxStranded = 4096;
// Of one leader, and of all on a server together. A long turn keeps the server from reading the answers.
constexpr uint32_t kRemindersPerTurn = 64;
constexpr uint32_t kServersRemindersPerTurn = 256;
constexpr size_t kMaxFreesDue = 256;  // For one node, in one lane.

uint64_t& CounterOf(Counters& counters, Cause cause) {
  switch (cause) {
    case Cause::kEvicted:
      return counters.replicas_evicted;
    case Cause::kRemoved:
      return counters.replicas_removed;
    case Cause::kCleared:
      return counters.replicas_cleared;
    case Cause::kExpired:
      return counters.replicas_expired;
    case Cause::kLost:
      return counters.replicas_lost;
    case Cause::kDamaged:
      return counters.replicas_damaged;
    case Cause::kDrained:
      return counters.replicas_drained;
    case Cause::kSuperseded:
      return counters.replicas_not_adopted;
    case Cause::kOverQuota:
      return counters.replicas_over_quota;
    case Cause::kReplaced:
      return counters.replicas_replaced;
  }
  KVTARN_UNREACHABLE();
}

}  // namespace

std::string_view NameOf(Cause cause) {
  constexpr std::string_view kNames[] = {"evicted", "removed", "cleared",    "expired", "lost",
                                         "damaged", "drained", "superseded", "evicted", "replaced"};
  return kNames[Raw(cause)];
}

Removals::Removals(Leadership& leadership, Sessions& sessions)
    : leadership_(leadership),
      sessions_(sessions),
      windows_(leadership.shared_state().shard_count, leadership.timing().verdict_wait) {
  for (const auto& [replica, tombstone] : leadership.index().tombstones()) {
    if (tombstone.condemned()) reminders_.emplace(FreeAt(replica), replica);
  }
}

std::optional<Record> Removals::Find(const Key& key) {
  std::optional<Record> record = leadership_.index().Find(key);
  if (record && !Tidy(*record)) record.reset();
  return record;
}

std::optional<Removals::Found> Removals::FindKey(const Key& key) {
  const RecordTable& records = leadership_.index().records();
  std::optional<Found> found;
  if (const std::optional<RecordTable::Home> home = records.HomeOf(key))
    found = {records.At(home->position), *home};
  if (found && !Tidy(found->record)) found.reset();
  return found;
}

bool Removals::IsTidy(const Record& record) const {
  const auto lost = [&](const Replica& replica) { return sessions_.IsEnded(replica.slot); };
  return std::ranges::none_of(record.replicas, lost) && !leadership_.IsCleared(record.object) &&
         !leadership_.IsExpired(record.object);
}

bool Removals::Tidy(Record& record) {
  if (IsTidy(record)) return true;
  Drop(record, Cause::kLost, [&](const Replica& replica) { return sessions_.IsEnded(replica.slot); });
  if (leadership_.IsCleared(record.object)) DropAll(record, Cause::kCleared);
  if (leadership_.IsExpired(record.object)) {
    KVTARN_REACHED("object_expired");
    DropAll(record, Cause::kExpired);
  }
  return !record.replicas.empty();
}

void Removals::DropOne(Record& record, Cause cause, ReplicaId replica) {
  Drop(record, cause, [&](const Replica& listed) { return listed.id == replica; });
}

void Removals::DropAll(Record& record, Cause cause) {
  Drop(record, cause, [](const Replica&) { return true; });
}

bool Removals::CostsNothing(const Record& record, absl::FunctionRef<bool(const Replica&)> goes) const {
  Record rest{.object = record.object};
  std::ranges::remove_copy_if(record.replicas, std::back_inserter(rest.replicas), goes);
  return std::ranges::all_of(record.replicas, [&](const Replica& replica) {
    return std::ranges::count(rest.replicas, replica.slot, &Replica::slot) > 0 ||
           CanSpare(sessions_, rest, replica);
  });
}

void Removals::Drop(Record& record, Cause cause, absl::FunctionRef<bool(const Replica&)> goes,
                    std::optional<ReplicaId> proposed) {
  const bool optional =
      cause == Cause::kDrained || (cause == Cause::kEvicted && !std::ranges::all_of(record.replicas, goes));
  const bool allowed = !optional || CostsNothing(record, goes);
  KVTARN_INVARIANT(allowed);
  if (!allowed) {
    KVTARN_LOG(kError, "refusing to drop a replica that its object needs; this is a bug",
               {"key", ToString(record.object.key)});
    return;
  }
  Replicas staying;
  for (const Replica& replica : record.replicas) {
    if (goes(replica)) {
      Dispose(record, replica, cause, replica.id == proposed, optional);
    } else {
      staying.push_back(replica);
    }
  }
  if (staying.size() == record.replicas.size()) return;
  const bool was_fragment = IsFragment(record);
  record.replicas = std::move(staying);
  const Object& object = record.object;
  // To its readers, an object has gone as soon as too few of its pieces are left.
  if (!was_fragment && CountPieces(record) < object.data_pieces) NoteDepartures(record, record.live(), cause);
  record.replicas.empty() ? leadership_.Commit(EraseRecord{object.key})
                          : leadership_.Commit(SetRecord{record});
}

void Removals::DropKey(Record& record, Cause cause, uint32_t place) {
  const MemberSet key = OnlyMember(place);
  KVTARN_CHECK((record.live() & key) != 0);
  if (record.live() == key || KVTARN_MUTANT("member_takes_its_run")) return DropAll(record, cause);
  KVTARN_REACHED("member_dropped");
  NoteDepartures(record, key, cause);
  record.dropped |= key;
  leadership_.Commit(DropMembers{record.object.key, key});
  dropped_members_.Add(record.object.key);
}

void Removals::NoteDepartures(const Record& record, MemberSet keys, Cause cause) {
  const Object object = leadership_.index().WithList(record.object);
  ForEachPlace(keys, [&](uint32_t place) {
    KVTARN_LOG(kDebug, "object dropped", {"key", ToString(object.KeyAt(place))}, {"object", object.id},
               {"reason", NameOf(cause)});
    if (departures_.size() == kDeparturesRemembered) departures_.pop_back();
    departures_.push_front({object.KeyAt(place), cause, leadership_.now()});
  });
}

void Removals::Dispose(const Record& record, const Replica& replica, Cause cause, bool proposed,
                       bool object_stays) {
  const Key& key = record.object.key;
  const std::string& node = leadership_.index().session(replica.slot).node;
  ++CounterOf(leadership_.counters(), cause);
  if (ShouldLog(LogLevel::kDebug)) {
    const Object object = leadership_.index().WithList(record.object);
    ForEachPlace(record.live(), [&](uint32_t place) {
      KVTARN_LOG(kDebug, "replica dropped", {"key", ToString(object.KeyAt(place))}, {"object", object.id},
                 {"replica", replica.id}, {"node", node}, {"reason", NameOf(cause)},
                 {"tier", replica.tier == Tier::kSsd ? "ssd" : "memory"});
    });
  }

  const bool leased = record.leased_until > leadership_.now() && !KVTARN_MUTANT("early_free") &&
                      !(cause == Cause::kReplaced && KVTARN_MUTANT("replacement_ends_leases"));
  if (cause == Cause::kLost) {
    // Its node may yet come back with it, and find the lease still running.
    if (leased && !KVTARN_MUTANT("deadline_forgotten_with_record")) {
      KVTARN_REACHED("replica_lost_under_lease");
      Bury(replica.id, {.key = key, .leased_until = record.leased_until});
    }
  } else if (proposed && !leased && KVTARN_MUTANT("proposed_free_not_repeated")) {
    sessions_.TellVerdict(replica.slot, key, replica.id, wire::Verdict::FREE).set_needs_no_answer(true);
  } else if (cause == Cause::kEvicted && !proposed && !leased && CanWaitForHeartbeat(replica.slot)) {
    KVTARN_REACHED("free_waits_for_heartbeat");
    Bury(replica.id, {.key = key, .stays = Tombstone::Until::kFreedOrNodeGone, .nodes = {node}});
    leadership_.shared_state()
        .FreesDueTo(sessions_.NodeIdOf(replica.slot))
        .emplace_back(leadership_.shard(), replica.id);
    // One heartbeat brings the node its FREE, and the next one confirms it.
    lagging_.Set(
        leadership_.now() + 2 * leadership_.timing().node_heartbeat + leadership_.timing().verdict_wait,
        replica.id);
  } else {
    const auto took_over = [&](const Replica& other) {
      return other.slot == replica.slot && other.id != replica.id;
    };
    Condemn(key, replica.id, node, cause, leased ? record.leased_until : kLongAgo,
            /*made_way=*/object_stays && std::ranges::any_of(record.replicas, took_over));
  }
}

bool Removals::CanWaitForHeartbeat(Slot slot) const {
  return sessions_.IsReachable(slot) && sessions_.NodeOf(slot).unhurried &&
         leadership_.shared_state().FreesDueTo(sessions_.NodeIdOf(slot)).size() < kMaxFreesDue;
}

void Removals::SendDueFree(NodeId node, ReplicaId replica) {
  const auto tombstone = leadership_.index().tombstones().find(replica);
  const std::optional<Slot> slot = sessions_.OpenOf(node);
  if (!slot || tombstone == leadership_.index().tombstones().end() ||
      !tombstone->second.IsCondemnedOn(leadership_.fleet()[node].name))
    return;
  if (FreeAt(tombstone->second) > leadership_.now()) return;
  sessions_.TellVerdict(*slot, tombstone->second.key, replica, wire::Verdict::FREE);
}

void Removals::Bury(ReplicaId replica, Tombstone tombstone) {
  EraseFreed();
  const auto& tombstones = leadership_.index().tombstones();
  if (const auto earlier = tombstones.find(replica); earlier != tombstones.end()) {
    tombstone.stays = std::max(tombstone.stays, earlier->second.stays);
    for (const std::string& node : earlier->second.nodes) {
      if (!tombstone.IsCondemnedOn(node) && tombstone.nodes.size() < kMaxReplicasPerRecord)
        tombstone.nodes.push_back(node);
      if (!tombstone.IsCondemnedOn(node)) windows_.Forget(node, replica);
    }
  }
  leadership_.Commit(SetTombstone{replica, std::move(tombstone)});
}

void Removals::Excuse(ReplicaId replica, const std::string& node) {
  const auto found = leadership_.index().tombstones().find(replica);
  if (found == leadership_.index().tombstones().end() || !found->second.IsCondemnedOn(node)) return;
  windows_.Forget(node, replica);
  Tombstone rest = found->second;
  rest.nodes.erase(std::ranges::find(rest.nodes, node));
  // What is left fades when the lease ends.
  if (rest.nodes.empty()) rest.stays = Tombstone::Until::kLeaseEnds;
  rest.condemned() || rest.leased_until > leadership_.now() ? leadership_.Commit(SetTombstone{replica, rest})
                                                            : leadership_.Commit(EraseTombstone{replica});
}

void Removals::Condemn(const Key& key, ReplicaId replica, const std::string& node, Cause cause,
                       Instant leased_until, bool made_way) {
  using enum Tombstone::Until;
  const auto stays = cause == Cause::kDamaged ? kFreed : made_way ? kFreedOrOffered : kFreedOrNodeGone;
  Bury(replica, {.key = key, .leased_until = leased_until, .stays = stays, .nodes = {node}});
  if (const std::optional<Slot> slot = SlotOf(node); slot && sessions_.IsOpen(*slot))
    return Remind(replica, /*makes_room=*/cause == Cause::kEvicted);
  reminders_.emplace(FreeAt(replica), replica);  // An inventory may have opened it by the end of this turn.
}

bool Removals::Freed(ReplicaId replica, const std::string& node) {
  const auto tombstone = leadership_.index().tombstones().find(replica);
  if (tombstone == leadership_.index().tombstones().end() || !tombstone->second.IsCondemnedOn(node))
    return false;
  windows_.Answered(leadership_.now(), node, replica);
  if (FreeAt(tombstone->second) > leadership_.now()) return true;
  if (tombstone->second.nodes.size() == 1) {
    freed_.insert(replica);
  } else {
    Excuse(replica, node);
  }
  return true;
}

void Removals::EraseFreed() {
  for (const ReplicaId replica : std::exchange(freed_, {})) leadership_.Commit(EraseTombstone{replica});
}

Instant Removals::FreeAt(const Tombstone& tombstone) const {
  return std::max(leadership_.OldLeasesEndAt(), tombstone.leased_until);
}

Instant Removals::FreeAt(ReplicaId replica) const {
  const Index& index = leadership_.index();
  const auto tombstone = index.tombstones().find(replica);
  return tombstone == index.tombstones().end() ? leadership_.OldLeasesEndAt() : FreeAt(tombstone->second);
}

std::optional<Removals::Departure> Removals::Recall(const Key& key) const {
  const auto found = std::ranges::find(departures_, key, &Departure::key);
  return found == departures_.end() ? std::nullopt : std::optional(*found);
}

Instant Removals::Poll() {
  const Instant now = leadership_.now();
  const SharedState& shared_state = leadership_.shared_state();
  for (Timers<ReplicaId>* timers : {&repeats_, &lagging_, &stranded_, &restarting_, &in_line_}) {
    while (const std::optional<ReplicaId> replica = timers->TakeDue(shared_state.heard_until())) {
      if (leadership_.index().tombstones().contains(*replica)) reminders_.emplace(now, *replica);
    }
  }
  const uint32_t most = std::clamp(kServersRemindersPerTurn / shared_state.shards_led, 1U, kRemindersPerTurn);
  const auto reminder_is_due = [&] { return !reminders_.empty() && reminders_.begin()->first <= now; };
  for (uint32_t i = 0; i < most && (reminder_is_due() || windows_.may_have_next()); ++i) {
    if (!leadership_.Admits(Leadership::Priority::kBackground))
      return now + leadership_.timing().copy_heartbeat;
    if (const std::optional<ReplicaId> next = windows_.TakeNext()) Remind(*next);
    if (!reminder_is_due()) continue;
    const ReplicaId replica = reminders_.begin()->second;
    reminders_.erase(reminders_.begin());
    Remind(replica);
  }
  if (windows_.may_have_next()) return now + 1ms;
  return reminders_.empty() ? kNever : std::max(reminders_.begin()->first, now + 1ms);
}

std::optional<Slot> Removals::SlotOf(const std::string& node) const {
  const std::optional<NodeId> id = leadership_.fleet().Find(node);
  return id ? sessions_.CurrentOf(*id) : std::nullopt;
}

void Removals::Remind(ReplicaId replica, bool makes_room) {
  if (freed_.contains(replica)) return EraseFreed();
  const auto found = leadership_.index().tombstones().find(replica);
  if (found == leadership_.index().tombstones().end() || !found->second.condemned()) return;
  if (FreeAt(replica) > leadership_.now()) return void(reminders_.emplace(FreeAt(replica), replica));

  const Tombstone tombstone = found->second;
  Timers<ReplicaId>* soonest = nullptr;
  for (const std::string& node : tombstone.nodes) {
    Timers<ReplicaId>* timers = Remind(replica, tombstone, node, makes_room);
    if (timers == nullptr) Excuse(replica, node);
    if (soonest == nullptr || timers == &repeats_) soonest = timers;
  }
  const Timing& timing = leadership_.timing();
  if (soonest != nullptr)
    soonest->Set(leadership_.now() + (soonest == &repeats_ ? timing.verdict_wait : timing.grace), replica);
}

Timers<ReplicaId>* Removals::Remind(ReplicaId replica, const Tombstone& tombstone, const std::string& name,
                                    bool makes_room) {
  const std::optional<Slot> slot = SlotOf(name);
  if (slot && sessions_.IsReachable(*slot)) {
    if (makes_room || windows_.Admit(leadership_.now(), name, replica)) {
      sessions_.TellVerdict(*slot, tombstone.key, replica, wire::Verdict::FREE);
      return &repeats_;
    }
    return windows_.IsWaiting(name, replica) ? &in_line_ : &repeats_;
  }
  windows_.Forget(name, replica);
  if (!slot) {
    KVTARN_REACHED("condemned_replica_outlives_its_node");
    // If the node returns, its inventory will offer the replica, which must not be adopted.
    return tombstone.stays == Tombstone::Until::kFreed && stranded_.size() < kMaxStranded ? &stranded_
                                                                                          : nullptr;
  }
  // A rack's restart gathers minutes of evictions. Each is condemned anew when its node's inventory offers
  // it.
  if (const Node& node = sessions_.NodeOf(*slot); node.restarting() && !node.present()) return &restarting_;
  return &repeats_;
}

}  // namespace kvtarn::meta
