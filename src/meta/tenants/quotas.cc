#include "meta/tenants/quotas.h"

#include <cmath>

#include "base/check.h"
#include "base/key.h"
#include "base/namespaces.h"
#include "base/probe.h"
#include "meta/index/record.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kReportEvery = 10ms;
// The other servers know of a charge after this long: one wait for a report, and as long again for its way.
constexpr Duration kHeardAfter = 2 * kReportEvery;
// A tenant at its limit may take this part of it more while evictions catch up. That lets it write about a
// quota's worth in a second with no Put waiting. Under a tiny quota it would be one Put in each round, so the
// margin is at least so many granules.
constexpr uint64_t kMarginDivisor = 32;
constexpr uint64_t kLeastMarginGranules = 32;
// A tenant's share of a node is so many times what it would have there if it lay evenly on the pool. But it
// is at least this part of the node, so that the prompts of a small tenant in a large pool keep to their
// groups.
constexpr double kMostUneven = 2;
constexpr uint64_t kLeastShareDivisor = 256;
// A server's part of what is to stay differs from its share by chance, and hardly ever by this many standard
// deviations.
constexpr double kDeviationsOfAShare = 5;
// Servers that take turns to evict keep up with claims that are further apart than this.
constexpr Duration kWritingFor = 10 * kReportEvery;
// As many as one call can have. Any more learn of room only when they ask again.
constexpr size_t kLongestLine = kMaxKeysPerCall;
constexpr size_t kMostCalledUpPerTurn = 256;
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
    charges_.EndIf([&](const Charges::Item& item) { return item.quota == &quota; });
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
    usage.set_used_bytes(quota.account.taken_bytes());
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
  for (auto& [prefix, quota] : by_prefix_) {
    quota.order.EraseShard(shard);
    quota.spread.EraseShard(shard);
  }
  filed_at_[Raw(shard)] = {};
  charges_.EndIf([&](const Charges::Item& item) { return item.shard == shard; });
}

void Quotas::Add(Quota& quota, const Holdings& holdings) {
  quota.account.held += holdings;
  paid_work_ = std::min(paid_work_ + 2 * kWorkOfEviction, kMostWorkPerTurn);
  Changed(quota);
}

void Quotas::RecountCleared(Quota& quota, uint64_t old_bytes, uint64_t new_bytes) {
  quota.account.cleared_bytes += new_bytes - old_bytes;
  Changed(quota);
}

void Quotas::Subtract(Quota& quota, const Holdings& holdings) {
  KVTARN_CHECK(quota.account.held.stored_bytes >= holdings.stored_bytes);
  quota.account.held -= holdings;
  Changed(quota);
}

void Quotas::Changed(Quota& quota) {
  quota.account.NoteChange();
  if (!std::exchange(quota.unreported, true)) unreported_.push_back(quota.id);
  Enqueue(quota);
}

void Quotas::Enqueue(Quota& quota) {
  if (!quota.line.empty()) may_move_.insert(quota.id);
  if (quota.due || ExcessOf(quota) == 0) return;
  quota.due = true;
  due_.push_back(quota.id);
}

bool Quotas::ChargeTicket(Instant now, Quota& quota, ShardId shard, const Object& object) {
  const Charges::Name unsent{Charge::kPassingTicket, Raw(object.id)};
  if (charges_.Find(unsent) != nullptr || charges_.Find({Charge::kTicket, Raw(object.id)}) != nullptr ||
      KVTARN_MUTANT("ticket_not_charged"))
    return false;
  quota.account.NoteGrant(now);
  charges_.Add(unsent, {&quota, shard, object.stored_bytes()});
  return true;
}

void Quotas::TicketSent(ObjectId id) {
  const Charges::Name unsent{Charge::kPassingTicket, Raw(id)};
  const Charges::Item* item = charges_.Find(unsent);
  if (item == nullptr) return;
  // In this order, lest the account seem to have been lower.
  charges_.Add({Charge::kTicket, Raw(id)}, Charges::Item(*item));
  charges_.End(unsent);
  paid_work_ = std::min(paid_work_ + 2 * kWorkOfEviction, kMostWorkPerTurn);
}

