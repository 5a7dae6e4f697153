#include "meta/leader/removal/stand_ins.h"

namespace kvtarn::meta {

Replicas StandInsFor(const Sessions& sessions, const Record& record, const Replica& replica) {
  Replicas stand_ins;
  for (const Replica& other : record.replicas) {
    if (other.slot != replica.slot && record.object.PieceOf(other.id) == record.object.PieceOf(replica.id) &&
        sessions.StandingOf(other).stands_in &&
        std::ranges::count(stand_ins, other.slot, &Replica::slot) == 0)
      stand_ins.push_back(other);
  }
  return stand_ins;
}

}  // namespace kvtarn::meta
