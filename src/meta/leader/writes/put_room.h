// Keeping a Put away from the nodes on which it would evict, or wait for a drive, while there are others.
#pragma once

#include "meta/leader/shared_state.h"

namespace kvtarn::meta {

// Whether the node could take so much without evicting, on top of what its last heartbeat does not show. The
// other servers hand out its room too, so this one supposes that their shards do as its own. With
// `after_heartbeat`, whether it might once the next one has said what became of the objects that were
// published since.
bool HasRoomForPut(const SharedState& shared_state, NodeId id, uint64_t bytes, bool after_heartbeat = false);

// Lays an object out on the nodes that a filter admits, if it can.
using Placer = absl::FunctionRef<std::optional<Placement::Layout>(Placement::Filter)>;

// A layout that evicts nothing comes before one with more pieces.
std::optional<Placement::Layout> PlaceWhereRoomIs(const SharedState& shared_state, uint64_t bytes,
                                                  Placer place);

// Whether the layout would evict from a node, while `place` finds others that each have room for all of that
// node.
bool EvictsBesideAmpleRoom(const SharedState& shared_state, const Placement::Layout& layout, uint64_t bytes,
                           Placer place);

}  // namespace kvtarn::meta
