#include "meta/leader/writes/put_room.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// A node calls itself full when less than one part in so many is free (node/eviction/evictor.h), which is
// before it has to evict.
constexpr uint64_t kRoomShare = 8;
constexpr uint64_t kSlackShare = 32;
// Tenants whose quotas sum to nine tenths of the pool must not evict each other (docs/tenants.md).
constexpr double kFullBesideQuotas = 0.92;

// The capacity of the layout's largest node that has no room. Zero if all have some.
uint64_t LargestFull(const SharedState& shared_state, const Placement::Layout& layout, uint64_t bytes) {
  uint64_t capacity = 0;
  for (const NodeId node : layout.nodes) {
    if (!HasRoomForPut(shared_state, node, bytes))
      capacity = std::max(capacity, CapacityOf(shared_state.fleet[node].stats));
  }
  return capacity;
}

// Whether the nodes with room are enough of the pool to take all its Puts.
bool EnoughHaveRoom(const SharedState& shared_state) {
  return shared_state.fleet.most_have_room() ||
         (shared_state.placement.ShareWithRoom() >= kLeastShareToFill &&
          !KVTARN_MUTANT("new_nodes_wait_their_turn"));
}

// A node that only counts as full does not evict yet.
bool MayEvict(const SharedState& shared_state, const Placement::Layout& layout, uint64_t bytes) {
  return !std::ranges::all_of(layout.nodes, [&](NodeId node) {
    return HasRoomForPut(shared_state, node, bytes) ||
           HasRoomForPut(shared_state, node, bytes, Brim::kNearlyEvicts);
  });
}

// What all the servers have done, if this one has done so much.
uint64_t ForAllShards(const SharedState& shared_state, uint64_t bytes) {
  return bytes * shared_state.shard_count / std::max<uint64_t>(shared_state.shards_led, 1);
}

// Whether it would have room, with so much more and so much less than its last heartbeat showed.
bool HasRoomWith(const Node& node, uint64_t more_bytes, uint64_t fewer_bytes, Brim brim) {
  const uint64_t used = node.stats.memory_used_bytes() + node.stats.ssd_used_bytes();
  const uint64_t capacity = CapacityOf(node.stats);
  if (brim == Brim::kFull)
    return !node.full() && used + more_bytes <= capacity - capacity / kRoomShare + fewer_bytes;
  const uint64_t slack = brim == Brim::kNearlyEvicts ? capacity / kSlackShare : 0;
  return !IsBlockedFor(node.stats, more_bytes) && more_bytes + slack <= RoomOf(node.stats) + fewer_bytes &&
         RoomOf(node.stats) > 0;
}

}  // namespace

bool HasRoomForPut(const SharedState& shared_state, NodeId id, uint64_t bytes, Brim brim) {
  const Node& node = shared_state.fleet[id];
  return HasRoomWith(node, bytes + ForAllShards(shared_state, node.claimed_bytes + node.published_bytes), 0,
                     brim);
}

bool MayHaveRoomSoon(const SharedState& shared_state, NodeId id, uint64_t bytes, uint64_t ticket_bytes,
                     Brim brim) {
  const Node& node = shared_state.fleet[id];
  const uint64_t own =
      KVTARN_MUTANT("own_tickets_fill_the_pool") ? 0 : std::min(ticket_bytes, node.claimed_bytes.get());
  const uint64_t others = std::max(node.claimed_bytes.get(), own) - own;  // Another lane may have lowered it.
  return HasRoomWith(node, bytes + ForAllShards(shared_state, others),
                     std::min(node.stats.reserved_bytes(), ForAllShards(shared_state, own)), brim);
}

Placement::Layout PlaceWhereRoomIs(const SharedState& shared_state, const Placement::Layout& usual,
                                   uint64_t bytes, Placer place) {
  const Fleet& fleet = shared_state.fleet;
  if (KVTARN_MUTANT("put_ignores_room")) return usual;

  const uint64_t largest_full = LargestFull(shared_state, usual, bytes);
  const auto prompt = [&](NodeId node) { return !IsBlockedFor(fleet[node].stats, bytes); };
  // Nodes that fill together differ a little, which is no reason to cut an object into fewer pieces.
  const auto far_emptier = [&](NodeId node) {
    const uint64_t margin = std::min(largest_full, CapacityOf(fleet[node].stats)) / kRoomShare;
    return HasRoomForPut(shared_state, node, bytes + margin);
  };
  const bool blocked = !std::ranges::all_of(usual.nodes, prompt);

  std::optional<Placement::Layout> better;
  if ((largest_full > 0 || blocked) && EnoughHaveRoom(shared_state)) {
    better = place([&](NodeId node) { return far_emptier(node) && prompt(node); });
    if (!better) better = place(far_emptier);
    if (!better && largest_full > 0 && !KVTARN_MUTANT("last_room_unused")) {
      better = place([&](NodeId node) { return HasRoomForPut(shared_state, node, bytes) && prompt(node); });
      if (better && better->data_pieces < usual.data_pieces && !MayEvict(shared_state, usual, bytes))
        better.reset();
    }
  }
  if (!better && blocked) better = place(prompt);
  if (!better) return usual;
  KVTARN_REACHED("put_goes_where_room_is");
  return *better;
}

// A node that only counts as full is good enough for a writer that cannot use the others, for one of them may
// just have died. Not so beside nodes that have room for all of it, since a small node soon evicts.
bool EvictsBesideRoom(const SharedState& shared_state, const Placement::Layout& layout, uint64_t bytes,
                      Placer place) {
  const uint64_t largest_full = LargestFull(shared_state, layout, bytes);
  if (largest_full == 0 || !EnoughHaveRoom(shared_state)) return false;
  const uint64_t margin = MayEvict(shared_state, layout, bytes) ? 0 : largest_full;
  return place([&](NodeId node) { return HasRoomForPut(shared_state, node, bytes + margin); }).has_value();
}

bool CopiesMayEvict(const SharedState& shared_state) {
  if (KVTARN_MUTANT("copies_evict_beside_room")) return true;
  const Fullness& fullness = shared_state.fleet.fullness();
  return fullness.filled() &&
         (!shared_state.namespaces.has_quotas() || fullness.stored_share() > kFullBesideQuotas);
}

}  // namespace kvtarn::meta
