#include "meta/leader/removals.h"

#include "base/check.h"
#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kDeparturesRemembered = 1024;
constexpr size_t kMaxStranded = 4096;
constexpr int kRemindersPerTurn = 64;
constexpr size_t kMaxFreesDue = 256;  // For one node.

uint64_t& CounterOf(Counters& counters, Cause cause) {
  switch (cause) {
    case Cause::kEvicted:
      return counters.replicas_evicted;
    case Cause::kRemoved:
      return counters.replicas_removed;
    case Cause::kCleared:
      return counters.replicas_cleared;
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
  }
  KVTARN_UNREACHABLE();
}

}  // namespace

std::string_view NameOf(Cause cause) {
  constexpr std::string_view kNames[] = {"evicted", "removed", "cleared",    "lost",
                                         "damaged", "drained", "superseded", "evicted"};
  return kNames[Raw(cause)];
}

Removals::Removals(Tenure& tenure, Attachments& attachments) : tenure_(tenure), attachments_(attachments) {
  for (const auto& [replica, ghost] : tenure.index().ghosts()) {
    if (ghost.condemned()) reminders_.emplace(FreeAt(replica), replica);
  }
}

std::optional<Record> Removals::Find(const Key& key) {
  std::optional<Record> record = tenure_.index().Find(key);
  if (record && !Tidy(*record)) record.reset();
  return record;
}

bool Removals::IsTidy(const Record& record) const {
  const auto lost = [&](const Replica& replica) { return attachments_.IsEnded(replica.slot); };
  return std::ranges::none_of(record.replicas, lost) && !tenure_.IsCleared(record.object);
}

bool Removals::Tidy(Record& record) {
  if (IsTidy(record)) return true;
  Drop(record, Cause::kLost, [&](const Replica& replica) { return attachments_.IsEnded(replica.slot); });
  if (tenure_.IsCleared(record.object)) DropAll(record, Cause::kCleared);
  return !record.replicas.empty();
}

void Removals::DropOne(Record& record, Cause cause, ReplicaId replica) {
  Drop(record, cause, [&](const Replica& listed) { return listed.id == replica; });
}

void Removals::DropAll(Record& record, Cause cause) {
  Drop(record, cause, [](const Replica&) { return true; });
}

void Removals::Drop(Record& record, Cause cause, absl::FunctionRef<bool(const Replica&)> goes,
                    std::optional<ReplicaId> proposed) {
  Replicas staying;
  for (const Replica& replica : record.replicas) {
    if (goes(replica)) {
      Dispose(record, replica, cause, replica.id == proposed);
    } else {
      staying.push_back(replica);
    }
  }
  if (staying.size() == record.replicas.size()) return;
  const bool was_fragment = IsFragment(record);
  record.replicas = std::move(staying);
  const Object& object = record.object;
  record.replicas.empty() ? tenure_.Commit(EraseRecord{object.key}) : tenure_.Commit(SetRecord{record});
  // To its readers, an object has gone as soon as too few of its pieces are left.
  if (was_fragment || CountPieces(record) >= object.data_pieces) return;

  KVTARN_LOG(kDebug, "object dropped", {"key", ToString(object.key)}, {"object", object.id},
             {"reason", NameOf(cause)});
  if (departures_.size() == kDeparturesRemembered) departures_.pop_back();
  departures_.push_front({object.key, cause, tenure_.now()});
}

void Removals::Dispose(const Record& record, const Replica& replica, Cause cause, bool proposed) {
  const Key& key = record.object.key;
  const std::string& node = tenure_.index().attachment(replica.slot).node;
  ++CounterOf(tenure_.counters(), cause);
  KVTARN_LOG(kDebug, "replica dropped", {"key", ToString(key)}, {"object", record.object.id},
             {"replica", replica.id}, {"node", node}, {"reason", NameOf(cause)});

  const bool leased = record.leased_until > tenure_.now() && !KVTARN_MUTANT("early_free");
  if (cause == Cause::kLost) {
    // Its node may yet come back with it, and find the lease still running.
    if (leased && !KVTARN_MUTANT("deadline_forgotten_with_record")) {
      KVTARN_REACHED("replica_lost_under_lease");
      tenure_.Commit(SetGhost{replica.id, {.key = key, .leased_until = record.leased_until}});
    }
  } else if (proposed && !leased) {
    attachments_.TellVerdict(replica.slot, key, replica.id, wire::Verdict::FREE).set_needs_no_answer(true);
  } else if (cause == Cause::kEvicted && !leased && CanWaitForHeartbeat(replica.slot)) {
    KVTARN_REACHED("free_waits_for_heartbeat");
    EraseFreed();
    tenure_.Commit(SetGhost{replica.id, {.key = key, .stays = Ghost::Until::kFreedOrNodeGone, .node = node}});
    attachments_.NodeOf(replica.slot).frees_due.emplace_back(tenure_.shard(), replica.id);
    // One heartbeat brings the node its FREE, and the next one confirms it.
    lagging_.Set(tenure_.now() + 2 * tenure_.timing().node_heartbeat + tenure_.timing().verdict_wait,
                 replica.id);
  } else {
    Condemn(key, replica.id, node, cause, leased ? record.leased_until : kLongAgo);
  }
}

