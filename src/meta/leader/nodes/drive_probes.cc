#include "meta/leader/nodes/drive_probes.h"

#include "wire/version.h"

namespace kvtarn::meta {
namespace {

// A round looks at no more of the index than this, so that it holds up no lookup for long.
constexpr uint32_t kRowsPerRound = 32'768;
constexpr uint64_t kMostDrives = 8;

// A node of 0.2.0 with n drives puts a replica on number `key.low % n`, and does not say what n is. So this
// has a bit for the key's drive under each n.
uint64_t DrivesOf(const Key& key) {
  uint64_t bits = 0;
  for (uint64_t n = 1, first = 0; n <= kMostDrives; first += n++)
    bits |= uint64_t{1} << (first + key.low % n);
  return bits;
}

}  // namespace

Instant DriveProbes::Poll(Leaders leaders) {
  // A node says nothing of a replica that it has freed meanwhile.
  if (shared_state_.now >= next_review_) {
    next_review_ = shared_state_.now + shared_state_.timing.resend;
    absl::erase_if(unanswered_, [&](const auto& probe) {
      const Key& key = probe.second.key;
      const auto& leader = leaders[Raw(ShardOf(key, shared_state_.shard_count))];
      if (!leader) return false;
      const std::optional<Record> record = leader->leadership.index().Find(key);
      return !record || record->Find(probe.first) == nullptr;
    });
  }
  const Instant due =
      began_at_ + (unanswered_.empty() ? shared_state_.timing.resend : shared_state_.timing.claim_term);
  if (!wanted_) return kNever;
  if (shared_state_.now < due) return due;
  wanted_ = false;
  BeginRound(leaders);
  return kNever;
}

bool DriveProbes::NeedsProbes(NodeId id) const {
  const Node& node = shared_state_.fleet[id];
  return node.reachable() && node.protocol_version < wire::kDriveProbesVersion && node.stats.ssd_bytes() > 0;
}

void DriveProbes::BeginRound(Leaders leaders) {
  ++rounds_;
  began_at_ = shared_state_.now;
  earlier_arrears_ = Arrears();
  unanswered_.clear();
  absl::btree_map<NodeId, uint64_t> covered;
  for (uint32_t i = 0; i < shared_state_.fleet.size(); ++i) {
    if (NeedsProbes(NodeId{i})) covered[NodeId{i}] = 0;
  }
  if (covered.empty()) return;

  for (const auto& leader : leaders) {
    if (!leader) continue;
    const RecordTable& records = leader->leadership.index().records();
    const uint64_t rows = std::min<uint64_t>(records.end(), kRowsPerRound / shared_state_.shards_led);
    for (uint64_t row = 0; row < rows; ++row) {
      const auto position = static_cast<RecordTable::Position>(row * records.end() / rows);
      if (!records.Holds(position)) continue;
      const Record record = records.At(position);
      const uint64_t drives = DrivesOf(record.object.key);
      for (const Replica& replica : record.replicas) {
        if (replica.tier != Tier::kSsd || !leader->sessions.IsReachable(replica.slot)) continue;
        const auto node = covered.find(leader->sessions.NodeIdOf(replica.slot));
        if (node == covered.end() || (drives & ~node->second) == 0) continue;
        node->second |= drives;
        unanswered_[replica.id] = {node->first, record.object.key};
        leader->sessions.TellVerdict(replica.slot, record.object, replica.id, wire::Verdict::RECHECK);
      }
    }
  }
}

absl::btree_map<NodeId, uint32_t> DriveProbes::Arrears() const {
  absl::btree_map<NodeId, uint32_t> arrears;
  for (const auto& [replica, probe] : unanswered_) {
    const auto earlier = earlier_arrears_.find(probe.node);
    arrears[probe.node] = 1 + (earlier == earlier_arrears_.end() ? 0 : earlier->second);
  }
  return arrears;
}

void DriveProbes::Report(wire::MetaStatus& status) const {
  (*status.mutable_counters())["drive_probe_rounds"] = rounds_;
  const auto arrears = Arrears();
  if (arrears.empty()) return;
  for (wire::NodeStatus& node : *status.mutable_nodes()) {
    const std::optional<NodeId> id = shared_state_.fleet.Find(node.name());
    if (id && arrears.contains(*id)) node.set_drives_probing(arrears.at(*id));
  }
}

}  // namespace kvtarn::meta
