// The one test of whether an object can do without a replica (R13). Drains, the trimming of a surplus, moves
// and evictions may each ask for more, but Removals::Drop lets none of them get by with less.
//
// It takes a node's answer to make its copy count. If the end of a wait were enough:
//   1. A drained replica's copy is listed. The verdict is lost, and the leader stops waiting or is replaced.
//   2. The drained replica is freed.
//   3. The copy's node gets a new session. To it the copy is merely sealed, so its inventory leaves it out.
#pragma once

#include "meta/leader/nodes/sessions.h"

namespace kvtarn::meta {

// The replicas of the same piece that may stand in for it, one from each other node.
Replicas StandInsFor(const Sessions& sessions, const Record& record, const Replica& replica);

inline size_t StandInsNeeded(const Object& object) {
  return object.has_parity() ? 1 : object.wanted_replicas;
}

inline bool CanSpare(const Sessions& sessions, const Record& record, const Replica& replica) {
  return StandInsFor(sessions, record, replica).size() >= StandInsNeeded(record.object);
}

// It can be read, and the restart gate has not just let its node go.
inline bool StaysReadable(const Sessions& sessions, const Replica& replica, Instant now) {
  return sessions.StandingOf(replica).keeps_readable && !sessions.NodeOf(replica.slot).on_leave(now);
}

}  // namespace kvtarn::meta
