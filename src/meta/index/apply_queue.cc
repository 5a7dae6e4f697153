#include "meta/index/apply_queue.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kEntriesAtOnce = 32;
constexpr size_t kBatchBytes = 16 << 10;
// If the executor is this far behind, Add waits for it. So a Flush never has more than milliseconds of work.
constexpr size_t kMostGatheredBytes = 1 << 20;

const Key* KeyOf(const Entry& entry) {
  if (const auto* lease = std::get_if<Lease>(&entry)) return &lease->key;
  if (const auto* set = std::get_if<SetRecord>(&entry)) return &set->record.object.key;
  if (const auto* erase = std::get_if<EraseRecord>(&entry)) return &erase->key;
  if (const auto* list = std::get_if<ListReplica>(&entry)) return &list->key;
  return nullptr;
}

// The deliberate bugs by which a backup comes to differ from its leader.
void PlantBugs(Entry& entry) {
  if (auto* lease = std::get_if<Lease>(&entry); lease && KVTARN_MUTANT("leases_dropped_at_failover"))
    lease->until = kLongAgo;
  if (auto* grace = std::get_if<SetGrace>(&entry); grace && KVTARN_MUTANT("grace_not_inherited"))
    grace->until = kLongAgo;
  if (auto* set = std::get_if<SetRecord>(&entry); set && KVTARN_MUTANT("lease_stretched_by_copying"))
    set->record.leased_until += 1s;
}

}  // namespace

bool ApplyQueue::Add(Instant learned_at, Index& index, std::string_view entries) {
  if (!AreEntries(entries)) return false;
  gathered_.parts.push_back({&index, learned_at, entries.size()});
  gathered_.entries.append(entries);
  if (gathered_.entries.size() < kBatchBytes) return true;
  if (!executor_) return Flush(), true;

  if (applied_.valid()) {
    const bool busy = applied_.wait_for(0s) != std::future_status::ready;
    if (busy && gathered_.entries.size() < kMostGatheredBytes) return true;
    applied_.get();
  }
  std::swap(gathered_, handed_over_);
  std::packaged_task<void()> task([this] { handed_over_.Apply(); });
  applied_ = task.get_future();
  executor_(std::move(task));
  return true;
}

void ApplyQueue::Flush() {
  if (applied_.valid()) applied_.get();
  gathered_.Apply();
}

void ApplyQueue::Batch::Apply() {
  absl::InlinedVector<std::pair<const Part*, Entry>, kEntriesAtOnce> decoded;
  const auto apply_decoded = [&] {
    Prefetcher prefetcher;
    for (const auto& [part, entry] : decoded) {
      if (const Key* key = KeyOf(entry)) prefetcher.Add(part->index->records(), *key);
    }
    prefetcher.Finish();
    for (const auto& [part, entry] : decoded) part->index->Apply(part->learned_at, entry);
    decoded.clear();
  };

  std::string_view rest = entries;
  for (const Part& part : parts) {
    for (const size_t end = rest.size() - part.size_bytes; rest.size() > end;) {
      PlantBugs(decoded.emplace_back(&part, Decode(part.learned_at, rest).value()).second);
      if (decoded.size() == kEntriesAtOnce) apply_decoded();
    }
  }
  apply_decoded();
  parts.clear();
  entries.clear();
}

}  // namespace kvtarn::meta
