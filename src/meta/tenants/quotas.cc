#include "meta/tenants/quotas.h"

#include "base/check.h"
#include "base/key.h"
#include "base/namespaces.h"
#include "base/probe.h"
#include "meta/index/record.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kReportEvery = 10ms;
// Lookups wait for eviction, so it is rationed, in units of one look at an object. Each object that is added
// pays for two evictions, which keeps up with any rate of Puts. What remains, as after a limit has been cut,
// is background work.
constexpr uint64_t kWorkOfEviction = 8;
constexpr uint64_t kWorkPerStep = 8 * kWorkOfEviction;
constexpr uint64_t kMostWorkPerTurn = 256 * kWorkOfEviction;

}  // namespace

// ---- Limits ----

void Quotas::Follow(const PoolRecord& record, Incarnation self, absl::FunctionRef<void(Quota&)> removed,
                    absl::FunctionRef<void(Quota&)> added) {
  pool_ = record.id;
  self_ = self;
  std::vector<Address> others;
  for (const ServerRecord& server : record.servers) {
    if (server.id != self) others.push_back(server.address);
  }
  const bool others_changed = std::exchange(others_, others) != others;
  const bool moved = peers_.Follow(record) || others_changed;
  if (std::exchange(version_, record.quotas_changed_in) == record.quotas_changed_in && !moved) return;
  if (moved) next_complete_report_ = {};

  for (auto it = by_prefix_.begin(); it != by_prefix_.end();) {
    Quota& quota = it->second;
    if (record.quotas.contains(quota.pattern)) {
      ++it;
      continue;
    }
    removed(quota);
    absl::erase_if(copies_, [&](const auto& copy) { return copy.second.quota == quota.id; });
    by_id_.erase(quota.id);
    it = by_prefix_.erase(it);
  }
  for (const auto& [pattern, limit_bytes] : record.quotas) {
    const auto [found, is_new] = by_prefix_.try_emplace(std::string(PrefixOf(pattern)));
    Quota& quota = found->second;
    const bool changed = std::exchange(quota.limit_bytes, limit_bytes) != limit_bytes;
    if (is_new) {
      quota.pattern = pattern;
      quota.id = Raw(HashNamespace(pattern));
      by_id_[quota.id] = &quota;
      added(quota);
    }
    if (changed || moved) Enqueue(quota);
  }
}

// Since none overlap, no other prefix can lie between a name and the one that covers it.
Quota* Quotas::Covering(std::string_view name) {
  const auto after = by_prefix_.upper_bound(name);
  if (after == by_prefix_.begin()) return nullptr;
  Quota& quota = std::prev(after)->second;
  return Covers(quota.pattern, name) ? &quota : nullptr;
}

