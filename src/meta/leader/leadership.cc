#include "meta/leader/leadership.h"

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// A record lists at least one replica, and is erased before its key is given another object. A client's
// key is live in one record at most.
[[maybe_unused]] bool MaySet(const Index& index, const Record& record) {
  const std::optional<Record> earlier = index.Find(record.object.key);
  if (earlier) return !record.replicas.empty() && earlier->object.id == record.object.id;
  bool vacant = record.object.has_list();
  ForEachPlace(record.live(), [&](uint32_t place) {
    vacant = vacant && !index.records().HomeOf(record.object.KeyAt(place));
  });
  return !record.replicas.empty() && vacant;
}

// The record whose replicas the entry changes, if the index has it and it can be a fragment.
std::optional<RecordTable::Position> RelistedBy(const Index& index, const Entry& entry) {
  if (const auto* listing = std::get_if<ListReplica>(&entry)) return index.records().Locate(listing->key);
  const auto* set = std::get_if<SetRecord>(&entry);
  if (set == nullptr || !set->record.object.has_parity()) return std::nullopt;
  return index.records().Locate(set->record.object.key);
}

}  // namespace

Leadership::Leadership(SharedState& shared_state, Index& index, ShardId shard, Epoch epoch,
                       Succession succession)
    : shared_state_(shared_state), index_(index), shard_(shard), epoch_(epoch) {
  quotas().StartLeading(shard);
  index_.records().spaces().ForEach([&](const Spaces::Name& name, const Holdings& holdings) {
    namespaces().Add(name.name_space, name.generation, holdings);
  });
  for (const auto& [id, name] : index.names()) namespaces().Found(id, name);
  // A copy with no SetGrace entry was inherited from a leader that died before its first round. That leader
  // may have been rebuilding, so this one must.
  if (succession == Succession::kInherited && index.grace_until()) return;
  const bool needs_grace = succession != Succession::kFirst && !KVTARN_MUTANT("no_rebuild_grace");
  Commit(SetGrace{needs_grace ? now() + timing().grace : kLongAgo});
  Commit(SetCutoff{{.epoch = epoch}});  // What earlier leaders removed is forgotten.
}

Leadership::~Leadership() {
  quotas().StopLeading(shard_);
  index_.records().spaces().ForEach([&](const Spaces::Name& name, const Holdings& holdings) {
    namespaces().Subtract(name.name_space, name.generation, holdings);
  });
}

void Leadership::Commit(const Entry& entry) {
  KVTARN_INVARIANT(!std::holds_alternative<SetRecord>(entry) ||
                   MaySet(index_, std::get<SetRecord>(entry).record));
  encoded_.clear();
  Encode(now(), entry, encoded_);
  // A key's record is erased before it is given another object, so the counts change only with the number of
  // records, of their members, or of a fragment's pieces.
  if (const auto* erase = std::get_if<EraseRecord>(&entry)) {
    ReleaseWish(erase->key);
    const Record record = index_.Find(erase->key).value();
    const Object& object = record.object;
    const Holdings holdings = Holdings::Of(record);
    if (record.leased_until > now() && !KVTARN_MUTANT("leased_space_not_charged"))
      ChargeUntil(record.leased_until, object.key, Charge::kLeaving, Raw(object.id), holdings.stored_bytes);
    namespaces().Subtract(object.key.name_space, object.generation, holdings);
    if (Quota* quota = namespaces().QuotaOf(object.key.name_space)) {
      const RecordTable::Position position = index_.records().Locate(object.key).value();
      if (quotas().IsFiled(*quota, shard_, position)) CountInSpread(*quota, record, -1);
      quotas().Unfile(*quota, shard_, position);
    }
  } else if (const auto* set = std::get_if<SetRecord>(&entry)) {
    MoveInSpread(set->record);
  } else if (const auto* ended = std::get_if<EraseWish>(&entry)) {
    ReleaseWish(ended->key);
  } else if (const auto* drop = std::get_if<DropMembers>(&entry)) {
    const Object object = index_.Find(drop->key).value().object;
    namespaces().Subtract(object.key.name_space, object.generation, Holdings::OfKeys(object, drop->members));
  }
  const uint64_t records = index_.records().size();
  const std::optional<RecordTable::Position> relisted = RelistedBy(index_, entry);
  const uint64_t charged = relisted ? index_.records().HoldingsAt(*relisted).stored_bytes : 0;
  racks_.Before(entry);
  index_.Apply(now(), entry);
  racks_.After(entry);
  if (relisted) Recharge(*relisted, charged);
  if (index_.records().size() > records) {
    const Record& record = std::get<SetRecord>(entry).record;
    namespaces().Add(record.object.key.name_space, record.object.generation, Holdings::Of(record));
    if (!quotas().empty()) FileUnderQuota(index_.records().Locate(record.object.key).value(), record);
  }
  shared_state_.log.Append(shard_, encoded_);
  if (const auto* set = std::get_if<SetRecord>(&entry)) LogName(set->record.object.key.name_space);
}

void Leadership::Recharge(RecordTable::Position position, uint64_t before) const {
  const uint64_t after = index_.records().HoldingsAt(position).stored_bytes;
  if (after == before) return;
  const Object object = index_.records().At(position).object;
  if (after > before) {
    namespaces().Add(object.key.name_space, object.generation, {.stored_bytes = after - before});
  } else {
    namespaces().Subtract(object.key.name_space, object.generation, {.stored_bytes = before - after});
  }
}

