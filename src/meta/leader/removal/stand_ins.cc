#include "meta/leader/removal/stand_ins.h"

namespace kvtarn::meta {

bool IsDependable(const Sessions& sessions, const Replica& replica) {
  return !replica.unconfirmed && sessions.IsOpen(replica.slot) &&
         sessions.NodeOf(replica.slot).takes_replicas();
}

bool MayBeLeaving(const Sessions& sessions, const Replica& replica) {
  const Node& node = sessions.NodeOf(replica.slot);
  return node.draining || (replica.tier == Tier::kSsd && node.stats.ssd_drives_in_doubt() > 0);
}

Replicas StandInsFor(const Sessions& sessions, const Record& record, const Replica& replica) {
  Replicas stand_ins;
  for (const Replica& other : record.replicas) {
    if (other.slot != replica.slot && record.object.PieceOf(other.id) == record.object.PieceOf(replica.id) &&
        IsDependable(sessions, other) && std::ranges::count(stand_ins, other.slot, &Replica::slot) == 0)
      stand_ins.push_back(other);
  }
  return stand_ins;
}

}  // namespace kvtarn::meta
