#include "meta/control/quota_changes.h"

#include <absl/strings/str_cat.h>

#include "base/key.h"
#include "base/namespaces.h"
#include "base/probe.h"
#include "kvtarn/limits.h"
#include "meta/control/give_back.h"

namespace kvtarn::meta {
namespace {

// About what a quota adds to the record.
size_t SizeOf(const std::string& pattern) { return 12 + pattern.size(); }

// The generation of a quota that has been removed takes room from Clears. So all but the latest few are
// merged into one for the whole pool, and no namespace's generation goes back.
void MergeOldGenerations(PoolRecord& record) {
  std::vector<std::pair<Generation, std::string>> unused;
  for (const auto& [pattern, entry] : record.prefixes) {
    if (entry.cleared_before == Generation{} && !record.quotas.contains(pattern) && pattern != "*")
      unused.emplace_back(entry.generation, pattern);
  }
  if (unused.size() <= Remembered().removed_quotas) return;
  const auto [generation, pattern] = std::ranges::min(unused);
  record.prefixes.erase(pattern);
  record.prefixes["*"].Raise({.generation = generation}, record.eras);
}

// A removal is remembered so that a limit which is given back after a restore of etcd does not undo it.
void ForgetOldRemovals(PoolRecord& record) {
  std::vector<std::pair<Rank, std::string>> removed;
  for (const auto& [pattern, version] : record.quota_changed_in) {
    if (!record.quotas.contains(pattern)) removed.emplace_back(record.eras.RankOf(version), pattern);
  }
  if (removed.size() > Remembered().removed_quotas)
    record.quota_changed_in.erase(std::ranges::min(removed).second);
}

// Whether a node may still have an object that only this entry keeps from being read.
bool Binds(const std::string& pattern, const MaxAge& max_age, const PoolRecord& record) {
  if (!max_age.removed()) return true;
  const auto is_later = [&](const Generations& clear) {
    return record.eras.Before(max_age.changed_in, Raw(clear.cleared_before));
  };
  const auto clears_it = [&](const auto& prefix) {
    return Covers(prefix.first, pattern) && is_later(prefix.second);
  };
  const auto single = record.namespaces.find(HashNamespace(pattern));
  if (!pattern.ends_with('*') && single != record.namespaces.end() && is_later(single->second)) return false;
  return max_age.expired_before != Date{} && std::ranges::none_of(record.prefixes, clears_it);
}

void SetMaxAge(const std::string& pattern, Duration age, Date today, PoolRecord& next) {
  MaxAge& entry = next.max_ages[pattern];
  if (age > entry.age && !KVTARN_MUTANT("raised_age_revives"))
    entry.expired_before = std::max(entry.expired_before, Earlier(today, entry.age));
  entry.age = age;
  entry.changed_in = next.quotas_changed_in = next.version + 1;
  std::vector<std::pair<Rank, std::string>> idle;
  for (const auto& [other, max_age] : next.max_ages) {
    if (!Binds(other, max_age, next)) idle.emplace_back(next.eras.RankOf(max_age.changed_in), other);
  }
  std::ranges::sort(idle, std::greater());
  for (; idle.size() > Remembered().removed_quotas; idle.pop_back()) next.max_ages.erase(idle.back().second);
}

Duration MaxAgeOf(const std::string& pattern, const PoolRecord& record) {
  const auto found = record.max_ages.find(pattern);
  return found == record.max_ages.end() ? kNoMaxAge : found->second.age;
}

std::string ObjectionToAnother(const std::string& pattern, const PoolRecord& record) {
  size_t bytes = SizeOf(pattern);
  for (const auto& [other, limit_bytes] : record.quotas) bytes += SizeOf(other);
  for (const auto& [other, max_age] : record.max_ages) {
    const bool is_taken_up = other == pattern && max_age.removed();
    if (!is_taken_up && Binds(other, max_age, record)) bytes += SizeOf(other);
  }
  return bytes > kMaxQuotaBytes ? "the pool has no room for more quotas or greatest ages; remove some first, "
                                  "and clear the patterns whose greatest ages you have removed"
                                : "";
}

}  // namespace

void QuotaChanges::Receive(const Address& from, const wire::SetQuota& request) {
  const auto max_age =
      request.has_max_age() ? std::optional(MaxAge::FromStored(request.max_age().age_us())) : std::nullopt;
  if (!queue_.Add(Request{from, request.pattern(), request.limit_bytes(), request.as_of(), max_age}))
    outbox_.To(from).mutable_quota_answer()->set_again(true);
}

std::string QuotaChanges::Objection(const Request& request, const PoolRecord& record) {
  if (request.pattern.empty() || request.pattern.size() > kMaxKeyBytes) return "that is not a pattern";
  if (request.max_age) {
    const bool adds = *request.max_age != kNoMaxAge && MaxAgeOf(request.pattern, record) == kNoMaxAge;
    return adds ? ObjectionToAnother(request.pattern, record) : "";
  }
  if (request.limit_bytes == 0 || record.quotas.contains(request.pattern)) return "";
  for (const auto& [other, limit_bytes] : record.quotas) {
    if (Covers(other, request.pattern) || Covers(request.pattern, other)) {
      return absl::StrCat("'", Printable(request.pattern), "' overlaps the quota on '", Printable(other),
                          "', and a namespace can be under only one; remove that first");
    }
  }
  return ObjectionToAnother(request.pattern, record);
}

// Even a request that changes nothing makes a swap. That proves that this server's record was not out of
// date.
void QuotaChanges::Plan(PoolRecord& next, std::optional<Date> today) {
  for (const Request& request : queue_.All<Request>()) {
    const bool overtaken = record_.quotas_changed_in > request.as_of;
    if (overtaken || !record_.Contains(request.as_of) || !Objection(request, next).empty()) continue;
    if (request.max_age) {
      if (today || *request.max_age <= MaxAgeOf(request.pattern, next))
        SetMaxAge(request.pattern, *request.max_age, today.value_or(Date{}), next);
      continue;
    }
    next.quota_removals_listed_from = RemovalsListedFrom(next, next.eras);
    next.quotas[request.pattern] = request.limit_bytes;
    if (request.limit_bytes == 0) next.quotas.erase(request.pattern);
    next.quota_changed_in[request.pattern] = next.quotas_changed_in = next.version + 1;
    next.prefixes[request.pattern].generation = Generation{next.quotas_changed_in};
    if (request.limit_bytes != 0) continue;
    MergeOldGenerations(next);
    ForgetOldRemovals(next);
  }
}

void QuotaChanges::Answer() {
  queue_.Answer<Request>([this](Request& request) { return Answer(request); });
}

bool QuotaChanges::Answer(const Request& request) {
  const std::string objection = Objection(request, record_);
  if (objection.empty() && record_.quotas_changed_in <= request.as_of) return false;
  const auto found = record_.quotas.find(request.pattern);
  const bool met = request.max_age
                       ? MaxAgeOf(request.pattern, record_) == *request.max_age
                       : (found == record_.quotas.end() ? 0 : found->second) == request.limit_bytes;
  if (met && request.max_age && !queue_.IsFenced(record_.quotas_changed_in) &&
      !KVTARN_MUTANT("max_age_confirmed_early"))
    return false;
  if (!met && objection.empty()) KVTARN_REACHED("quota_change_overtaken");
  wire::QuotaAnswer& answer = *outbox_.To(request.from).mutable_quota_answer();
  answer.set_refusal(objection);
  answer.set_again(!met && objection.empty());
  return true;
}

}  // namespace kvtarn::meta
