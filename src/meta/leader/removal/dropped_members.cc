#include "meta/leader/removal/dropped_members.h"

namespace kvtarn::meta {
namespace {

// A step reads one bit of each row.
constexpr uint32_t kRowsPerStep = 1024;
constexpr Duration kStepPeriod = 10ms;
constexpr uint32_t kServersRunsPerTurn = 64;

}  // namespace

void DroppedMembers::Add(const Key& run) {
  const auto [found, added] = runs_.try_emplace(run);
  found->second.clear();
  if (added) timers_.Set(leadership_.now() + leadership_.timing().claim_term, run);
}

void DroppedMembers::Hear(const Key& run, ReplicaId replica, MemberSet known) {
  const auto found = known == 0 ? runs_.end() : runs_.find(run);
  if (found == runs_.end() || std::ranges::count(found->second, replica) > 0) return;
  const std::optional<Record> record = leadership_.index().Find(run);
  if (record && record->Find(replica) != nullptr && (record->dropped & ~known) == 0)
    found->second.push_back(replica);
}

void DroppedMembers::LookThroughSome() {
  const RecordTable& records = leadership_.index().records();
  next_look_ = leadership_.now() + kStepPeriod;
  for (uint32_t rows = 0; rows < kRowsPerStep && unseen_ > 0; ++rows) {
    --unseen_;
    if (unseen_ < records.end() && records.HasDropped(unseen_)) Add(records.At(unseen_).object.key);
  }
}

bool DroppedMembers::Tell(const Key& run) {
  const std::optional<Record> record = leadership_.index().Find(run);
  if (!record || record->dropped == 0) return true;
  bool all_know = true;
  for (const Replica& replica : record->replicas) {
    if (sessions_.IsEnded(replica.slot) || std::ranges::count(runs_.at(run), replica.id) > 0) continue;
    all_know = false;
    if (sessions_.IsReachable(replica.slot))
      sessions_.TellVerdict(replica.slot, record->object, replica.id, wire::Verdict::PUBLISHED);
  }
  return all_know;
}

Instant DroppedMembers::Poll() {
  const Instant now = leadership_.now();
  if (unseen_ > 0 && now >= next_look_) LookThroughSome();
  const uint32_t most = std::max(kServersRunsPerTurn / leadership_.shared_state().shards_led, 1U);
  for (uint32_t told = 0; told < most && timers_.next() <= now; ++told) {
    if (!leadership_.Admits(Leadership::Priority::kBackground))
      return now + leadership_.timing().copy_heartbeat;
    const Key run = timers_.TakeDue(now).value();
    Tell(run) ? void(runs_.erase(run)) : timers_.Set(now + leadership_.timing().claim_term, run);
  }
  return std::min(std::max(timers_.next(), now + 1ms), unseen_ > 0 ? next_look_ : kNever);
}

}  // namespace kvtarn::meta
