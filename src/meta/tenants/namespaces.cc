#include "meta/tenants/namespaces.h"

#include "base/check.h"
#include "base/key.h"
#include "base/log.h"
#include "base/namespaces.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxNamespacesOfTenant = 4096;
constexpr size_t kMaxIdle = 4096;
// Each is nine series in Prometheus.
constexpr size_t kMaxReportedTenants = 1024;
constexpr size_t kMaxListingBytes = 8 << 20;
// About twenty times what it takes to list one, so that a tenant's listings get a twentieth of the server at
// most.
constexpr Duration kPausePerListed = 20us;

constexpr Duration kFindingTakes = 1s;
constexpr Duration kFindAgainAfter = 2s;
constexpr Duration kSaveAgainAfter = 10min;

void AddActivity(const Activity& activity, wire::Usage& usage) {
  usage.set_hits(usage.hits() + activity.hits);
  usage.set_misses_unknown(usage.misses_unknown() + activity.misses_unknown);
  usage.set_misses_writing(usage.misses_writing() + activity.misses_writing);
  usage.set_misses_absent(usage.misses_absent() + activity.misses_absent);
  usage.set_misses_rebuilding(usage.misses_rebuilding() + activity.misses_rebuilding);
  usage.set_misses_held(usage.misses_held() + activity.misses_held);
  usage.set_evictions(usage.evictions() + activity.evictions);
  usage.set_eviction_age_s(usage.eviction_age_s() + activity.eviction_age_s);
}

}  // namespace

void Activity::operator+=(const Activity& more) {
  hits += more.hits;
  misses_unknown += more.misses_unknown;
  misses_writing += more.misses_writing;
  misses_absent += more.misses_absent;
  misses_rebuilding += more.misses_rebuilding;
  misses_held += more.misses_held;
  evictions += more.evictions;
  eviction_age_s += more.eviction_age_s;
}

template <typename Visit>
void Namespaces::ForEachMatch(std::string_view pattern, Visit visit) {
  for (auto it = by_name_.lower_bound(PrefixOf(pattern)); it != by_name_.end() && Covers(pattern, it->first);
       ++it) {
    visit(*it->second);
  }
}

// ---- Names ----

Namespaces::Namespace* Namespaces::Find(NamespaceId id) {
  const auto found = all_.find(id);
  return found == all_.end() ? nullptr : &found->second;
}

Namespaces::Namespace* Namespaces::FindNamed(NamespaceId id) {
  Namespace* name_space = Find(id);
  return name_space == nullptr || name_space->tenant == nullptr ? nullptr : name_space;
}

Namespaces::Namespace& Namespaces::FindOrAdd(NamespaceId id) {
  return all_.try_emplace(id, Namespace{.id = id}).first->second;
}

void Namespaces::Connected(const Address& peer, NamespaceId id, const std::string& name) {
  if (clients_.contains(peer)) return;
  Namespace& name_space = FindOrAdd(id);
  SetName(name_space, name);
  ++name_space.pins;
  clients_[peer] = &name_space;
}

void Namespaces::Disconnected(const Address& peer) {
  const auto client = clients_.extract(peer);
  if (client) Unpin(client.mapped()->id);
}

void Namespaces::Pin(NamespaceId id) { ++FindOrAdd(id).pins; }

void Namespaces::Unpin(NamespaceId id) {
  Namespace& name_space = all_.at(id);
  --name_space.pins;
  NoteIfIdle(name_space);
}

void Namespaces::Found(NamespaceId id, const std::string& name) {
  if (nameless_.contains(id)) SetName(*Find(id), name);
}

std::string_view Namespaces::NameOf(NamespaceId id) {
  const Namespace* name_space = Find(id);
  return name_space == nullptr ? std::string_view() : name_space->name;
}

void Namespaces::SetName(Namespace& name_space, const std::string& name) {
  if (name_space.tenant != nullptr) return;
  FollowClears();
  name_space.name = name;
  KVTARN_CHECK(by_name_.emplace(name, &name_space).second);
  name_space.tenant = &tenants_[std::string(TenantOf(name))];
  name_space.tenant->digest = Raw(HashNamespace(TenantOf(name)));
  ++name_space.tenant->namespaces;
  for (const auto& [pattern, cleared] : prefixes_) {
    if (Covers(pattern, name)) name_space.by_prefix.Raise(cleared, log_.eras());
  }
  for (const auto& [pattern, max_age] : max_ages_) {
    if (Covers(pattern, name)) name_space.age_limit.Tighten(max_age.limit());
  }
  if (Quota* quota = quotas_.Covering(name)) PutUnder(*quota, name_space);
  if (nameless_.erase(name_space.id) == 0) return;
  ++name_space.tenant->with_objects;
  unsaved_.insert(name_space.id);
  names_found_cleared_ += name_space.by_prefix.cleared_before != Generation{};
}

