#include "meta/leader/removal/erasures.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr int kRunsPerStep = 2;

}  // namespace

Instant Erasures::Poll() {
  UnerasedRuns& runs = leadership_.unerased_runs();
  const Instant now = leadership_.now();
  if (runs.empty() || KVTARN_MUTANT("members_not_erased")) return kNever;
  if (now < due_) return due_;
  due_ = now + leadership_.timing().resend;
  if (leadership_.rebuilding() || !leadership_.Admits(Leadership::Priority::kBackground)) return due_;
  for (int i = 0; i < kRunsPerStep; ++i) {
    const auto run = runs.lower_bound(next_);
    const Key key = (run != runs.end() ? run : runs.begin())->first;
    if (Review(key)) runs.erase(key);
    const auto after = runs.upper_bound(key);
    next_ = after != runs.end() ? after->first : Key{};
    if (after == runs.end()) return due_ = now + leadership_.timing().verdict_wait;
  }
  return due_;
}

bool Erasures::Review(const Key& key) {
  const std::optional<Record> record = removals_.Find(key);
  if (!record) return true;
  auto& erased = leadership_.unerased_runs()[key].erased;
  absl::erase_if(erased, [&](const auto& entry) { return record->Find(entry.first) == nullptr; });
  bool done = true;
  for (const Replica& replica : record->replicas) {
    if ((record->dropped & ~erased[replica.id]) == 0) continue;
    done = false;
    if (sessions_.IsReachable(replica.slot) && !sessions_.NodeOf(replica.slot).restarting())
      copies_.OrderErasure(record->object, replica);
  }
  return done;
}

}  // namespace kvtarn::meta
