// Whether an object is wanted faster than its replicas can send it, as far as its leader can tell from
// lookups.
//
// A prompt lies on few nodes, so a long one can swamp them with readers too few for any one of its chunks to
// notice. Demand is therefore counted for each placement group as well.
#pragma once

#include "meta/leader/nodes/sessions.h"

namespace kvtarn::meta {

// The pace at which each reader of a crowd can expect its prompt.
uint64_t CrowdBytesPerSecond(const Fleet& fleet);

// Of one object.
struct Demand {
  // Counts a reader that is about to read so many bytes of each piece. Returns whether it is one of a crowd.
  bool Count(SharedState& shared_state, const Sessions& sessions, const Record& record, uint32_t piece_bytes);
  // Whether the next reader would be treated just as the first was.
  bool IsSpent(Instant now) const;

  ObjectId object;
  Instant busy_until =
      {};  // Until when its replicas would be busy if they served all its readers by themselves.
  ReplicaId last_choice = {};
  // How many readers have come, each while its group was still busy with the one before.
  uint32_t overlapping = 0;
  Instant group_busy_until = {};
  Instant last_read_at = {};

 private:
  bool SwampsReplicas(SharedState& shared_state, const Sessions& sessions, const Record& record,
                      uint32_t piece_bytes);
  bool SwampsGroup(SharedState& shared_state, const Sessions& sessions, const Record& record,
                   uint32_t piece_bytes);
};

}  // namespace kvtarn::meta
