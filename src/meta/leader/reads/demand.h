// Whether an object is wanted faster than its replicas can send it, as far as its leader can tell from
// lookups.
//
// A prompt lies on few nodes, so a long one can swamp them with readers too few for any one of its chunks to
// notice. Demand is therefore counted for each placement group as well.
#pragma once

#include <array>

#include "meta/leader/nodes/sessions.h"

namespace kvtarn::meta {

// The pace at which each reader of a crowd can expect its prompt.
uint64_t CrowdBytesPerSecond(const Fleet& fleet);

// Of one object.
struct Demand {
  struct Reader {
    std::optional<NodeId> node;
    uint32_t piece_bytes;  // It is about to read so many of each piece.
    uint64_t term_us;      // Of its lease.
  };
  // The reasons for a copy.
  struct Need {
    bool crowd = false;         // The readers are too many for the replicas.
    bool again = false;         // The prompt is long, and somebody has lately read it.
    bool same_server = false;   // Another reader on this one's server is still reading it.
    bool is_long = false;       // Of the prompt.
    uint64_t prompt_bytes = 0;  // Roughly.
  };

  Need Count(SharedState& shared_state, const Sessions& sessions, const Record& record, const Reader& reader);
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
  // How many readers have come since that moment, which is at most a heartbeat before the last.
  uint32_t came_at_once = 0;
  Instant came_since = {};
  // The latest readers' nodes, the newest first, until the last should have finished.
  std::array<std::optional<NodeId>, 4> readers_nodes = {};
  Instant read_until = {};
  // If the prompt is long: a reader that comes before this is `again`.
  Instant recent_until = {};

 private:
  Need Follows(const SharedState& shared_state, const Node& holder, const Object& read, const Reader& reader);
  bool SwampsReplicas(SharedState& shared_state, const Sessions& sessions, const Record& record,
                      uint32_t piece_bytes);
  bool SwampsGroup(SharedState& shared_state, const Sessions& sessions, const Record& record,
                   uint32_t piece_bytes);
};

}  // namespace kvtarn::meta
