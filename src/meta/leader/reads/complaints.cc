// Bad replicas (R4). A reader's complaint proves nothing, since its own buffer may be at fault, and one
// reader must not be able to take an object from all the others. So it only has nodes recheck what they hold.
// What they report goes to verdicts.cc.
#include "base/log.h"
#include "base/parity.h"
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxComplaints = 256;

// A recheck reads the whole replica, and 900 readers may complain of the same one.
bool IsNews(Leader& leader, ReplicaId replica) {
  const Instant now = leader.leadership.now();
  absl::erase_if(leader.complaints, [&](const auto& complaint) { return complaint.second <= now; });
  return leader.complaints.size() < kMaxComplaints &&
         leader.complaints.emplace(replica, now + leader.leadership.timing().verdict_wait).second;
}

// The replica has the sum that it was sealed with, but that is not what the object's checksum was made from.
void DropWrongReplica(Leader& leader, Record& record, const Replica& replica) {
  KVTARN_REACHED("replica_of_wrong_object");
  KVTARN_LOG(kWarn, "dropping a replica that does not match its object's checksum",
             {"key", ToString(record.object.key)}, {"node", leader.sessions.NodeOf(replica.slot).name});
  // Data pieces that are each sound and do not add up together leave nothing to repair from.
  if (record.object.has_parity() && !record.object.IsParity(replica.id))
    return leader.removals.DropAll(record, Cause::kDamaged);
  leader.copies.BlameWriter(record.object);
  leader.removals.DropOne(record, Cause::kDamaged, replica.id);
}

// The replicas from whose sums the object's checksum can be made: the one whole copy, or each data piece in
// order. Empty if they are not all at hand. The repair of a missing piece makes the same comparison.
Replicas Summands(const Leader& leader, const Record& record, const Replica& accused) {
  if (!record.object.has_parity()) return {accused};
  Replicas pieces;
  for (uint32_t piece = 0; piece < record.object.data_pieces; ++piece) {
    const auto replica = std::ranges::find_if(record.replicas, [&](const Replica& each) {
      return record.object.PieceOf(each.id) == piece && leader.sessions.IsReachable(each.slot);
    });
    if (replica == record.replicas.end()) return {};
    pieces.push_back(record.object.PieceOf(accused.id) == piece ? accused : *replica);
  }
  return pieces;
}

bool AddsUp(const Checksum& checksum, std::span<const Checksum> sums, const Checksum& binding) {
  return sums.size() > 1 ? MatchesPieces(checksum, sums) : ChecksumOf(sums, binding) == checksum;
}

// The run as a whole is what its writer said, so only the key that does not add up goes.
void DropWrongMember(Leader& leader, Record& record, const wire::Complaint& complaint,
                     const Rechecks::Reports& reports) {
  const uint32_t place = complaint.member();
  if (place >= record.object.member_count || (record.live() & OnlyMember(place)) == 0 ||
      !(record.object.has_parity() || complaint.has_binding()))
    return;
  std::vector<Checksum> sums;
  for (const wire::ReplicaReport& report : reports) {
    if (std::cmp_less_equal(report.member_sums_size(), place)) return;
    sums.push_back(FromWire(report.member_sums(static_cast<int>(place))));
  }
  const Object run = leader.leadership.index().WithList(record.object);
  if (AddsUp(run.members.list()[place].checksum, sums, FromWire(complaint.binding()))) return;
  KVTARN_LOG(kWarn, "dropping a key that does not match its checksum", {"key", ToString(run.KeyAt(place))});
  leader.bars.DropForGood(record, Cause::kDamaged, OnlyMember(place));
}

