// One lane's way to the namespaces and the quotas, which all the lanes of a server share under one lock.
//
// Most calls take the lock for an instant, and those of a lookup need none unless the pool has a quota, a
// greatest age or a cleared prefix. But a lane that has been given a quota or a name keeps the lock until its
// decision is made. So each decision about a quota sees all the earlier ones whole, just as if there were one
// thread.
#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "meta/tenants/namespaces.h"
#include "net/brief_mutex.h"

namespace kvtarn::meta {

class TenantView {
 public:
  TenantView(const ShardLog& log, Namespaces& namespaces, Quotas& quotas, BriefMutex& mutex)
      : log_(log), namespaces_(namespaces), quotas_(quotas), kept_(mutex, std::defer_lock) {}

  // Other lanes may be at work between these two. At any other time there is no need to lock.
  void BeginWork() { beside_others_ = true; }
  void EndWork();
  // No quota or name that it has been given will be used again.
  void EndDecision() {
    if (kept_) kept_.unlock();
  }
  // Adds what ActivityOf has gathered to the namespaces' own totals. No lane may be at work.
  void HandInActivity();

  Quotas& quotas();
  bool has_quotas() const { return !quotas_.empty(); }

  // The rest are as in Namespaces.
  Quota* QuotaOf(NamespaceId id);
  Quota* QuotaCharged(const Object& object);
  std::string_view NameOf(NamespaceId id);
  void Found(NamespaceId id, const std::string& name);
  void Pin(NamespaceId id);
  void Unpin(NamespaceId id);
  Generation CurrentGeneration(NamespaceId id);
  bool IsCleared(NamespaceId id, Generation generation);
  bool has_max_ages() const { return namespaces_.has_max_ages(); }
  AgeLimit AgeLimitOf(NamespaceId id);
  uint64_t clears_version() const { return namespaces_.clears_version(); }
  uint64_t TenantDigestOf(NamespaceId id);
  void Add(NamespaceId id, Generation generation, const Holdings& holdings);
  void Subtract(NamespaceId id, Generation generation, const Holdings& holdings);
  bool HasRoomFor(NamespaceId id);
  Activity& ActivityOf(NamespaceId id) { return activity_[id]; }

 private:
  using Lock = std::unique_lock<BriefMutex>;

  // It holds nothing if the lock is kept already, or is not needed.
  Lock Take();
  void Keep(Lock lock);

  const ShardLog& log_;
  Namespaces& namespaces_;
  Quotas& quotas_;
  Lock kept_;
  bool beside_others_ = false;
  absl::btree_map<NamespaceId, Activity> activity_;
};

}  // namespace kvtarn::meta
