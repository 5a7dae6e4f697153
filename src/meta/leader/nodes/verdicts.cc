// Keeping a node and the index agreed on one replica: the leader's verdict when it is asked, and the node's
// report.
#include "base/log.h"
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {

// A node that has sealed a replica cannot tell a writer that died from a verdict that was lost (R2):
//   1. The writer publishes. The leader lists the replica, and its PUBLISHED is lost on the way to the node.
//   2. A reader is granted a lease on it.
//   3. The node has heard nothing for a while. If it freed the replica now, it would break that lease.
// So the node asks, and there are three answers. PUBLISHED, if the replica is listed. PENDING, if a live
// ticket may yet list it, or a lease from when it was listed may still run. Otherwise FREE, which no publish
// can contradict: a ticket never comes back to life, and no other leader can publish it.
void GiveVerdict(Leader& leader, Slot from, const Key& key, ReplicaId replica) {
  const auto tell = [&](wire::Verdict::Outcome outcome) -> wire::Verdict& {
    return leader.sessions.TellVerdict(from, key, replica, outcome);
  };
  const std::optional<Record> record = leader.removals.Find(key);
  if (record && record->Find(replica) != nullptr)
    return void(leader.sessions.TellVerdict(from, record->object, replica, wire::Verdict::PUBLISHED));

  const Ticket* ticket = leader.claims.Live(key);
  const bool claimed =
      ticket != nullptr && std::ranges::count(ticket->targets, replica, &Ticket::Target::replica) > 0;
  if (claimed || KVTARN_MUTANT("tickets_never_die") || leader.copies.HasTicket(key, replica) ||
      leader.removals.FreeAt(replica) > leader.leadership.now()) {
    return tell(wire::Verdict::PENDING).set_claimed(claimed);
  }
  KVTARN_REACHED("ticket_called_dead");
  tell(wire::Verdict::FREE);
}

void Report(Leader& leader, Slot from, const wire::ReplicaReport& report) {
  const Key key = FromWire(report.key());
  const ReplicaId id{report.replica()};
  const std::string& node = leader.sessions.NodeOf(from).name;
  if (report.state() == wire::ReplicaReport::LINGERING) return leader.removals.Lingers(id, node);
  for (Rechecks* rechecks : {&leader.rechecks, &leader.readers_rechecks}) rechecks->Hear(key, id, report);
  if (report.state() == wire::ReplicaReport::HELD) {
    leader.confirmations.Held(key, id);
    leader.removals.dropped_members().Hear(key, id, report.dropped());
    return leader.drains.Resume(key);
  }
  const bool seal_was_false = leader.confirmations.NotHeld(key, id);

  const bool damaged = report.state() == wire::ReplicaReport::DAMAGED;
  if (!damaged && leader.removals.Freed(id, node)) return;
  std::optional<Record> record = leader.removals.Find(key);
  const Replica* replica = record ? record->Find(id) : nullptr;
  if (replica == nullptr && damaged) return GiveVerdict(leader, from, key, id);
  if (replica == nullptr || replica->slot != from) return;

  KVTARN_REACHED("replica_reported_bad");
  KVTARN_LOG(kWarn, "a node has lost a replica", {"key", ToString(key)}, {"node", node},
             {"state", damaged ? "damaged" : "missing"});
  if (seal_was_false) leader.copies.BlameWriter(record->object);
  leader.removals.DropOne(*record, damaged ? Cause::kDamaged : Cause::kLost, id);
}

}  // namespace kvtarn::meta
