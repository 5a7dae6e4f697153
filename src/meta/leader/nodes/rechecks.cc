#include "meta/leader/nodes/rechecks.h"

#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

// For each shard. All the checks of 64 shards may fall on one node, which has just returned, and it queues
// 256.
constexpr size_t kMaxChecks = 4;

}  // namespace

bool Rechecks::IsChecking(const Key& key) {
  absl::erase_if(checks_, [&](const auto& check) { return check.second.ends_at <= leadership_.now(); });
  return checks_.contains(key);
}

bool Rechecks::Begin(const Object& object, const Replicas& replicas, Sound sound) {
  if (IsChecking(object.key) || checks_.size() >= kMaxChecks) return false;
  Check& check = checks_[object.key] = {.reports = Reports(replicas.size()),
                                        .sound = std::move(sound),
                                        .ends_at = leadership_.now() + leadership_.timing().grace};
  for (const Replica& replica : replicas) {
    check.unanswered.push_back(replica.id);
    sessions_.TellVerdict(replica.slot, object, replica.id, wire::Verdict::RECHECK);
  }
  return true;
}

void Rechecks::Hear(const Key& key, ReplicaId replica, const wire::ReplicaReport& report) {
  const auto found = checks_.find(key);
  if (found == checks_.end()) return;
  Check& check = found->second;
  const auto asked = std::ranges::find(check.unanswered, replica);
  if (asked == check.unanswered.end()) return;
  if (report.state() != wire::ReplicaReport::HELD) return void(checks_.erase(found));
  if (!report.has_verified_sum()) return;  // It answers something else.

  check.reports[asked - check.unanswered.begin()] = report;
  *asked = ReplicaId{};
  if (std::ranges::count(check.unanswered, ReplicaId{}) < std::ssize(check.unanswered)) return;
  const Check done = std::move(checks_.extract(found).mapped());
  done.sound(done.reports);
}

}  // namespace kvtarn::meta
