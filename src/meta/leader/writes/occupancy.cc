#include "meta/leader/writes/occupancy.h"

#include "base/probe.h"

namespace kvtarn::meta {

Occupancy OccupancyOf(const Leadership& leadership, const Sessions& sessions, const Record& record,
                      std::span<const NodeId> out_of_reach) {
  if (KVTARN_MUTANT("held_object_exists") ? IsFragment(record) : leadership.Hides(record))
    return Occupancy::kUnreadable;
  if (leadership.AwaitsBars(record)) return Occupancy::kUnsettled;

  const uint32_t needed =
      KVTARN_MUTANT("one_absence_replaces") ? record.object.wanted_replicas : record.object.data_pieces;
  const auto key_of = [&](const Replica& replica) {
    const Standing::Key key = sessions.StandingOf(replica).key;
    if (key != Standing::Key::kInDoubt) return key;
    const bool shunned = std::ranges::count(out_of_reach, sessions.NodeIdOf(replica.slot)) > 0;
    return shunned ? Standing::Key::kFree : Standing::Key::kHeld;
  };
  const auto holds = [&](const Replica& replica) { return key_of(replica) == Standing::Key::kHeld; };
  if (CountPieces(record, holds) >= needed) return Occupancy::kReadable;
  const auto may_hold = [&](const Replica& replica) { return key_of(replica) != Standing::Key::kFree; };
  if (CountPieces(record, may_hold) >= needed) return Occupancy::kUnsettled;
  // This server is young, or was cut off. The holders are probably well.
  const Fleet& fleet = leadership.fleet();
  if ((fleet.AwaitsFirstHeartbeats() || fleet.RecoversHearing()) && !KVTARN_MUTANT("deaf_leader_replaces"))
    return Occupancy::kUnsettled;
  return KVTARN_MUTANT("absent_holders_block_puts") ? Occupancy::kUnsettled : Occupancy::kUnreadable;
}

}  // namespace kvtarn::meta