void Quotas::TicketEnded(ObjectId id) {
  if (empty()) return;
  charges_.End({Charge::kPassingTicket, Raw(id)});
  charges_.End({Charge::kTicket, Raw(id)});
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

uint64_t Quotas::ShareOf(uint64_t bytes) const { return bytes / filed_at_.size() * led_.size(); }

uint64_t Quotas::ExcessOf(const Quota& quota) const {
  const uint64_t kept = quota.account.kept_bytes() + peers_.Of(quota.id).kept_bytes;
  return std::max(kept, quota.limit_bytes) - quota.limit_bytes;
}

// A report takes time to arrive, so each server sees the others' objects as a little warmer than they are.
// Two servers may therefore both evict, but they never both wait for the other.
bool Quotas::MustEvict(Instant now, const Quota& quota, uint64_t stored_bytes) const {
  const uint64_t excess = ExcessOf(quota);
  if (excess == 0 || KVTARN_MUTANT("quota_not_enforced")) return false;
  if (quota.order.First().value().time <= peers_.Of(quota.id).coldest) return true;
  const uint64_t share = ShareOf(quota.limit_bytes);
  const bool writing = ClaimsWait(quota) || quota.account.HasGrantedSince(now - kWritingFor) ||
                       KVTARN_MUTANT("idle_tenant_cut_by_shares");
  const double deviation = std::sqrt(static_cast<double>(share) * static_cast<double>(stored_bytes));
  const uint64_t slack = writing ? 0 : static_cast<uint64_t>(kDeviationsOfAShare * deviation);
  const bool over_share =
      excess > 2 * stored_bytes && quota.account.kept_bytes() >= share + slack + stored_bytes;
  if (over_share) KVTARN_REACHED("quota_evicts_beyond_share");
  return over_share;
}

int64_t Quotas::RoomOf(const Quota& quota, uint64_t taken_here) const {
  const PeerUsage::Usage elsewhere = peers_.Of(quota.id);
  const uint64_t limit = std::min(quota.limit_bytes, uint64_t{1} << 62);  // So that nothing overflows.
  const uint64_t most = limit + std::max(limit / kMarginDivisor, kLeastMarginGranules * GranuleBytes());
  return static_cast<int64_t>(most - taken_here - elsewhere.kept_bytes - elsewhere.passing_bytes);
}

// The claim's own size is left out. So whatever keeps a claim waiting is either being evicted or passing.
bool Quotas::HasRoom(Instant now, Quota& quota) const {
  const uint64_t taken = quota.account.taken_bytes();
  const uint64_t heard =
      KVTARN_MUTANT("every_server_gives_all_the_room") ? taken : quota.account.RecentLow(now, kHeardAfter);
  const int64_t room = RoomOf(quota, heard);
  return room >= 0 && taken - heard <= ShareOf(room);
}

bool Quotas::JoinLine(Quota& quota, const Quota::Waiter& waiter) {
  if (quota.line.size() >= kLongestLine) return false;
  quota.line.push_back(waiter);
  if (quota.line.size() == 1) Changed(quota);
  crowded_.insert(quota.id);
  return true;
}

bool Quotas::IsWithinShareOf(const Quota& quota, const std::string& node, double node_bytes,
                             double pool_bytes) const {
  const uint64_t held = quota.spread.BytesOn(node);
  if (held < ShareOf(static_cast<uint64_t>(std::min(node_bytes, 0x1p62)) / kLeastShareDivisor)) return true;
  const uint64_t whole = std::max(ShareOf(quota.limit_bytes), quota.spread.bytes());
  return static_cast<double>(held) * pool_bytes <= kMostUneven * static_cast<double>(whole) * node_bytes;
}

bool Quotas::HasRoomForCopy(const Quota& quota, uint64_t bytes, bool may_evict) const {
  const uint64_t planned = quota.account[Charge::kPlannedCopy] + bytes;
  if (planned > ShareOf(quota.limit_bytes) / 2) return false;
  return may_evict || planned <= ShareOf(std::max<int64_t>(RoomOf(quota, quota.account.taken_bytes()), 0));
}

Instant Quotas::Poll(Instant now, Outbox& outbox, Reviewer review, Usher call_up) {
  if (empty()) return kNever;
  const bool report_due = now >= next_report_;
  if (report_due) {
    next_report_ = now + kReportEvery;
    peers_.Expire(now);
    charges_.Expire(now);
    may_move_.merge(crowded_);
    crowded_.clear();
    for (const uint64_t id : std::exchange(blocked_, {})) {
      if (Quota* quota = Find(id)) Enqueue(*quota);
    }
  }
  // Another server's Puts can make this one evict, so a step is not kept waiting unless there is a backlog.
  const Instant next_step = budget_.NextStep(now);
  const bool steps = now >= next_step;
  Enforce(now, std::exchange(paid_work_, 0) + steps * kWorkPerStep, review);
  CallUp(now, call_up);
  if (report_due) Report(now, outbox);

  if (!due_.empty() && steps) budget_.Step(now);
  if (!may_move_.empty()) return now;
  if (!due_.empty()) return steps ? now : std::min(next_step, next_report_);
  const bool idle = unreported_.empty() && blocked_.empty() && crowded_.empty();
  return idle ? std::max(std::min(next_complete_report_, charges_.next_expiry()), next_report_)
              : next_report_;
}

// A line that is cut short goes on at the next report, so that it holds up no other for longer.
void Quotas::CallUp(Instant now, Usher call_up) {
  size_t called = 0;
  while (!may_move_.empty() && called < kMostCalledUpPerTurn) {
    const uint64_t id = *may_move_.begin();
    if (Quota* quota = Find(id)) {
      for (; !quota->line.empty() && called < kMostCalledUpPerTurn && HasRoom(now, *quota); ++called) {
        const Quota::Waiter first = quota->line.front();
        quota->line.pop_front();
        call_up(first);
        if (quota->line.empty()) Changed(*quota);
      }
      if (!quota->line.empty()) crowded_.insert(id);
    }
    may_move_.erase(id);
  }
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
    const bool too_soon = first->time > now && !ClaimsWait(*quota);
    const Review outcome = too_soon ? Review::kLater : review(*quota, *first);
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
    entry.set_kept_bytes(quota.account.kept_bytes());
    entry.set_passing_bytes(quota.account.passing_bytes());
    entry.set_wished_bytes(wished_.Of(quota.id));
    entry.set_claims_wait(!quota.line.empty());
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
      if (quota.account.taken_bytes() == 0 && quota.line.empty()) continue;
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
