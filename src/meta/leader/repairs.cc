#include "meta/leader/repairs.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr uint32_t kMaxRepairsPerServer = 256;
constexpr uint32_t kMaxRepairsPerNode = 2;
constexpr size_t kMaxQueued = 256;
constexpr uint32_t kRowsPerStep = 4'096;
constexpr size_t kJobsPerStep = 32;

}  // namespace

void Repairs::MakeWayFor(const Key& key, ReplicaId leaving) { Enqueue({key, leaving}); }

void Repairs::TryToBypass(const Key& key, ReplicaId slow) {
  if (tenure_.rebuilding() || !tenure_.Admits(Tenure::Priority::kBackground)) return;
  if (tenure_.commons().repairs < kMaxRepairsPerServer) Start({key, slow});
}

bool Repairs::CanSpare(const Record& record, Slot slot) const {
  const auto stays = [&](const Replica& replica) {
    return replica.slot != slot && attachments_.IsOpen(replica.slot) &&
           attachments_.NodeOf(replica.slot).takes_replicas();
  };
  return CountHolders(record.replicas, stays) >= record.object.wanted_replicas;
}

// During a rebuild most records are short only because an inventory has yet to come.
Instant Repairs::due() const {
  if (!queue_.empty()) return tenure_.now();
  if (tenure_.index().short_records() == 0) return kNever;
  return std::max(next_search_, *tenure_.index().grace_until());
}

bool Repairs::Searching() const {
  return tenure_.index().short_records() > 0 && !tenure_.rebuilding() && tenure_.now() >= next_search_;
}

void Repairs::Step() {
  if (Searching()) Search();
  for (size_t jobs = std::min(queue_.size(), kJobsPerStep); jobs > 0; --jobs) {
    if (tenure_.commons().repairs >= kMaxRepairsPerServer) return;
    const Job job = queue_.front();
    queue_.pop_front();
    if (Start(job)) {
      queued_.erase(job.key);
    } else {
      queue_.push_back(job);
    }
  }
}

// A copy that fails, or finds no node, is simply found again by the next pass.
void Repairs::Search() {
  const RecordTable& records = tenure_.index().records();
  for (uint32_t rows = 0; rows < kRowsPerStep && queue_.size() < kMaxQueued; ++rows, ++cursor_) {
    if (cursor_ >= records.end()) {
      cursor_ = 0;
      next_search_ = tenure_.now() + tenure_.timing().claim_term;
      return;
    }
    if (!records.Holds(cursor_)) continue;
    const Record record = records.At(cursor_);
    if (NeedsCopy(record, ReplicaId{})) Enqueue({record.object.key});
  }
}

void Repairs::Enqueue(const Job& job) {
  if (queue_.size() < kMaxQueued && queued_.insert(job.key).second) queue_.push_back(job);
}

// A replica on an absent node is not yet lost, so it is not replaced.
bool Repairs::NeedsCopy(const Record& record, ReplicaId leaving) const {
  if (const Replica* replica = record.Find(leaving)) return !CanSpare(record, replica->slot);
  const auto held = [&](const Replica& replica) { return !attachments_.IsEnded(replica.slot); };
  return CountHolders(record.replicas, held) < record.object.wanted_replicas;
}

bool Repairs::Start(const Job& job) {
  const std::optional<Record> record = removals_.Find(job.key);
  if (!record || !NeedsCopy(*record, job.leaving) || copies_.IsRepairing(job.key)) return true;

  const Fleet& fleet = tenure_.fleet();
  const auto load = [&](const Replica& replica) {
    return std::pair(attachments_.NodeOf(replica.slot).repairs, replica.tier);
  };
  const Replica* source = nullptr;
  absl::InlinedVector<NodeId, 4> holders;
  for (const Replica& replica : record->replicas) {
    const NodeId holder = attachments_.NodeIdOf(replica.slot);
    if (!fleet[holder].draining) holders.push_back(holder);
    if (attachments_.IsReachable(replica.slot) && (!source || load(replica) < load(*source)))
      source = &replica;
  }
  if (source == nullptr) return true;
  if (load(*source).first >= kMaxRepairsPerNode) return false;

  const NodeId source_node = attachments_.NodeIdOf(source->slot);
  const auto suits = [&](NodeId node) {
    const wire::NodeStats& stats = fleet[node].stats;
    const bool declines = stats.ssd_ailing() && stats.memory_used_bytes() + record->object.size_bytes >
                                                    stats.memory_bytes() / 8 * 7;
    return node != source_node && attachments_.OpenOf(node) && !declines;
  };
  // On a full node a repair saves one object at the cost of another, so a node with room comes first.
  const auto has_room = [&](NodeId node) {
    const auto shares_rack = [&](NodeId holder) { return fleet[holder].rack == fleet[node].rack; };
    return fleet[node].stats.eviction_age_us() == 0 && !fleet[node].slow && suits(node) &&
           (fleet[node].rack.empty() || std::ranges::none_of(holders, shares_rack));
  };
  Placement& placement = tenure_.commons().placement;
  auto target = placement.Choose(record->object.size_bytes, holders, has_room);
  if (!target) target = placement.Choose(record->object.size_bytes, holders, suits);
  if (!target) {
    KVTARN_REACHED("repair_finds_no_node");
    if (job.leaving != ReplicaId{} && fleet[source_node].draining)
      KVTARN_LOG(kWarn, "a drain is stuck: no other node can take its replicas");
    return true;
  }
  if (fleet[*target].repairs >= kMaxRepairsPerNode) return false;
  // The copy lands in memory, as a Put does, and its node demotes it.
  copies_.Order(record->object, *source, *attachments_.OpenOf(*target), Tier::kMemory,
                wire::CopyOrder::REPAIR);
  return true;
}

}  // namespace kvtarn::meta
