// Evicting a tenant's coldest object, when the tenant is over its quota (tenants/quotas.h).
#include "base/check.h"
#include "base/probe.h"
#include "meta/leader/leader.h"

namespace kvtarn::meta {

Quotas::Review ReviewForQuota(Leader& leader, Quota& quota, const EvictionOrder::Entry& first) {
  Leadership& leadership = leader.leadership;
  if (!leadership.Admits(Leadership::Priority::kNewPut)) return Quotas::Review::kLater;
  KVTARN_CHECK(leadership.index().records().Holds(first.position));
  Record record = leadership.index().records().At(first.position);
  if (!leader.removals.Tidy(record)) return Quotas::Review::kEvicted;

  const Object object = record.object;
  const Instant now = leadership.now();
  const Instant evictable_at = leader.confirmations.IsAwaiting(object.key) ? now + leadership.timing().resend
                                                                           : leadership.EvictableAt(record);
  if (evictable_at > first.time) {
    KVTARN_REACHED("quota_spares_what_was_used");
    leadership.quotas().File(quota, leadership.shard(), first.position, evictable_at);
    return Quotas::Review::kRefiled;
  }
  if (!leadership.quotas().MustEvict(quota, object.stored_bytes())) return Quotas::Review::kSpared;

  KVTARN_REACHED("evicted_for_quota");
  ++quota.evictions;
  // An object that was adopted from a node has no time of use.
  leadership.namespaces()
      .ActivityOf(object.key.name_space)
      .Evicted(record.used_at > kLongAgo ? now - record.used_at : 0s);
  leader.removals.DropAll(record, Cause::kOverQuota);
  return Quotas::Review::kEvicted;
}

}  // namespace kvtarn::meta