void Leadership::CommitLastReplica(const Record& record) {
  const Key& key = record.object.key;
  MoveInSpread(record);
  Commit(ListReplica{key, record.replicas.back()});
  KVTARN_INVARIANT(index_.Find(key)->replicas == record.replicas &&
                   index_.Find(key)->leased_until == record.leased_until);
  racks_.Review(record);
  LogName(key.name_space);
}

void Leadership::ReleaseWish(const Key& key) const {
  if (const Wish* wish = index_.wishes().Find(key)) shared_state_.server.wished_space.Subtract(*wish);
}

void Leadership::LogName(NamespaceId id) {
  if (index_.names().contains(id)) return;
  const std::string_view name = namespaces().NameOf(id);
  if (!name.empty() && index_.records().spaces().Has(id)) Commit(SetName{id, std::string(name)});
}

Today Leadership::TodayFor(const Object& object) const {
  const StoredCalendar& calendar = shared_state_.server.calendar;
  Today its = today();
  if (IsUnvoted(object.epoch))
    its = its.voted == Date{} ? Today::NotBefore(calendar.floor)
                              : Today{its.voted, its.voted_doubt, kLatestDate};
  for (const StoredCalendar::Skip& skip : calendar.skips) {
    if (shared_state_.log.eras().Before(object.epoch, skip.before)) its.skipped += skip.length;
  }
  return its;
}

// An object that is hidden anyway is not freed while a node may yet show that its age had been raised.
bool Leadership::IsExpired(const Object& object) const {
  return namespaces().AgeLimitOf(object.key.name_space).HasExpired(object, TodayFor(object)) &&
         !IsUnwitnessed(object.epoch) &&
         !(shared_state_.server.may_lack_raises && shared_state_.log.IsHeld(object.epoch) &&
           !KVTARN_MUTANT("restored_age_frees")) &&
         !KVTARN_MUTANT("max_age_ignored");
}

// A writer, or whoever waited for it, gets a moment in which to look the object up. A rebuilt index does not
// know what is leased.
Instant Leadership::EvictableAt(const Record& record) const {
  return std::max({record.used_at + timing().resend, record.leased_until, RebuiltAt()});
}

// One hole wastes all that follows it. The step outweighs how far apart the lookups of one call arrive.
// Leases do not count, since a restore's tail has the latest. A fragment is worth less than any tail, so it
// goes first among the objects of a rebuild, which all seem to be equally cold.
Instant Leadership::RankUnderQuota(const Record& record, Instant not_before) const {
  constexpr Duration kAgePerDepth = 2ms;
  const bool last = IsFragment(record) && !KVTARN_MUTANT("fragment_ranks_as_whole");
  const uint32_t depth = last ? kDeepest + 1 : record.depth;
  return std::max({record.used_at + timing().resend, not_before, RebuiltAt()}) -
         kAgePerDepth * (KVTARN_MUTANT("quota_ignores_depth") ? 0 : depth);
}

bool Leadership::FileUnderQuota(RecordTable::Position position, const Record& record) {
  Quota* quota = namespaces().QuotaCharged(record.object);
  if (quota == nullptr || quota->ordered() || quotas().IsFiled(*quota, shard_, position)) return false;
  quotas().File(*quota, shard_, position, RankUnderQuota(record));
  CountInSpread(*quota, record, +1);
  return true;
}

void Leadership::CountInSpread(Quota& quota, const Record& record, int sign) const {
  for (const Replica& replica : record.replicas)
    quota.spread.Count(shard_, index_.session(replica.slot).node, record.object, sign);
}

void Leadership::MoveInSpread(const Record& record) const {
  Quota* quota = namespaces().QuotaOf(record.object.key.name_space);
  const auto position = quota != nullptr ? index_.records().Locate(record.object.key) : std::nullopt;
  if (!position || !quotas().IsFiled(*quota, shard_, *position)) return;
  CountInSpread(*quota, index_.records().At(*position), -1);
  CountInSpread(*quota, record, +1);
}

bool Leadership::Admits(Priority priority) const {
  // Many tokens together could take any amount of memory, so in the end only those with few answers are
  // spared.
  constexpr size_t kCrowded = 131'072;
  constexpr size_t kFew = 1'024;
  const uint64_t payer = shared_state_.payer;
  const size_t own = payer == 0 ? 0 : answers_.SizeOf(payer);
  const size_t held = answers_.size() >= kCrowded && own >= kFew ? answers_.size() : own + answers_.SizeOf(0);
  switch (priority) {
    case Priority::kBackground:
      return held < 4'096 && !shared_state_.log.Congested(shard_);
    case Priority::kNewPut:
      return held < 16'384 && !shared_state_.log.Congested(shard_);
    case Priority::kRepair:
      return held < 24'576 && !shared_state_.log.Congested(shard_);
    case Priority::kLookup:
      return held < 32'768 && !shared_state_.log.Congested(shard_);
    case Priority::kWorkUnderWay:
      return held < 65'536;
  }
  KVTARN_UNREACHABLE();
}

// A leader that has been cut off is stuck, and may hear clients again before it hears that it was replaced.
// So they are first sent to look for an heir, and told to give up only once they have had time to find one.
// They are not told so while etcd answers, since the leader can then drop the backup that holds it up.
wire::Deferral::Reason Leadership::TurnAway() {
  if (!shared_state_.log.Stuck(shard_)) return wire::Deferral::OVERLOADED;
  const Duration failover = timing().Failover();
  if (now() > last_turned_away_ + failover) first_turned_away_ = now();
  last_turned_away_ = now();
  const bool may_go_on = shared_state_.server.has_etcd || now() < first_turned_away_ + failover;
  return may_go_on ? wire::Deferral::NOT_LEADER : wire::Deferral::STALLED;
}

}  // namespace kvtarn::meta
