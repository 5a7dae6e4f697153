#include "meta/leader/writes/occupancy.h"

#include "base/probe.h"

namespace kvtarn::meta {

Occupancy OccupancyOf(const Leadership& leadership, const Sessions& sessions, const Record& record) {
  if (KVTARN_MUTANT("held_object_exists") ? IsFragment(record) : leadership.Hides(record))
    return Occupancy::kUnreadable;
  if (leadership.AwaitsBars(record)) return Occupancy::kUnsettled;

  const uint32_t needed =
      KVTARN_MUTANT("one_absence_replaces") ? record.object.wanted_replicas : record.object.data_pieces;
  const auto reachable = [&](const Replica& replica) { return sessions.IsReachable(replica.slot); };
  if (CountPieces(record, reachable) >= needed) return Occupancy::kReadable;
  // Lookups still name a node whose connection has just ended, or that is listing its drives that work.
  const auto visible = [&](const Replica& replica) { return sessions.IsVisible(replica.slot); };
  if (CountPieces(record, visible) >= needed && !KVTARN_MUTANT("broken_connection_replaces"))
    return Occupancy::kUnsettled;
  // This server is young, or was cut off. The holders are probably well.
  const Fleet& fleet = leadership.fleet();
  if ((fleet.AwaitsFirstHeartbeats() || fleet.RecoversHearing()) && !KVTARN_MUTANT("deaf_leader_replaces"))
    return Occupancy::kUnsettled;
  return KVTARN_MUTANT("absent_holders_block_puts") ? Occupancy::kUnsettled : Occupancy::kUnreadable;
}

}  // namespace kvtarn::meta