bool Removals::CanWaitForHeartbeat(Slot slot) const {
  return attachments_.IsReachable(slot) && attachments_.NodeOf(slot).unhurried &&
         attachments_.NodeOf(slot).frees_due.size() < kMaxFreesDue;
}

void Removals::SendDueFree(NodeId node, ReplicaId replica) {
  const auto ghost = tenure_.index().ghosts().find(replica);
  const std::optional<Slot> slot = attachments_.OpenOf(node);
  if (!slot || ghost == tenure_.index().ghosts().end() || !ghost->second.condemned()) return;
  if (FreeAt(ghost->second) > tenure_.now()) return;
  attachments_.TellVerdict(*slot, ghost->second.key, replica, wire::Verdict::FREE);
}

void Removals::Condemn(const Key& key, ReplicaId replica, const std::string& node, Cause cause,
                       Instant leased_until) {
  EraseFreed();
  const bool barred = cause == Cause::kRemoved || cause == Cause::kDamaged;
  const auto stays = barred ? Ghost::Until::kFreed : Ghost::Until::kFreedOrNodeGone;
  tenure_.Commit(SetGhost{replica, {.key = key, .leased_until = leased_until, .stays = stays, .node = node}});
  if (const std::optional<Slot> slot = SlotOf(node); slot && attachments_.IsOpen(*slot))
    return Remind(replica);
  reminders_.emplace(FreeAt(replica), replica);  // An inventory may have opened it by the end of this turn.
}

bool Removals::Freed(ReplicaId replica, const std::string& node) {
  const auto ghost = tenure_.index().ghosts().find(replica);
  if (ghost == tenure_.index().ghosts().end() || ghost->second.node != node) return false;
  if (FreeAt(ghost->second) <= tenure_.now()) freed_.insert(replica);
  return true;
}

void Removals::EraseFreed() {
  for (const ReplicaId replica : std::exchange(freed_, {})) tenure_.Commit(EraseGhost{replica});
}

Instant Removals::FreeAt(const Ghost& ghost) const {
  return std::max(*tenure_.index().grace_until(), ghost.leased_until);
}

Instant Removals::FreeAt(ReplicaId replica) const {
  const Index& index = tenure_.index();
  const auto ghost = index.ghosts().find(replica);
  return ghost == index.ghosts().end() ? *index.grace_until() : FreeAt(ghost->second);
}

std::optional<Removals::Departure> Removals::Recall(const Key& key) const {
  const auto found = std::ranges::find(departures_, key, &Departure::key);
  return found == departures_.end() ? std::nullopt : std::optional(*found);
}

Instant Removals::Poll() {
  const Instant now = tenure_.now();
  for (Timers<ReplicaId>* timers : {&repeats_, &lagging_, &stranded_}) {
    while (const std::optional<ReplicaId> replica = timers->TakeDue(now)) {
      if (tenure_.index().ghosts().contains(*replica)) reminders_.emplace(now, *replica);
    }
  }
  for (int i = 0; i < kRemindersPerTurn && !reminders_.empty() && reminders_.begin()->first <= now; ++i) {
    if (!tenure_.Admits(Tenure::Priority::kBackground)) return now + tenure_.timing().copy_heartbeat;
    const ReplicaId replica = reminders_.begin()->second;
    reminders_.erase(reminders_.begin());
    Remind(replica);
  }
  return reminders_.empty() ? kNever : std::max(reminders_.begin()->first, now + 1ms);
}

std::optional<Slot> Removals::SlotOf(const std::string& node) const {
  const std::optional<NodeId> id = tenure_.fleet().Find(node);
  return id ? attachments_.CurrentOf(*id) : std::nullopt;
}

void Removals::Remind(ReplicaId replica) {
  if (freed_.contains(replica)) return EraseFreed();
  const auto found = tenure_.index().ghosts().find(replica);
  if (found == tenure_.index().ghosts().end() || !found->second.condemned()) return;
  if (FreeAt(replica) > tenure_.now()) return void(reminders_.emplace(FreeAt(replica), replica));

  const Ghost& ghost = found->second;
  const std::optional<Slot> slot = SlotOf(ghost.node);
  if (!slot) {
    KVTARN_REACHED("condemned_replica_outlives_its_node");
    // If the node returns, its inventory will offer the replica, and that must not undo a Remove.
    const bool stays = ghost.stays == Ghost::Until::kFreed && stranded_.size() < kMaxStranded &&
                       !KVTARN_MUTANT("removal_forgotten_with_node");
    if (stays) return stranded_.Set(tenure_.now() + tenure_.timing().grace, replica);
    return tenure_.Commit(EraseGhost{replica});
  }
  if (attachments_.IsReachable(*slot))
    attachments_.TellVerdict(*slot, ghost.key, replica, wire::Verdict::FREE);
  repeats_.Set(tenure_.now() + tenure_.timing().verdict_wait, replica);
}

}  // namespace kvtarn::meta
