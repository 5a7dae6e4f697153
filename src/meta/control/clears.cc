#include "meta/control/clears.h"

#include <absl/strings/str_cat.h>

#include "base/namespaces.h"
#include "base/probe.h"
#include "kvtarn/limits.h"

namespace kvtarn::meta {
namespace {

// Clears leave so many of the queue's places to an operator's other requests.
constexpr size_t kPlacesForOthers = ChangeQueue::kPlaces / 2;

// After a burst, a server makes at most ten swaps a second for tenants, and writes at most 64 KiB a second.
// etcd compacts every five minutes, by when that comes to 19 MiB.
constexpr Duration kBurst = 5s;
Duration PauseAfter(const PoolRecord& record) {
  return 100ms + Duration(1s) * static_cast<int64_t>(Serialize(record).size()) / (64 << 10);
}

bool IsFairShare(size_t taken, size_t free) { return taken < free / 16; }

// About what an entry adds to the record.
size_t SizeOf(const std::string& tenant_or_pattern) { return 24 + tenant_or_pattern.size(); }

// An entry with a later generation stays: a Clear of it is under way, whose cutoff this one does not reach.
void DropEntriesWithin(const std::string& pattern, Generation cutoff, PoolRecord& record) {
  absl::erase_if(record.namespaces, [&](const auto& entry) {
    return Covers(pattern, entry.second.tenant) && entry.second.generation <= cutoff;
  });
  absl::erase_if(record.prefixes, [&](const auto& entry) {
    return entry.first != pattern && Covers(pattern, entry.first) && entry.second.generation <= cutoff;
  });
}

}  // namespace

const Generations* Clears::EntryOf(const Request& request, const PoolRecord& record) {
  if (request.pattern.empty()) {
    const auto found = record.namespaces.find(request.name_space);
    return found == record.namespaces.end() ? nullptr : &found->second;
  }
  const auto found = record.prefixes.find(request.pattern);
  return found == record.prefixes.end() ? nullptr : &found->second;
}

bool Clears::HasRoomFor(const Request& request, const PoolRecord& record) {
  size_t all = 0, own = 0;
  const auto count = [&](const std::string& tenant_or_pattern) {
    all += SizeOf(tenant_or_pattern);
    own += Covers(request.tenant, tenant_or_pattern) ? SizeOf(tenant_or_pattern) : 0;
  };
  for (const auto& [id, entry] : record.namespaces) count(entry.tenant);
  for (const auto& [pattern, entry] : record.prefixes) {
    // Each quota has an entry (quota_changes.h), and there are only so many of those.
    if (entry.cleared_before != Generation{} || !record.quotas.contains(pattern)) count(pattern);
  }
  // Clearing the whole tenant is how its room is given back, so that is not refused for want of room.
  if (request.pattern == request.tenant && !request.pattern.empty() && own > 0) return true;
  return all < kMaxClearedBytes && (!request.narrow || IsFairShare(own, kMaxClearedBytes - all));
}

bool Clears::Receive(const Address& from, const wire::ClearNamespace& clear) {
  const bool first = clear.cutoff() == 0;
  const Generation cutoff{KVTARN_MUTANT("clear_acts_twice") && !first ? record_.version : clear.cutoff()};
  Request request{.from = from,
                  .tag = clear.tag(),
                  .name_space = NamespaceId{clear.name_space()},
                  .pattern = clear.pattern(),
                  .tenant = clear.tenant(),
                  .narrow = clear.narrow(),
                  .first = first,
                  .cutoff = cutoff};
  // Only a client that is not ours sends such a thing.
  if (!request.pattern.empty() &&
      (!IsPrefixPattern(request.pattern) || request.pattern.size() > kMaxKeyBytes))
    return false;
  const auto repeated = [&](const Request& held) {
    return held.from == from && held.tag == request.tag && held.first == first;
  };
  if (std::ranges::any_of(queue_.All<Request>(), repeated)) return false;
  if (HasPlaceFor(request) && queue_.Add(request)) return !IsPaused(request);
  wire::Deferral& deferral = *outbox_.To(from).add_deferrals();
  deferral.set_tag(request.tag);
  deferral.set_reason(wire::Deferral::OVERLOADED);
  return false;
}

bool Clears::IsPaused(const Request& request) const {
  return request.narrow && paced_until_ > peers_.awake() + kBurst;
}

bool Clears::HasPlaceFor(const Request& request) const {
  const size_t free = queue_.free_places() - std::min(queue_.free_places(), kPlacesForOthers);
  const auto own =
      static_cast<size_t>(std::ranges::count(queue_.All<Request>(), request.tenant, &Request::tenant));
  return request.narrow ? IsFairShare(own, free) : free > 0;
}

// If the record lacks its cutoff, this server is behind, or etcd has lost that, or the client has made it up.
bool Clears::IsToPlan(const Request& request) const {
  return request.recorded_by == 0 && !request.refused && !IsPaused(request) &&
         record_.Contains(Raw(request.cutoff));
}

bool Clears::WantsSwap() const {
  return std::ranges::any_of(queue_.All<Request>(),
                             [&](const Request& request) { return IsToPlan(request); });
}

void Clears::Plan(PoolRecord& next) {
  bool for_a_tenant = false;
  for (Request& request : queue_.All<Request>()) {
    if (!IsToPlan(request)) continue;
    request.refused = !Apply(request, next);
    for_a_tenant |= request.narrow && !request.refused;
  }
  if (for_a_tenant) paced_until_ = std::max(paced_until_, peers_.awake()) + PauseAfter(next);
}

bool Clears::Apply(Request& request, PoolRecord& next) {
  if (EntryOf(request, next) == nullptr && !HasRoomFor(request, next)) return false;
  if (!request.first && !request.pattern.empty()) DropEntriesWithin(request.pattern, request.cutoff, next);
  Generations& entry =
      request.pattern.empty()
          ? next.namespaces.try_emplace(request.name_space, NamespaceRecord{{}, request.tenant}).first->second
          : next.prefixes[request.pattern];
  if (request.first) {
    if (next.clear_nonce == record_.clear_nonce) next.clear_nonce = random_.NewId<uint64_t>();
    request.nonce = next.clear_nonce;
    entry.generation = Generation{next.version + 1};
  } else {
    // The generation changes only if its entry has gone since the first request.
    entry.Raise({request.cutoff, request.cutoff}, next.eras);
  }
  return true;
}

void Clears::Answer() {
  queue_.Answer<Request>([this](Request& request) { return Answer(request); });
}

bool Clears::Answer(Request& request) {
  if (request.refused) {
    wire::Done& answer = *outbox_.To(request.from).add_dones();
    answer.set_tag(request.tag);
    answer.set_refusal(absl::StrCat(request.narrow ? "this tenant has" : "the pool has",
                                    " cleared too many different namespaces; clearing a whole tenant, as in "
                                    "`kvtarn clear 'chat/*'`, gives its room back"));
    return true;
  }
  if (request.recorded_by == 0) {
    const Generations* entry = EntryOf(request, record_);
    if (entry == nullptr) return false;
    if (request.first) {
      if (request.nonce == 0 || request.nonce != record_.clear_nonce) return false;
      request.cutoff = entry->generation;
    } else if (!record_.Contains(Raw(request.cutoff)) ||
               record_.eras.Before(entry->cleared_before, request.cutoff)) {
      return false;
    }
    request.recorded_by = record_.version;
  }
  // Both requests wait for every leader. If the second did not, a leader that had yet to hear would serve a
  // cleared object after the Clear had returned. If the first did not:
  //   1. The client is given its cutoff while one shard's leader still has the old generation.
  //   2. That leader goes on issuing tickets of the old generation.
  //   3. The second request, which may arrive at any time, voids those objects too. So what it takes would
  //      depend on when it arrives.
  if (request.first) {
    if (!queue_.LeadersKnow(request.recorded_by) && !KVTARN_MUTANT("clear_cutoff_given_early")) return false;
    wire::Cutoff& answer = *outbox_.To(request.from).add_cutoffs();
    answer.set_tag(request.tag);
    answer.set_generation(Raw(request.cutoff));
  } else {
    if (!queue_.IsFenced(request.recorded_by) && !KVTARN_MUTANT("clear_confirmed_early")) return false;
    outbox_.To(request.from).add_dones()->set_tag(request.tag);
  }
  return true;
}

}  // namespace kvtarn::meta