Quota* Quotas::Find(uint64_t id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

void Quotas::List(std::string_view pattern, google::protobuf::RepeatedPtrField<wire::QuotaUsage>& out) const {
  const std::string_view prefix = PrefixOf(pattern);
  for (auto it = by_prefix_.lower_bound(prefix); it != by_prefix_.end() && it->first.starts_with(prefix);
       ++it) {
    const Quota& quota = it->second;
    if (!Covers(pattern, quota.pattern)) continue;
    wire::QuotaUsage& usage = *out.Add();
    usage.set_pattern(quota.pattern);
    usage.set_limit_bytes(quota.limit_bytes);
    usage.set_used_bytes(quota.used_bytes());
    usage.set_evictions(quota.evictions);
  }
}

// ---- Counts ----

void Quotas::StartLeading(ShardId shard) {
  led_.insert(shard);
  next_complete_report_ = {};
}

void Quotas::StopLeading(ShardId shard) {
  led_.erase(shard);
  next_complete_report_ = {};
  for (auto& [prefix, quota] : by_prefix_) quota.order.EraseShard(shard);
  filed_at_[Raw(shard)] = {};
}

void Quotas::Add(Quota& quota, const Holdings& holdings) {
  quota.held += holdings;
  paid_work_ = std::min(paid_work_ + 2 * kWorkOfEviction, kMostWorkPerTurn);
  Changed(quota);
}

void Quotas::Subtract(Quota& quota, const Holdings& holdings) {
  KVTARN_CHECK(quota.held.stored_bytes >= holdings.stored_bytes);
  quota.held -= holdings;
  Changed(quota);
}

void Quotas::Changed(Quota& quota) {
  if (!std::exchange(quota.unreported, true)) unreported_.push_back(quota.id);
  Enqueue(quota);
}

void Quotas::Enqueue(Quota& quota) {
  if (quota.due || ExcessOf(quota) == 0) return;
  quota.due = true;
  due_.push_back(quota.id);
}

bool Quotas::HasRoomForCopy(const Quota& quota, uint64_t bytes) const {
  return quota.planned_copy_bytes + bytes <= ShareOf(quota) / 2;
}

void Quotas::PlanCopy(Instant now, Quota& quota, ReplicaId copy, uint64_t bytes) {
  const auto [found, is_new] = copies_.try_emplace(copy, Copy{quota.id, bytes});
  found->second.until = now + timing_.fan_out_idle * 3 / 2;  // As in node/copies/relays.cc.
  if (is_new) quota.planned_copy_bytes += bytes;
}

void Quotas::ChargeCopy(ReplicaId copy) {
  const auto found = copies_.find(copy);
  if (found == copies_.end() || std::exchange(found->second.charged, true)) return;
  KVTARN_REACHED("fan_out_copy_charged_to_quota");
  Quota& quota = *Find(found->second.quota);
  quota.copy_bytes += found->second.bytes;
  Changed(quota);
}

void Quotas::ExpireCopies(Instant now) {
  if (now < next_copy_expiry_) return;
  next_copy_expiry_ = now + timing_.fan_out_idle / 8;
  absl::btree_map<uint64_t, uint64_t> expired_bytes;  // By quota, so that a simulation can be replayed.
  absl::erase_if(copies_, [&](const auto& entry) {
    const Copy& copy = entry.second;
    if (copy.until > now) return false;
    Find(copy.quota)->planned_copy_bytes -= copy.bytes;
    if (copy.charged) expired_bytes[copy.quota] += copy.bytes;
    return true;
  });
  for (const auto& [id, bytes] : expired_bytes) {
    Quota& quota = *Find(id);
    quota.copy_bytes -= bytes;
    Changed(quota);
  }
}

// ---- The eviction order ----

bool Quotas::IsFiled(const Quota& quota, ShardId shard, uint32_t position) const {
  const std::deque<Instant>& times = filed_at_[Raw(shard)];
  return position < times.size() && times[position] != kNever &&
         quota.order.Contains({times[position], shard, position});
}

void Quotas::File(Quota& quota, ShardId shard, uint32_t position, Instant evictable_at) {
  std::deque<Instant>& times = filed_at_[Raw(shard)];
  if (position >= times.size()) times.resize(position + 1, kNever);
  Unfile(quota, shard, position);
  times[position] = evictable_at;
  quota.order.Insert({evictable_at, shard, position});
  Changed(quota);
}

void Quotas::Unfile(Quota& quota, ShardId shard, uint32_t position) {
  std::deque<Instant>& times = filed_at_[Raw(shard)];
  if (position < times.size() && times[position] != kNever)
    quota.order.Erase({std::exchange(times[position], kNever), shard, position});
}

bool Quotas::HasUnfiled() const {
  return std::ranges::any_of(by_prefix_, [](const auto& entry) { return !entry.second.ordered(); });
}

// ---- Decisions ----

uint64_t Quotas::ShareOf(const Quota& quota) const {
  return quota.limit_bytes / filed_at_.size() * led_.size();
}

uint64_t Quotas::ExcessOf(const Quota& quota) const {
  return std::max(quota.used_bytes() + peers_.Of(quota.id).bytes, quota.limit_bytes) - quota.limit_bytes;
}

// A report takes time to arrive, so each server sees the others' objects as a little warmer than they are.
// Two servers may therefore both evict, but they never both wait for the other.
bool Quotas::MustEvict(const Quota& quota, uint64_t stored_bytes) const {
  const uint64_t excess = ExcessOf(quota);
  if (excess == 0 || KVTARN_MUTANT("quota_not_enforced")) return false;
  if (quota.order.First().value().time <= peers_.Of(quota.id).coldest) return true;
  const bool over_share = excess > 2 * stored_bytes && quota.used_bytes() >= ShareOf(quota) + stored_bytes;
  if (over_share) KVTARN_REACHED("quota_evicts_beyond_share");
  return over_share;
}

bool Quotas::MustPutsWait(Instant now, const Quota& quota) const {
  if (ExcessOf(quota) <= quota.limit_bytes / 32 || !quota.ordered()) return false;
  const std::optional<EvictionOrder::Entry> first = quota.order.First();
  return first && first->time > now;
}

Instant Quotas::Poll(Instant now, Outbox& outbox, Reviewer review) {
  if (empty()) return kNever;
  const bool report_due = now >= next_report_;
  if (report_due) {
    next_report_ = now + kReportEvery;
    peers_.Expire(now);
    ExpireCopies(now);
    for (const uint64_t id : std::exchange(blocked_, {})) {
      if (Quota* quota = Find(id)) Enqueue(*quota);
    }
  }
  // Another server's Puts can make this one evict, so a step is not kept waiting unless there is a backlog.
  const Instant next_step = budget_.NextStep(now);
  const bool steps = now >= next_step;
  Enforce(now, std::exchange(paid_work_, 0) + steps * kWorkPerStep, review);
  if (report_due) Report(now, outbox);

  if (!due_.empty() && steps) budget_.Step(now);
  if (!due_.empty()) return steps ? now : std::min(next_step, next_report_);
  const bool idle = unreported_.empty() && blocked_.empty() && copies_.empty();
  return idle ? std::max(next_complete_report_, next_report_) : next_report_;
}

// Quotas take turns, an object each, so one that has been cut by a terabyte holds up no other.
void Quotas::Enforce(Instant now, uint64_t most_work, Reviewer review) {
  for (uint64_t work = 0; work < most_work && !due_.empty(); ++work) {
    Quota* quota = Find(due_.front());
    due_.pop_front();
    if (quota == nullptr) continue;
    quota->due = false;
    const std::optional<EvictionOrder::Entry> first = quota->order.First();
    if (!first || !quota->ordered() || ExcessOf(*quota) == 0) continue;
    // A quota that changes is put back in the queue. So is one that was spared, by the report that ends that.
    const Review outcome = first->time > now ? Review::kLater : review(*quota, *first);
    if (outcome == Review::kLater) blocked_.insert(quota->id);
    if (outcome == Review::kEvicted) work += kWorkOfEviction - 1;
  }
}

// ---- Reports ----

void Quotas::Report(Instant now, Outbox& outbox) {
  const bool complete = now >= next_complete_report_;
  if (!complete && unreported_.empty()) return;
  wire::QuotaReport report;
  report.set_pool(Raw(pool_));
  report.set_from(Raw(self_));
  report.set_sequence(++sequence_);
  report.set_complete(complete);
  const auto add = [&](const Quota& quota) {
    const std::optional<EvictionOrder::Entry> first = quota.order.First();
    // Until it knows better, a server must say that it may have the coldest of all. Or the others would
    // evict the whole excess from their own objects.
    const Instant coldest = !quota.ordered() ? 2 * (kLongAgo - Instant{}) + Instant{}
                            : first          ? first->time
                                             : now + 24h;
    wire::QuotaReport::Entry& entry = *report.add_entries();
    entry.set_quota(quota.id);
    entry.set_bytes(quota.used_bytes());
    entry.set_coldest_idle_us((now - coldest) / 1us);
  };
  for (const uint64_t id : std::exchange(unreported_, {})) {
    Quota* quota = Find(id);
    if (quota != nullptr && std::exchange(quota->unreported, false) && !complete) add(*quota);
  }
  if (complete) {
    next_complete_report_ = now + kCompleteQuotaReportEvery;
    for (const ShardId shard : led_) report.add_shards(Raw(shard));
    for (auto& [prefix, quota] : by_prefix_) {
      if (quota.used_bytes() == 0) continue;
      add(quota);
      Enqueue(quota);  // It may have been spared for a server that has since fallen silent.
    }
  }
  for (const Address& other : others_) *outbox.To(other).mutable_quota_report() = report;
}

void Quotas::Hear(Instant now, const wire::QuotaReport& report) {
  if (PoolId{report.pool()} != pool_ || Incarnation{report.from()} == self_) return;
  peers_.Hear(now, report);
  for (const wire::QuotaReport::Entry& entry : report.entries()) {
    if (Quota* quota = Find(entry.quota())) Enqueue(*quota);
  }
}

}  // namespace kvtarn::meta
