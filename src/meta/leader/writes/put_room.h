// Keeping a Put away from the nodes on which it would evict, or wait for a drive, while there are others.
#pragma once

#include "meta/leader/shared_state.h"

namespace kvtarn::meta {

// How far a node may be filled. It counts as full well before it has to evict.
enum class Brim { kFull, kNearlyEvicts, kEvicts };

// Whether the node could take so much without evicting, on top of what its last heartbeat does not show. The
// other servers hand out its room too, so this one supposes that their shards do as its own.
bool HasRoomForPut(const SharedState& shared_state, NodeId id, uint64_t bytes, Brim brim = Brim::kFull);

// Whether it might, once a tenant's tickets for `ticket_bytes` have ended and a heartbeat has said what
// became of them. Until then a tenant at its quota counts twice: for those tickets, and for what they have
// evicted. Others' tickets still count, or whoever kept some open could make this tenant wait for good.
bool MayHaveRoomSoon(const SharedState& shared_state, NodeId id, uint64_t bytes, uint64_t ticket_bytes,
                     Brim brim = Brim::kFull);

// Lays an object out on the nodes that a filter admits, if it can.
using Placer = absl::FunctionRef<std::optional<Placement::Layout>(Placement::Filter)>;

// `usual`, unless there is a better. A layout that evicts nothing comes before one with more pieces.
Placement::Layout PlaceWhereRoomIs(const SharedState& shared_state, const Placement::Layout& usual,
                                   uint64_t bytes, Placer place);

// Whether the layout may evict, while PlaceWhereRoomIs would find room with `place`.
bool EvictsBesideRoom(const SharedState& shared_state, const Placement::Layout& layout, uint64_t bytes,
                      Placer place);

// Whether fan-out copies may evict (wire::Plan::into_full_pool). That ends once the pool has room, so readers
// cannot empty it.
bool CopiesMayEvict(const SharedState& shared_state);

}  // namespace kvtarn::meta