void Namespaces::NoteIfIdle(Namespace& name_space) {
  const auto is_idle = [](const Namespace& each) { return each.pins == 0 && each.held.empty(); };
  if (!is_idle(name_space) || std::exchange(name_space.listed_idle, true)) return;
  idle_.push_back(name_space.id);
  if (idle_.size() <= kMaxIdle) return;
  Namespace& earliest = *Find(idle_.front());
  idle_.pop_front();
  earliest.listed_idle = false;
  if (is_idle(earliest)) Forget(earliest);
}

void Namespaces::Forget(Namespace& name_space) {
  if (Tenant* tenant = name_space.tenant) {
    AddActivity(name_space.activity, tenant->forgotten);
    if (--tenant->namespaces == 0) tenants_.erase(tenants_.find(TenantOf(name_space.name)));
    by_name_.erase(name_space.name);
  }
  all_.erase(NamespaceId(name_space.id));
}

Namespaces::Errands Namespaces::TakeErrands(Instant now) {
  Errands errands;
  if (now >= next_find_ && !nameless_.empty()) {
    if (next_find_ == Instant{}) finding_until_ = now + kFindingTakes;
    next_find_ = now + kFindAgainAfter;
    errands.find.assign(nameless_.begin(), nameless_.end());
  }
  if (now >= next_save_) {
    next_save_ = now + kSaveAgainAfter;
    for (const auto& [name, name_space] : by_name_) {
      if (!name_space->held.empty()) unsaved_.insert(name_space->id);
    }
  }
  for (const NamespaceId id : std::exchange(unsaved_, {})) errands.save.push_back(Find(id)->name);
  return errands;
}

// ---- Clears ----

// A Clear of a prefix is rare and a lookup is not, so each namespace keeps the outcome of all that cover it.
void Namespaces::FollowClears() {
  if (std::exchange(followed_version_, log_.generations_version()) == log_.generations_version()) return;
  if (prefixes_ == log_.cleared_prefixes()) return;
  prefixes_ = log_.cleared_prefixes();
  for (const auto& [name, name_space] : by_name_) name_space->by_prefix = {};
  for (const auto& [pattern, cleared] : prefixes_)
    ForEachMatch(pattern, [&](Namespace& name_space) { name_space.by_prefix.Raise(cleared, log_.eras()); });
}

Generations Namespaces::ByPrefix(NamespaceId id) {
  FollowClears();
  if (prefixes_.empty()) return {};
  if (const Namespace* name_space = FindNamed(id)) return name_space->by_prefix;
  const auto of_all = prefixes_.find("*");
  return of_all == prefixes_.end() ? Generations{} : of_all->second;
}

Generation Namespaces::CurrentGeneration(NamespaceId id) {
  return std::max(log_.CurrentGeneration(id), ByPrefix(id).generation);
}

bool Namespaces::IsCleared(NamespaceId id, Generation generation) {
  return log_.IsCleared(id, generation) || log_.eras().Before(generation, ByPrefix(id).cleared_before);
}

// ---- Claims ----

uint64_t Namespaces::TenantDigestOf(NamespaceId id) {
  const Namespace* name_space = Find(id);
  return name_space == nullptr || name_space->tenant == nullptr ? 0 : name_space->tenant->digest;
}

// ---- Quotas ----

void Namespaces::FollowQuotas(const PoolRecord& record, Incarnation self) {
  const auto removed = [&](Quota& quota) {
    ForEachMatch(quota.pattern, [&](Namespace& name_space) {
      if (name_space.quota != &quota) return;
      name_space.quota = nullptr;
      name_space.cleared.clear();
      name_space.cleared_bytes = 0;
    });
  };
  const auto added = [&](Quota& quota) {
    ForEachMatch(quota.pattern, [&](Namespace& name_space) { PutUnder(quota, name_space); });
  };
  quotas_.Follow(record, self, removed, added);
  FollowMaxAges(record.max_ages);
  for (const NamespaceId id : std::exchange(partly_charged_, {})) {
    if (QuotaOf(id) != nullptr) ExtendCharge(*Find(id));
  }
  if (std::exchange(counted_clears_version_, clears_version()) == clears_version() || quotas_.empty()) return;
  for (const auto& [name, name_space] : by_name_) CountCleared(*name_space);
}

