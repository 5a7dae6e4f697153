// Deciding whether a replica may go, on its node's proposal.
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"
#include "wire/histogram.h"

namespace kvtarn::meta {
namespace {

// One proposal, with the means to decline it.
struct Proposal {
  Leader& leader;
  Slot from;
  Key key;
  ReplicaId replica;
  Duration idle;  // As the node sees it.

  void Keep(Instant used_at, Instant until) const {
    const Instant now = leader.leadership.now();
    wire::Verdict& verdict = leader.sessions.TellVerdict(from, key, replica, wire::Verdict::KEEP);
    verdict.set_idle_us(ToMicros(std::min<Duration>(now - used_at, idle)));
    verdict.set_retry_after_us(ToMicros(until - now));
  }
  void KeepBriefly() const { Keep(kLongAgo, leader.leadership.now() + leader.leadership.timing().resend); }
  // It counts as just used, so that its node tries all the others before it again.
  void KeepByWish() const {
    KVTARN_REACHED("eviction_declined_by_wish");
    ++leader.leadership.counters().evictions_declined_kept;
    wire::Verdict& verdict = leader.sessions.TellVerdict(from, key, replica, wire::Verdict::KEEP);
    verdict.set_retry_after_us(ToMicros(leader.leadership.timing().resend));
    verdict.set_by_wish(true);
  }
};

// The two clocks may differ a little in rate, and a read reaches the node after its lookup.
bool UsedSinceNodeSaw(const Record& record, Instant now, Duration node_idle) {
  const Duration idle = now - record.used_at;
  return idle + idle / 16 + 2ms < node_idle;
}

// Once the replica has left the index it gets no new lease, however hot the object is.
void Unlist(const Proposal& proposal, Record& record, Cause cause) {
  Leader& leader = proposal.leader;
  leader.removals.DropOne(record, cause, proposal.replica);
  const Instant free_at = leader.removals.FreeAt(proposal.replica);
  if (free_at > leader.leadership.now()) proposal.Keep(kLongAgo, free_at);
}

// Whether the object is as well protected without the replica, as after a drain or a node's return.
bool IsSurplus(const Leader& leader, const Record& record, const Replica& replica) {
  const auto other = [&](const Replica& each) { return each.id != replica.id; };
  if (CountPieces(record, other) < record.object.wanted_replicas ||
      !CanSpare(leader.sessions, record, replica))
    return false;
  const Racks& racks = leader.leadership.racks();
  return racks.OutliveAny(record, other) || !racks.OutliveAny(record, [](const Replica&) { return true; });
}

bool WantsDemotion(const Leader& leader, const Record& record, wire::Eviction::Demotion demotion) {
  if (demotion != wire::Eviction::TO_MATCH) return demotion == wire::Eviction::WANTED;
  const auto on_ssd = [](const Replica& replica) { return replica.tier == Tier::kSsd; };
  return std::ranges::any_of(record.replicas, on_ssd) || leader.copies.IsDemoting(record.object.key) ||
         leader.wishes.TimeLeft(record.object.key) > 0s;
}

// Whether a replica that its node's disk cannot take has to stay in memory for now, since its object could
// not be read without it, and soon can: another holder is stuck, away or about to be, or a lost piece is yet
// to be made again. A node that does not return is given up, and an object that cannot be repaired is
// evicted.
bool MustOutstayBadDisk(Leader& leader, const Record& record, ReplicaId leaving) {
  const auto other = [&](const Replica& replica) { return replica.id != leaving; };
  const auto stays = [&](const Replica& replica) {
    return other(replica) && StaysReadable(leader.sessions, replica, leader.leadership.now());
  };
  const uint32_t needed = record.object.data_pieces;
  if (CountPieces(record, stays) >= needed) return false;
  return CountPieces(record, other) >= needed || leader.repairs.CanMend(record);
}

// For an object that would otherwise be evicted now.
bool HonoursWish(const Leader& leader, const wire::Eviction& request) {
  if (leader.wishes.TimeLeft(FromWire(request.key())) == 0s || KVTARN_MUTANT("wish_ignored")) return false;
  if (!request.overrides_wish() || KVTARN_MUTANT("wish_blocks_puts")) return true;
  KVTARN_REACHED("wish_overridden");
  ++leader.leadership.counters().hints_keep_overridden;
  return false;
}

void EvictCold(const Proposal& proposal, Record& record, const wire::Eviction& request) {
  Leader& leader = proposal.leader;
  Counters& counters = leader.leadership.counters();
  const Instant now = leader.leadership.now();
  const Replica proposed = *record.Find(proposal.replica);
  const auto other = [&](const Replica& replica) { return replica.id != proposal.replica; };
  const bool has_counterpart = std::ranges::any_of(record.replicas, [&](const Replica& replica) {
    return other(replica) && replica.slot == proposal.from;
  });
  if (request.spare() && has_counterpart && proposed.tier == Tier::kSsd &&
      !leader.copies.IsSource(proposal.key, proposed.id) && !leader.fan_out.CrowdMayReadSsd(record.object)) {
    // Its object has been promoted, and may never be free of leases.
    KVTARN_REACHED("promoted_replica_left_ssd");
    return Unlist(proposal, record, Cause::kEvicted);
  }
  if (record.leased_until > now && !KVTARN_MUTANT("early_free")) {
    KVTARN_REACHED("eviction_declined_under_lease");
    ++counters.evictions_declined_leased;
    return proposal.Keep(record.used_at, record.leased_until);
  }
  // Where near copies have taken memory, most lookups are for those. They keep a replica in the pool, but
  // only a read, which its node sees for itself, keeps it in memory.
  const bool only_leaves_memory =
      proposed.tier == Tier::kMemory && leader.sessions.NodeOf(proposal.from).stats.near_earned_bytes() > 0 &&
      (has_counterpart ? request.spare()
                       : request.demotion() == wire::Eviction::WANTED && !IsFragment(record));
  if (UsedSinceNodeSaw(record, now, proposal.idle) && !only_leaves_memory && !KVTARN_MUTANT("early_free")) {
    ++counters.evictions_declined_used;
    return proposal.Keep(record.used_at, now);
  }

  const bool awaited =
      IsFragment(record) && leader.sessions.AwaitsLostNodes() && !KVTARN_MUTANT("fragment_not_demoted");
  if (!has_counterpart && proposed.tier == Tier::kMemory && (awaited || !IsFragment(record)) &&
      WantsDemotion(leader, record, request.demotion())) {
    if (awaited) KVTARN_REACHED("fragment_demoted");
    if (!leader.copies.ChangeTier(record.object, proposed)) proposal.KeepBriefly();
    return;
  }
  // A surplus replica is as a rule freed only once its stand-in has been verified (copies/surplus.h). But if
  // it can stay in neither tier, the only other choice is to evict the whole object.
  const bool alone = has_counterpart || IsSurplus(leader, record, proposed);
  const bool unable = !alone && request.demotion() == wire::Eviction::UNABLE;
  if (unable && MustOutstayBadDisk(leader, record, proposal.replica)) {
    ++counters.evictions_declined_busy;
    // As if it had just been used, or such replicas would gather at the cold end and hide every other victim.
    return proposal.Keep(now, now + leader.leadership.timing().resend);
  }
  const bool lost = unable && (awaited || CountPieces(record, other) >= record.object.data_pieces);
  const auto goes = [&](const Replica& replica) { return !(alone || lost) || !other(replica); };
  const bool needed = std::ranges::any_of(record.replicas, [&](const Replica& replica) {
    return goes(replica) && leader.copies.IsSource(proposal.key, replica.id);
  });
  if ((request.spare() && !has_counterpart) || needed || leader.confirmations.IsAwaiting(proposal.key)) {
    KVTARN_REACHED("eviction_declined_while_busy");
    ++counters.evictions_declined_busy;
    return proposal.KeepBriefly();
  }
  const bool heeds_wish = !IsFragment(record) || !KVTARN_MUTANT("fragment_ignores_wish");
  if (!alone && !lost && heeds_wish && HonoursWish(leader, request)) return proposal.KeepByWish();
  if (!alone && !lost && !IsFragment(record)) {
    counters.evictions += record.live_keys();
    Observe(counters.eviction_age, proposal.idle);
    leader.leadership.namespaces()
        .ActivityOf(proposal.key.name_space)
        .Evicted(proposal.idle, record.live_keys());
  }
  leader.removals.Drop(record, lost ? Cause::kDamaged : Cause::kEvicted, goes, proposal.replica);
}

}  // namespace

void Evict(Leader& leader, Slot from, const wire::Eviction& request) {
  const Proposal proposal{leader, from, FromWire(request.key()), ReplicaId{request.replica()},
                          FromMicros(request.idle_us())};
  std::optional<Record> record = leader.removals.Find(proposal.key);
  const Replica* listed = record ? record->Find(proposal.replica) : nullptr;
  if (request.asks_use()) {
    if (listed != nullptr) leader.drains.TellUse(from, *record, request);
    return;
  }
  if (listed == nullptr || leader.leadership.OldLeasesEndAt() > leader.leadership.now()) {
    const Instant free_at = leader.removals.FreeAt(proposal.replica);
    if (free_at > leader.leadership.now()) return proposal.Keep(kLongAgo, free_at);
    // It may be withheld, and a drain can move such a replica only after its release.
    if (request.leaving() && leader.sessions.WithheldAt(from) > 0) return proposal.KeepBriefly();
    return GiveVerdict(leader, from, proposal.key, proposal.replica);
  }
  if (listed->slot != from) return;
  // These must not cost the object, and a rebuild may have yet to list its other replicas.
  if (leader.leadership.rebuilding() && (request.leaving() || request.demotion() == wire::Eviction::UNABLE))
    return proposal.KeepBriefly();
  leader.confirmations.Pursue(*record);
  if (request.leaving()) return leader.drains.Ask(*record, proposal.replica);
  EvictCold(proposal, *record, request);
}

}  // namespace kvtarn::meta
