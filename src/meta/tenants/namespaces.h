// What one metadata server knows of each namespace: its name, what it holds in the shards that the server
// leads, how it has been used, and which of its generations have been cleared.
//
// Keys carry only a digest of their namespace's name. The name comes from the Hello of a client's connection,
// or from the log of a shard that the server inherits. After a rebuild it comes from the nodes, which keep it
// with every replica, and failing that from the names that servers have saved in etcd (saved_names.h).
//
// Only what release 0.6.0 or an earlier one stored can lack both. Such objects belong to no tenant, and of
// the Clears and greatest ages of prefixes only those of "*" reach them. Nobody can read them until a client
// of that namespace connects, and the name is learned, and the Clear applied, before its first request is
// looked at. But they are not erased until then, so a listing says when it may have missed some.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "meta/index/spaces.h"
#include "meta/leader/relaxed.h"
#include "meta/replicated.h"
#include "meta/tenants/quotas.h"
#include "wire/actor.h"

namespace kvtarn::meta {

// Totals since this server started.
struct Activity {
  void operator+=(const Activity& more);

  uint64_t hits = 0;
  uint64_t misses_unknown = 0;
  uint64_t misses_writing = 0;
  uint64_t misses_absent = 0;
  uint64_t misses_rebuilding = 0;
  uint64_t misses_held = 0;
  uint64_t evictions = 0;
  double eviction_age_s = 0;  // Summed over those.

  void Evicted(Duration idle, uint32_t keys) {
    evictions += keys;
    eviction_age_s += keys * ToSeconds(idle);
  }
};

class Namespaces {
 public:
  Namespaces(const ShardLog& log, Quotas& quotas) : log_(log), quotas_(quotas) {}

  // ---- Names ----

  // A client has connected, or gone. A name is kept for at least as long as it has a client, a claim or an
  // object.
  void Connected(const Address& peer, NamespaceId id, const std::string& name);
  void Disconnected(const Address& peer);
  // A claim has begun, or ended. It may outlive its writer's connection.
  void Pin(NamespaceId id);
  void Unpin(NamespaceId id);

  struct Errands {
    std::vector<std::string> save;  // Names that have objects here.
    std::vector<NamespaceId> find;  // Namespaces that have objects here, and no name.
  };
  // Each is given again from time to time for as long as it applies, so none need succeed.
  Errands TakeErrands(Instant now);
  void Found(NamespaceId id, const std::string& name);
  // Empty if it is unknown.
  std::string_view NameOf(NamespaceId id);

  // ---- Clears, of the namespace itself or of any prefix of its name ----

  Generation CurrentGeneration(NamespaceId id);
  bool IsCleared(NamespaceId id, Generation generation);
  // Grows whenever the answer to that may have changed.
  uint64_t clears_version() const { return log_.generations_version() + names_found_cleared_; }

  // ---- Claims ----

  // A digest of its tenant's name. Zero if that is unknown.
  uint64_t TenantDigestOf(NamespaceId id);

  // ---- Quotas ----

  void FollowQuotas(const PoolRecord& record, Incarnation self);
  // Null if it is under none, or has no name.
  Quota* QuotaOf(NamespaceId id);
  // The same, but also null for an object of a later generation than its namespace's. That is from a history
  // which etcd has lost, in which the limit may have been greater. Such objects are neither counted nor
  // evicted, until the next change of the quota begins a generation that is later still.
  Quota* QuotaCharged(const Object& object);

  // ---- Greatest ages. FollowQuotas follows these too. ----

  bool has_max_ages() const { return !max_ages_.empty(); }
  AgeLimit AgeLimitOf(NamespaceId id);
  // Those that bear on any namespace within the pattern.
  void ListMaxAges(std::string_view pattern, google::protobuf::RepeatedPtrField<wire::MaxAge>& out) const;

  // ---- Counts ----

