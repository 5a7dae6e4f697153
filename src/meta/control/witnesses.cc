#include "meta/control/witnesses.h"

#include "base/log.h"
#include "base/probe.h"
#include "meta/control/give_back.h"

namespace kvtarn::meta {
namespace {

// Of each kind of evidence. Whatever finds no room is shown again.
constexpr size_t kMostMissing = 16;
constexpr Instant kGivenUp = Instant::min();
// A version that is further ahead was never issued, and believing it would use up the eras' numbers.
constexpr uint64_t kMostLostEras = 1 << 16;
// Every node is sent the facts whenever they change, and they can be hundreds of kilobytes.
constexpr int64_t kFactsBytesPerSecond = 16 << 20;

bool IsCredible(uint64_t version, const PoolRecord& record) {
  if (Eras::NumberOf(version) <= Eras::NumberOf(record.version) + kMostLostEras) return true;
  KVTARN_LOG(kError, "a node has a version of the pool's record that cannot have been issued",
             {"version", version});
  return false;
}

Epoch AllEmptiedBy(const PoolRecord& record) {
  return record.shards.empty() ? Epoch{}
                               : std::ranges::min(record.shards, {}, &ShardRecord::emptied_in).emptied_in;
}

}  // namespace

Epoch NewlyAllEmptiedBy(const PoolRecord& record, const PoolRecord& next) {
  const Epoch emptied = AllEmptiedBy(next);
  return emptied > std::max(AllEmptiedBy(record), kNeverEmptied) ? emptied : Epoch{};
}

void Witnesses::Listen(Instant now) {
  listened_by_ = now + timing_.node_absent;
  counted_at_ = now;
}

bool Witnesses::Check(uint64_t version) {
  if (AccountsFor(record_, version)) return true;
  if (missing_versions_.size() < kMostMissing && IsCredible(version, record_))
    missing_versions_.insert(version);
  return false;
}

bool Witnesses::CheckLatest(uint64_t version, uint64_t stamp) {
  if (!record_.eras.IsForgotten(version)) return Check(version);
  return record_.holding || KVTARN_MUTANT("forgotten_era_trusted") || past_eras_.Vouches(version, stamp);
}

uint64_t Witnesses::VersionOf(const wire::Notebook& notebook) const {
  return record_.Distinct(notebook.version(), notebook.stamp());
}

uint64_t Witnesses::FactsVersionOf(const wire::Notebook& notebook) const {
  return record_.Distinct(notebook.facts_version(), notebook.facts_stamp());
}

bool Witnesses::LacksFacts(uint64_t facts_version) const {
  return !HasFactsOf(record_, facts_version) && !unreadable_.contains(facts_version);
}

wire::NotebookAnswer& Witnesses::Answer(const Address& to, const wire::Notebook& notebook) {
  wire::NotebookAnswer& answer = *outbox_.To(to).add_notebook_answers();
  answer.set_version(notebook.version());
  answer.set_stamp(notebook.stamp());
  return answer;
}

void Witnesses::Hear(Instant now, const Address& from, const wire::Heartbeat& heartbeat) {
  heard_at_[std::hash<std::string>()(heartbeat.name())] = now;
  const bool has_session =
      heartbeat.map_version() != 0 && heartbeat.unattached_shards_size() < std::ssize(record_.shards);
  if (!has_all_ && has_session) checked_nodes_.insert(std::hash<std::string>()(heartbeat.name()));
  bool asked = false;
  for (const wire::Notebook& notebook : heartbeat.notebooks()) {
    const bool trusted = KVTARN_MUTANT("notebook_replaced_unchecked");
    if (!trusted && LacksFacts(FactsVersionOf(notebook))) {
      AskForFacts(now, from, notebook);
      asked = true;
    } else if (trusted || CheckLatest(VersionOf(notebook), notebook.stamp())) {
      const bool is_own = &notebook == &heartbeat.notebooks(0);
      is_own ? BringUpToDate(now, from, notebook) : void(Answer(from, notebook));
    }
  }
  // The facts say where the histories parted. A bare version does not, and may hold more than is needed.
  if (asked) return;
  Check(heartbeat.map_version());
  Check(heartbeat.newest_epoch());
}

void Witnesses::AskForFacts(Instant now, const Address& from, const wire::Notebook& notebook) {
  if (missing_records_.contains(FactsVersionOf(notebook)) || missing_records_.size() >= kMostMissing) return;
  Awaited& awaited = awaited_[FactsVersionOf(notebook)];
  awaited.until = now + timing_.node_absent;
  if (!notebook.latest_eras().empty())
    awaited.latest_eras.assign(notebook.latest_eras().begin(), notebook.latest_eras().end());
  absl::erase_if(awaited_, [&](const auto& entry) { return entry.second.until == kGivenUp; });
  Answer(from, notebook).set_wanted(true);
}

void Witnesses::BringUpToDate(Instant now, const Address& from, const wire::Notebook& notebook) {
  if (VersionOf(notebook) == record_.version) return;
  const bool needs_facts = FactsVersionOf(notebook) != record_.facts_changed_in;
  if (needs_facts && facts_paced_until_ > now + timing_.node_heartbeat) return;
  wire::NotebookAnswer& answer = Answer(from, notebook);
  answer.set_was_lost(!record_.SurelyContains(VersionOf(notebook)));
  answer.mutable_next()->set_version(record_.version);
  answer.mutable_next()->set_facts_version(record_.facts_changed_in);
  answer.mutable_next()->set_stamp(record_.stamp);
  answer.mutable_next()->set_facts_stamp(record_.facts_stamp);
  if (!needs_facts) return;
  if (current_.facts_version() != record_.facts_changed_in) {
    current_.set_facts_version(record_.facts_changed_in);
    current_.set_facts(Serialize(FactsOf(record_)));
  }
  answer.mutable_next()->set_facts(current_.facts());
  facts_paced_until_ =
      std::max(facts_paced_until_, now) + Duration(1s) * std::ssize(current_.facts()) / kFactsBytesPerSecond;
}

void Witnesses::Hear(const wire::Notebook& notebook) {
  if (awaited_.erase(FactsVersionOf(notebook)) == 0) return;
  std::optional<PoolRecord> lost = RecordIn(notebook);
  if (lost && lost->id == record_.id && IsCredible(lost->version, record_)) {
    missing_records_.emplace(FactsVersionOf(notebook), Renumbered(*std::move(lost), record_));
    return;
  }
  KVTARN_LOG(kError, "a node's notebook cannot be read, so its Clears and quotas are not given back to etcd");
  unreadable_.insert(FactsVersionOf(notebook));
}

bool Witnesses::Admits(Instant now, const std::string& node, const wire::Inventory& page, bool rebuilding) {
  if (!has_all_) checked_nodes_.insert(std::hash<std::string>()(node));
  if (page.replicas().empty() || KVTARN_MUTANT("inventory_taken_unchecked")) return true;
  if (now < listened_by_ || (rebuilding && awaits_half_) || !AllAccountedFor()) return false;
  // A ticket can reach a node before the record that it was issued under does.
  return std::ranges::all_of(page.replicas(), [&](const wire::Inventory::Replica& offered) {
    return Check(offered.object().epoch()) && Check(offered.object().generation());
  });
}

// A longer gap between two turns is a pause, in which no node could have been heard.
void Witnesses::CountTowardsHalf(Instant now) {
  if (counted_at_ == kNever) return;
  awaited_half_for_ += std::min<Duration>(now - std::exchange(counted_at_, now), timing_.node_heartbeat);
  if (has_all_ || listed_nodes_ == nullptr) return;
  if (std::exchange(checked_at_tally_, checked_nodes_.size()) == checked_nodes_.size() && now < next_tally_)
    return;
  next_tally_ = now + timing_.node_heartbeat;
  Tally();
  has_half_ |= KVTARN_MUTANT("rebuild_awaits_no_half");
  if (has_all_) checked_nodes_ = {};
}

// A node that etcd does not list may be new, and so know nothing.
void Witnesses::Tally() {
  size_t checked = 0;
  size_t silent = 0;
  absl::flat_hash_set<std::string_view> silent_racks;
  for (const auto& [name, rack] : *listed_nodes_) {
    if (record_.orders.contains(name)) continue;
    if (checked_nodes_.contains(std::hash<std::string>()(name))) {
      ++checked;
    } else {
      ++silent;
      silent_racks.insert(rack);
    }
  }
  has_all_ = silent == 0;
  has_true_half_ |= checked >= silent;
  const auto is_elsewhere = [&](const auto& node) {
    return !silent_racks.contains(node.second) && !record_.orders.contains(node.first);
  };
  has_half_ = has_half_ || has_true_half_ ||
              (awaited_half_for_ >= timing_.grace && silent_racks.size() == 1 && !silent_racks.contains("") &&
               std::ranges::any_of(*listed_nodes_, is_elsewhere));
}

// A node that is slow to send its facts has shown their version all the same. That alone cannot say which
// restore lost it.
void Witnesses::Poll(Instant now, Archive& archive) {
  CountTowardsHalf(now);
  awaits_half_ = (!has_half_ || record_.unwitnessed_before != Epoch{}) && awaited_half_for_ < timing_.grace;
  for (auto& [facts_version, awaited] : awaited_) {
    if (awaited.until == kGivenUp || now < awaited.until) continue;
    awaited.until = kGivenUp;
    const bool known =
        PartedAtKnownRestore(record_, awaited.latest_eras) && !KVTARN_MUTANT("latest_eras_ignored");
    if (!known && !KVTARN_MUTANT("slow_witness_forgotten")) Check(facts_version);
  }
  past_eras_.Poll(now, archive);
}

bool Witnesses::AwaitsFacts() const {
  return std::ranges::any_of(awaited_, [&](const auto& entry) { return entry.second.until != kGivenUp; });
}

void Witnesses::ForgetSilentNodes(Instant now) {
  if (now < next_forgetting_) return;
  next_forgetting_ = now + timing_.node_heartbeat;
  absl::erase_if(heard_at_, [&](const auto& entry) { return now - entry.second >= timing_.node_absent; });
}

bool Witnesses::AllHeard(Instant now) const {
  const auto is_recent = [&](const auto& entry) { return now - entry.second < timing_.node_absent; };
  return !AwaitsFacts() && !past_eras_.asking() && std::ranges::all_of(heard_at_, is_recent);
}

void Witnesses::FollowRecord(const PoolRecord& previous) {
  if (record_.holding) past_eras_.ForgetDoubts();
  CheckLatest(previous.version, previous.stamp);
  const auto has_facts = [&](const auto& entry) { return HasFactsOf(record_, entry.first); };
  absl::erase_if(awaited_, has_facts);
  absl::erase_if(missing_records_, has_facts);
  absl::erase_if(missing_versions_, [&](uint64_t version) { return AccountsFor(record_, version); });
}

uint64_t Witnesses::newest_missing() const {
  uint64_t newest = missing_versions_.empty() ? past_eras_.doubted() : *missing_versions_.rbegin();
  for (const auto& [facts_version, lost] : missing_records_) newest = std::max(newest, lost.version);
  return newest;
}

// While any shard keeps a copy, its server is a witness itself.
void Witnesses::PlanUnwitnessed(PoolRecord& next) const {
  const Epoch emptied = NewlyAllEmptiedBy(record_, next);
  if (emptied != Epoch{} && !KVTARN_MUTANT("unwitnessed_object_shown")) next.unwitnessed_before = emptied;
  if (HasHalf()) next.unwitnessed_before = {};
}

void Witnesses::Plan(PoolRecord& next) const {
  for (const auto& [facts_version, lost] : missing_records_) GiveBack(lost, next);
  for (const uint64_t version : missing_versions_) NoteLoss(version, next);
  if (past_eras_.doubted() != 0) HoldBefore(Eras::BaseOf(next.version), next);
}

}  // namespace kvtarn::meta
