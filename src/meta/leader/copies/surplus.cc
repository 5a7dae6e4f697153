#include "meta/leader/copies/surplus.h"

#include "base/probe.h"

namespace kvtarn::meta {

Replicas Surplus::StandIns(const Record& record, Slot holder) const {
  const Object& object = record.object;
  const auto going = std::ranges::find(record.replicas, holder, &Replica::slot);
  if (going == record.replicas.end() || !sessions_.IsReachable(holder)) return {};
  const auto stays = [&](const Replica& replica) {
    return replica.slot != holder && sessions_.StandingOf(replica).stands_in &&
           !sessions_.StandingOf(replica).leaving;
  };
  if (CountPieces(record, stays) < object.wanted_replicas) return {};
  if (!leadership_.racks().OutliveAny(record, stays) && !KVTARN_MUTANT("surplus_freed_across_racks"))
    return {};

  // A replica on a slow node is no stand-in: the surplus may have been made in order to bypass it.
  Replicas stand_ins;
  std::ranges::remove_copy_if(
      StandInsFor(sessions_, record, *going), std::back_inserter(stand_ins),
      [&](const Replica& replica) { return sessions_.StandingOf(replica).read != Standing::Read::kFirst; });
  return stand_ins.size() >= StandInsNeeded(object) ? stand_ins : Replicas{};
}

bool Surplus::SharesARack(const Record& record, Slot holder) const {
  const auto beside = [&](const Replica& other) {
    return other.slot != holder && leadership_.racks().Shared(other.slot, holder);
  };
  return CountPieces(record, beside) >= record.object.most_in_a_rack();
}

const Replica* Surplus::Knot(const Record& record) const {
  const Object& object = record.object;
  const auto is_well = [&](const Replica& replica) {
    const Standing standing = sessions_.StandingOf(replica);
    return standing.write == Standing::Write::kGladly && !standing.leaving;
  };
  const auto is_duplicated = [&](const Replica& replica) {
    return std::ranges::any_of(record.replicas, [&](const Replica& other) {
      return other.slot != replica.slot && object.PieceOf(other.id) == object.PieceOf(replica.id);
    });
  };
  if (!object.has_parity() || record.replicas.size() <= object.wanted_replicas ||
      std::ranges::none_of(record.replicas, is_duplicated) ||
      !std::ranges::all_of(record.replicas, is_well) || CanTrim(record))
    return nullptr;
  const auto found = std::ranges::find_if(record.replicas, [&](const Replica& replica) {
    return !is_duplicated(replica) && SharesARack(record, replica.slot);
  });
  return found == record.replicas.end() ? nullptr : &*found;
}

// Of the holders that can be spared, one that shares a rack with another, so that the rest lie as far apart
// as they can. Of those, the one that has most need of the room.
std::optional<Slot> Surplus::Choose(const Record& record) const {
  if (record.replicas.size() <= record.object.wanted_replicas) return std::nullopt;
  const auto comfort = [&](Slot holder) {
    const uint64_t age_us = sessions_.NodeOf(holder).stats.eviction_age_us();
    return std::pair(!SharesARack(record, holder), age_us == 0 ? UINT64_MAX : age_us);
  };
  std::optional<Slot> chosen;
  for (const Replica& replica : record.replicas) {
    if (StandIns(record, replica.slot).empty()) continue;
    if (!chosen || comfort(replica.slot) < comfort(*chosen)) chosen = replica.slot;
  }
  return chosen;
}

bool Surplus::Trim(const Record& record) {
  const Key& key = record.object.key;
  const std::optional<Slot> holder = Choose(record);
  if (!holder || confirmations_.IsAwaiting(key) || rechecks_.IsChecking(key)) return true;
  const Replicas stand_ins = StandIns(record, *holder);
  if (KVTARN_MUTANT("surplus_freed_unverified")) return Drop(key, *holder, stand_ins), true;
  return rechecks_.Begin(record.object, stand_ins, [=, this](const auto&) { Drop(key, *holder, stand_ins); });
}

// The checks took time, so the holder goes only if the very replicas that were verified still stand in for
// it.
void Surplus::Drop(const Key& key, Slot holder, const Replicas& verified) {
  std::optional<Record> record = removals_.Find(key);
  if (!record || StandIns(*record, holder) != verified || !leadership_.racks().counted() ||
      confirmations_.IsAwaiting(key))
    return;
  const auto goes = [&](const Replica& replica) { return replica.slot == holder; };
  const auto being_copied = [&](const Replica& each) { return goes(each) && copies_.IsSource(key, each.id); };
  if (std::ranges::any_of(record->replicas, being_copied)) return;
  KVTARN_REACHED("surplus_freed");
  removals_.Drop(*record, Cause::kDrained, goes);
}

}  // namespace kvtarn::meta
