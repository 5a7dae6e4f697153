#include "meta/index/apply_queue.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kEntriesAtOnce = 32;

const Key* KeyOf(const Entry& entry) {
  if (const auto* lease = std::get_if<Lease>(&entry)) return &lease->key;
  if (const auto* set = std::get_if<SetRecord>(&entry)) return &set->record.object.key;
  if (const auto* erase = std::get_if<EraseRecord>(&entry)) return &erase->key;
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
  while (!entries.empty()) {
    std::optional<Entry> entry = Decode(learned_at, entries);
    if (!entry) return false;
    PlantBugs(*entry);
    queued_.push_back({&index, learned_at, *std::move(entry)});
    if (queued_.size() == kEntriesAtOnce) Flush();
  }
  return true;
}

void ApplyQueue::Flush() {
  Prefetcher prefetcher;
  for (const Queued& queued : queued_) {
    if (const Key* key = KeyOf(queued.entry)) prefetcher.Add(queued.index->records(), *key);
  }
  prefetcher.Finish();
  for (const Queued& queued : queued_) queued.index->Apply(queued.learned_at, queued.entry);
  queued_.clear();
}

}  // namespace kvtarn::meta
