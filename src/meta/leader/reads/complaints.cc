// Bad replicas (R4): a reader complains, and the node is told to recheck. Its report goes to verdicts.cc.
#include "base/log.h"
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxRechecks = 256;

// A recheck reads the whole replica, and 900 readers may complain of the same one.
bool MayRecheck(Leader& leader, ReplicaId replica) {
  const Instant now = leader.leadership.now();
  absl::erase_if(leader.rechecks, [&](const auto& recheck) { return recheck.second <= now; });
  return leader.rechecks.size() < kMaxRechecks &&
         leader.rechecks.emplace(replica, now + leader.leadership.timing().verdict_wait).second;
}

}  // namespace

void Complain(Leader& leader, const wire::Complaint& complaint) {
  Counters& counters = leader.leadership.counters();
  const Key key = FromWire(complaint.key());
  ++counters.complaints;
  std::optional<Record> record = leader.removals.Find(key);
  const Replica* replica = record ? record->Find(ReplicaId{complaint.replica()}) : nullptr;
  if (replica == nullptr) return;
  counters.complaints_under_lease += record->leased_until > leader.leadership.now();

  if (complaint.wrong_object()) {
    KVTARN_REACHED("replica_of_wrong_object");
    KVTARN_LOG(kWarn, "dropping a replica that does not match its object's checksum", {"key", ToString(key)},
               {"node", leader.sessions.NodeOf(replica->slot).name});
    // Data pieces that are each sound and do not add up together leave nothing to repair from.
    if (record->object.has_parity() && !record->object.IsParity(replica->id))
      return leader.removals.DropAll(*record, Cause::kDamaged);
    return leader.removals.DropOne(*record, Cause::kDamaged, replica->id);
  }
  // While a publish awaits its nodes, they are being asked anyway.
  if (leader.sessions.IsOpen(replica->slot) && !leader.confirmations.IsAwaiting(key) &&
      MayRecheck(leader, replica->id)) {
    KVTARN_REACHED("replica_rechecked");
    leader.sessions.TellVerdict(replica->slot, record->object, replica->id, wire::Verdict::RECHECK);
  }
}

}  // namespace kvtarn::meta