  // Objects enter or leave the shards that this server leads.
  void Add(NamespaceId id, Generation generation, const Holdings& holdings);
  void Subtract(NamespaceId id, Generation generation, const Holdings& holdings);
  // Whether it may be given objects. A tenant may have only so many namespaces, since each costs memory here,
  // and time in every report.
  bool HasRoomFor(NamespaceId id) const;
  // Valid until the next call. A lookup with no Hello, as from a benchmark, counts for nobody.
  Activity& ActivityOf(NamespaceId id);

  // Reports leave out what has been cleared, although it may take space until it is swept.
  void List(Instant now, const wire::NamespacesRequest& request, wire::NamespacesAnswer& answer);
  // The largest tenants.
  void ReportTenants(wire::MetaStatus& status);

 private:
  struct Tenant {
    uint64_t digest = 0;
    size_t namespaces = 0;
    size_t with_objects = 0;
    wire::Usage
        forgotten;  // The activity of namespaces that are no longer kept, so that no total ever falls.
  };
  struct Namespace {
    NamespaceId id;
    std::string name;  // Empty, and `tenant` null, until it is known.
    Tenant* tenant = nullptr;
    Quota* quota = nullptr;
    AgeLimit age_limit{};
    Generation charged_through{};                                  // The quota counts no later generation.
    absl::InlinedVector<std::pair<Generation, Holdings>, 1> held;  // None is empty.
    Generations by_prefix;                       // The greatest of all the cleared prefixes of its name.
    uint64_t cleared_bytes = 0;                  // Its part of Account::cleared_bytes.
    absl::InlinedVector<Generation, 1> cleared;  // The generations that make that up.
    Activity activity;
    uint32_t pins = 0;  // Its connections and claims.
    bool listed_idle = false;
  };

  Namespace* Find(NamespaceId id);
  Namespace* FindNamed(NamespaceId id);
  Namespace& FindOrAdd(NamespaceId id);
  void SetName(Namespace& name_space, const std::string& name);
  void NoteIfIdle(Namespace& name_space);
  void PutUnder(Quota& quota, Namespace& name_space);
  // Brings `charged_through` up to the current generation.
  void ExtendCharge(Namespace& name_space);
  void CountCleared(Namespace& name_space);
  void Forget(Namespace& name_space);
  Generations ByPrefix(NamespaceId id);
  void FollowClears();
  void FollowMaxAges(MaxAges max_ages);
  void AddUsage(const Namespace& name_space, wire::Usage& usage);
  template <typename Visit>
  void ForEachMatch(std::string_view pattern, Visit visit);

  const ShardLog& log_;
  Quotas& quotas_;
  absl::node_hash_map<NamespaceId, Namespace> all_;
  absl::btree_map<std::string, Namespace*, std::less<>> by_name_;
  absl::btree_set<NamespaceId> nameless_;        // Each holds objects.
  absl::btree_set<NamespaceId> partly_charged_;  // Each may hold objects that its quota does not count.
  std::map<std::string, Tenant, std::less<>> tenants_;
  absl::flat_hash_map<Address, Namespace*> clients_;
  // Those that have come to have no pin and no object, the earliest first. They are kept for a while,
  // since a namespace with misses and nothing else is what an operator looks for.
  std::deque<NamespaceId> idle_;
  Activity nobodys_;

  ClearedPrefixes prefixes_;  // As last applied.
  MaxAges max_ages_;          // Likewise, and none that limits nothing.
  uint64_t counted_clears_version_ = 0;
  uint64_t followed_version_ = 0;
  Relaxed<uint64_t> names_found_cleared_;

  absl::btree_set<NamespaceId> unsaved_;
  Instant next_find_{};  // Zero if a namespace has become nameless since the last errands.
  Instant finding_until_{};
  Instant next_save_{};
  // Until when each tenant's narrow tokens must wait for another listing.
  absl::btree_map<std::string, Instant> listed_until_;
};

}  // namespace kvtarn::meta