// Cleared objects take space until they are swept, but nothing is to be evicted for them.
void Namespaces::CountCleared(Namespace& name_space) {
  if (name_space.quota == nullptr) return;
  uint64_t bytes = 0;
  name_space.cleared.clear();
  for (const auto& [generation, holdings] : name_space.held) {
    if (generation > name_space.charged_through || !IsCleared(name_space.id, generation)) continue;
    name_space.cleared.push_back(generation);
    bytes += holdings.stored_bytes;
  }
  if (bytes != name_space.cleared_bytes)
    quotas_.RecountCleared(*name_space.quota, std::exchange(name_space.cleared_bytes, bytes), bytes);
}

void Namespaces::PutUnder(Quota& quota, Namespace& name_space) {
  if (name_space.quota != nullptr) return;
  name_space.quota = &quota;
  for (const auto& [generation, holdings] : name_space.held) {
    if (generation <= name_space.charged_through) quotas_.Add(quota, holdings);
  }
  ExtendCharge(name_space);
  CountCleared(name_space);
  if (!name_space.held.empty()) quotas_.NoteUnfiled();
}

void Namespaces::ExtendCharge(Namespace& name_space) {
  const Generation before = name_space.charged_through;
  name_space.charged_through = std::max(before, CurrentGeneration(name_space.id));
  for (const auto& [generation, holdings] : name_space.held) {
    if (generation > name_space.charged_through) {
      partly_charged_.insert(name_space.id);
    } else if (generation > before) {
      quotas_.Add(*name_space.quota, holdings);
      quotas_.NoteUnfiled();
    }
  }
}

Quota* Namespaces::QuotaCharged(const Object& object) {
  const Namespace* name_space = quotas_.empty() ? nullptr : Find(object.key.name_space);
  return name_space == nullptr || object.generation > name_space->charged_through ? nullptr
                                                                                  : name_space->quota;
}

Quota* Namespaces::QuotaOf(NamespaceId id) {
  const Namespace* name_space = quotas_.empty() ? nullptr : Find(id);
  return name_space == nullptr ? nullptr : name_space->quota;
}

// ---- Greatest ages ----

void Namespaces::FollowMaxAges(MaxAges max_ages) {
  absl::erase_if(max_ages, [](const auto& entry) { return entry.second.limit() == AgeLimit{}; });
  if (max_ages == max_ages_) return;
  max_ages_ = std::move(max_ages);
  for (const auto& [name, name_space] : by_name_) name_space->age_limit = {};
  for (const auto& entry : max_ages_)
    ForEachMatch(entry.first, [&](Namespace& each) { each.age_limit.Tighten(entry.second.limit()); });
}

AgeLimit Namespaces::AgeLimitOf(NamespaceId id) {
  if (const Namespace* name_space = FindNamed(id)) return name_space->age_limit;
  const auto of_all = max_ages_.find("*");
  return of_all == max_ages_.end() ? AgeLimit{} : of_all->second.limit();
}

void Namespaces::ListMaxAges(std::string_view pattern,
                             google::protobuf::RepeatedPtrField<wire::MaxAge>& out) const {
  for (const auto& [other, max_age] : max_ages_) {
    if (max_age.removed() || (!Covers(pattern, other) && !Covers(other, pattern))) continue;
    wire::MaxAge& listed = *out.Add();
    listed.set_pattern(other);
    listed.set_age_us(max_age.stored());
  }
}

// ---- Counts ----

void Namespaces::Add(NamespaceId id, Generation generation, const Holdings& holdings) {
  Namespace& name_space = FindOrAdd(id);
  auto& held = name_space.held;
  if (held.empty() && name_space.tenant == nullptr) {
    nameless_.insert(id);
    next_find_ = {};
  } else if (held.empty()) {
    ++name_space.tenant->with_objects;
    unsaved_.insert(id);
  }
  if (name_space.quota != nullptr && generation > name_space.charged_through) ExtendCharge(name_space);
  auto found = std::ranges::find_if(held, [&](const auto& each) { return each.first == generation; });
  if (found == held.end()) found = held.insert(found, {generation, {}});
  found->second += holdings;
  if (name_space.quota == nullptr) return;
  if (generation <= name_space.charged_through) {
    quotas_.Add(*name_space.quota, holdings);
    return CountCleared(name_space);
  }
  if (partly_charged_.insert(id).second) {
    KVTARN_LOG(kWarn,
               "etcd has lost a Clear or a change of a quota; until either is repeated, the quota does not "
               "count what was stored after it",
               {"namespace", Printable(name_space.name)});
  }
}