// No recheck of a single replica finds an object whose writer gave it a wrong checksum. Its key would then be
// a miss for every reader, and "exists" for every writer, for as long as it was hot. Returns whether the
// nodes have been asked.
bool AddUp(Leader& leader, const Record& record, const Replica& accused, const wire::Complaint& complaint) {
  const Object& object = record.object;
  const Replicas summands = Summands(leader, record, accused);
  if (summands.empty() || !(object.has_parity() || object.is_run() || complaint.has_binding())) return false;
  const auto compare = [&leader, object, first = summands.front().id,
                        complaint](const Rechecks::Reports& reports) {
    std::optional<Record> latest = leader.removals.Find(object.key);
    const Replica* replica = latest ? latest->Find(first) : nullptr;
    if (replica == nullptr) return;
    std::vector<Checksum> sums;
    for (const wire::ReplicaReport& report : reports) sums.push_back(FromWire(report.verified_sum()));
    // Once members may have been erased, only the others add up.
    if (latest->dropped == 0 &&
        !AddsUp(object.checksum, sums, object.is_run() ? kRunBinding : FromWire(complaint.binding())))
      return DropWrongReplica(leader, *latest, Replica(*replica));
    DropWrongMember(leader, *latest, complaint, reports);
  };
  return leader.readers_rechecks.Begin(object, summands, compare);
}

// Nor does any recheck find packed bytes that their writer got wrong. A holder reads them all, and tries.
void HaveUnpacked(Leader& leader, const Record& record, const Replica& accused,
                  const wire::Complaint& complaint) {
  const Replicas summands = Summands(leader, record, accused);
  if (summands.empty() || !record.object.is_packed() ||
      !(record.object.has_parity() || complaint.has_binding()))
    return;
  const Address& holder = leader.sessions.NodeOf(accused.slot).connection;
  wire::UnpackOrder& order =
      *leader.leadership.shared_state().outbox.To(holder).add_trial_orders()->mutable_unpack();
  ToWire(record.object, order.mutable_object());
  for (const Replica& piece : summands)
    ToWire(piece, leader.sessions.NodeOf(piece.slot).address, order.add_pieces());
  *order.mutable_complaint() = complaint;
}

// The node's word counts only if what it read is what the writer's checksum was made from.
void DropUnpackable(Leader& leader, Record& record, const wire::Complaint& finding) {
  const Object object = leader.leadership.index().WithList(record.object);
  const uint32_t place = finding.member();
  if (!object.is_packed() || place >= object.key_count() || (record.live() & OnlyMember(place)) == 0 ||
      std::cmp_not_equal(finding.sums_size(), object.data_pieces))
    return;
  std::vector<Checksum> sums;
  for (const wire::Checksum& sum : finding.sums()) sums.push_back(FromWire(sum));
  const Checksum& checksum = object.is_run() ? object.members.list()[place].checksum : object.checksum;
  if (!AddsUp(checksum, sums, FromWire(finding.binding()))) return;
  KVTARN_LOG(kWarn, "dropping a key whose bytes do not unpack", {"key", ToString(object.KeyAt(place))});
  object.is_run() ? leader.bars.DropForGood(record, Cause::kDamaged, OnlyMember(place))
                  : leader.removals.DropAll(record, Cause::kDamaged);
}

}  // namespace

void Complain(Leader& leader, const wire::Complaint& complaint, bool from_node) {
  Counters& counters = leader.leadership.counters();
  const Key key = FromWire(complaint.key());
  ++counters.complaints;
  std::optional<Record> record = leader.removals.Find(key);
  const Replica* listed = record ? record->Find(ReplicaId{complaint.replica()}) : nullptr;
  if (listed == nullptr) return;
  const Replica replica = *listed;
  counters.complaints_under_lease += record->leased_until > leader.leadership.now();
  if (complaint.wrong_object() && from_node) {
    // The member may have been dropped, and erased from some sources, since the repair was ordered.
    if (complaint.member() < kMaxRunMembers && (record->dropped & OnlyMember(complaint.member())) != 0)
      return;
    return DropWrongReplica(leader, *record, replica);
  }
  if (complaint.does_not_unpack() && from_node) return DropUnpackable(leader, *record, complaint);

  // While a publish awaits its nodes, they are being asked anyway.
  if (!leader.sessions.IsOpen(replica.slot) || leader.confirmations.IsAwaiting(key) ||
      !IsNews(leader, replica.id))
    return;
  if (complaint.does_not_unpack()) return HaveUnpacked(leader, *record, replica, complaint);
  KVTARN_REACHED("replica_rechecked");
  if (complaint.does_not_add_up() && AddUp(leader, *record, replica, complaint)) return;
  leader.sessions.TellVerdict(replica.slot, record->object, replica.id, wire::Verdict::RECHECK);
}

}  // namespace kvtarn::meta
