// Evicting a tenant's coldest object when the tenant is over its quota (tenants/quotas.h), and charging it
// for the space that only nodes know of.
#include "base/check.h"
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {

Quotas::Review ReviewForQuota(Leader& leader, Quota& quota, const EvictionOrder::Entry& first) {
  Leadership& leadership = leader.leadership;
  if (!leadership.Admits(Leadership::Priority::kNewPut)) return Quotas::Review::kLater;
  KVTARN_CHECK(leadership.index().records().Holds(first.position));
  Record record = leadership.index().records().At(first.position);
  if (!leader.removals.Tidy(record)) return Quotas::Review::kEvicted;

  const Object object = record.object;
  const Instant now = leadership.now();
  const bool stays = leader.confirmations.IsAwaiting(object.key) || leader.wishes.Spares(quota, object.key);
  if (stays && first.time > now) return Quotas::Review::kLater;
  Instant rank = stays ? now + leadership.timing().resend : leadership.RankUnderQuota(record);
  // It is the coldest, but must not hold up the others while it is leased.
  if (rank <= first.time && record.leased_until > now)
    rank = leadership.RankUnderQuota(record, record.leased_until);
  if (rank > first.time) {
    KVTARN_REACHED("quota_spares_what_was_used");
    leadership.quotas().File(quota, leadership.shard(), first.position, rank);
    return Quotas::Review::kRefiled;
  }
  if (record.leased_until > now || leadership.rebuilding()) return Quotas::Review::kLater;
  if (leadership.EvictableAt(record) > now && !leadership.quotas().ClaimsWait(quota))
    return Quotas::Review::kLater;
  if (!leadership.quotas().MustEvict(now, quota, object.stored_bytes())) return Quotas::Review::kSpared;

  KVTARN_REACHED("evicted_for_quota");
  quota.evictions += record.live_keys();
  // An object that was adopted from a node has no time of use.
  leadership.namespaces()
      .ActivityOf(object.key.name_space)
      .Evicted(record.used_at > kLongAgo ? now - record.used_at : 0s, record.live_keys());
  leader.removals.DropAll(record, Cause::kOverQuota);
  return Quotas::Review::kEvicted;
}

// The charge outlasts one heartbeat that is lost, and another that is late.
void ChargeUnlisted(Leader& leader, Slot /*from*/, const wire::UnlistedReplica& report) {
  const Leadership& leadership = leader.leadership;
  KVTARN_REACHED("node_reports_unlisted_replica");
  leadership.ChargeUntil(leadership.now() + 3 * leadership.timing().node_heartbeat, FromWire(report.key()),
                         report.freed() ? Charge::kLeaving : Charge::kCopy, report.replica(),
                         ReplicaSpace(report.size_bytes()));
}

}  // namespace kvtarn::meta