void Namespaces::Subtract(NamespaceId id, Generation generation, const Holdings& holdings) {
  Namespace& name_space = all_.at(id);
  auto& held = name_space.held;
  const auto found = std::ranges::find_if(held, [&](const auto& each) { return each.first == generation; });
  KVTARN_CHECK(found != held.end());
  found->second -= holdings;
  if (name_space.quota != nullptr && generation <= name_space.charged_through)
    quotas_.Subtract(*name_space.quota, holdings);
  if (found->second.objects == 0) held.erase(found);
  // This does not ask the log, which is gone by the time that a stopping server's leaders are.
  if (std::ranges::count(name_space.cleared, generation) > 0) {
    name_space.cleared_bytes -= holdings.stored_bytes;
    quotas_.RecountCleared(*name_space.quota, holdings.stored_bytes, 0);
  }
  if (!held.empty()) return;
  if (name_space.tenant != nullptr) --name_space.tenant->with_objects;
  nameless_.erase(id);
  unsaved_.erase(id);
  NoteIfIdle(name_space);
}

bool Namespaces::HasRoomFor(NamespaceId id) const {
  const auto found = all_.find(id);
  if (found == all_.end() || found->second.tenant == nullptr || !found->second.held.empty()) return true;
  return found->second.tenant->with_objects < kMaxNamespacesOfTenant;
}

Activity& Namespaces::ActivityOf(NamespaceId id) {
  Namespace* name_space = Find(id);
  return name_space != nullptr ? name_space->activity : nobodys_;
}

void Namespaces::AddUsage(const Namespace& name_space, wire::Usage& usage) {
  AddActivity(name_space.activity, usage);
  for (const auto& [generation, holdings] : name_space.held) {
    if (IsCleared(name_space.id, generation)) continue;
    usage.set_objects(usage.objects() + holdings.objects);
    usage.set_bytes(usage.bytes() + holdings.bytes);
    usage.set_stored_bytes(usage.stored_bytes() + holdings.stored_bytes);
  }
}

void Namespaces::List(Instant now, const wire::NamespacesRequest& request, wire::NamespacesAnswer& answer) {
  absl::erase_if(listed_until_, [&](const auto& entry) { return entry.second <= now; });
  if (listed_until_.contains(request.tenant())) return answer.set_busy(true);

  answer.set_finding_names(!nameless_.empty() && (next_find_ == Instant{} || now < finding_until_));
  answer.set_quotas_version(quotas_.version());
  size_t listing_bytes = 0;
  const auto list = [&](const Namespace& name_space) {
    listing_bytes += name_space.name.size() + 100;
    if (listing_bytes > kMaxListingBytes) return answer.set_truncated(true);
    wire::Usage& usage = *answer.add_namespaces();
    usage.set_name(name_space.name);
    usage.set_id(Raw(name_space.id));
    AddUsage(name_space, usage);
  };
  for (const std::string& pattern : request.patterns()) {
    ForEachMatch(pattern, list);
    quotas_.List(pattern, *answer.mutable_quotas());
    ListMaxAges(pattern, *answer.mutable_max_ages());
    if (pattern == "*") {
      for (const NamespaceId id : nameless_) list(*Find(id));
    } else if (IsPrefixPattern(pattern) ? !nameless_.empty() : nameless_.contains(HashNamespace(pattern))) {
      answer.set_has_nameless(true);
    }
  }
  if (!request.tenant().empty())
    listed_until_[request.tenant()] =
        now + kPausePerListed * (answer.namespaces_size() + answer.quotas_size() + answer.max_ages_size());
}

void Namespaces::ReportTenants(wire::MetaStatus& status) {
  absl::flat_hash_map<const Tenant*, wire::Usage*> usage_of;
  for (const auto& [name, tenant] : tenants_) {
    wire::Usage& usage = *status.add_tenants() = tenant.forgotten;
    usage.set_name(name);
    usage_of[&tenant] = &usage;
  }
  for (const auto& [name, name_space] : by_name_) AddUsage(*name_space, *usage_of[name_space->tenant]);

  auto& tenants = *status.mutable_tenants();
  const int excess = tenants.size() - static_cast<int>(kMaxReportedTenants);
  if (excess <= 0) return;
  std::stable_sort(tenants.pointer_begin(), tenants.pointer_end(),
                   [](const auto* a, const auto* b) { return a->stored_bytes() > b->stored_bytes(); });
  tenants.DeleteSubrange(kMaxReportedTenants, excess);
  status.set_unlisted_tenants(excess);
}

}  // namespace kvtarn::meta
