#include "meta/leader/writes/put_room.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// A node calls itself full when less than one part in so many is free (node/eviction/evictor.h), which is
// before it has to evict.
constexpr uint64_t kRoomShare = 8;

// Zero if all have room.
uint64_t LargestWithoutRoom(const SharedState& shared_state, const Placement::Layout& layout,
                            uint64_t bytes) {
  uint64_t capacity = 0;
  for (const NodeId node : layout.nodes) {
    if (!HasRoomForPut(shared_state, node, bytes))
      capacity = std::max(capacity, CapacityOf(shared_state.fleet[node].stats));
  }
  return capacity;
}

}  // namespace

bool HasRoomForPut(const SharedState& shared_state, NodeId id, uint64_t bytes, bool after_heartbeat) {
  const Node& node = shared_state.fleet[id];
  const uint64_t unreported = (node.claimed_bytes + (after_heartbeat ? 0 : node.published_bytes.get())) *
                              shared_state.shard_count / std::max<uint64_t>(shared_state.shards_led, 1);
  const uint64_t used = node.stats.memory_used_bytes() + node.stats.ssd_used_bytes();
  const uint64_t capacity = CapacityOf(node.stats);
  return !node.full() && used + unreported + bytes <= capacity - capacity / kRoomShare;
}

std::optional<Placement::Layout> PlaceWhereRoomIs(const SharedState& shared_state, uint64_t bytes,
                                                  Placer place) {
  const Fleet& fleet = shared_state.fleet;
  std::optional<Placement::Layout> usual = place([](NodeId) { return true; });
  if (!usual || KVTARN_MUTANT("put_ignores_room")) return usual;

  // Nodes that fill together differ a little, which is no reason to cut an object into fewer pieces. So the
  // others must have this much more room than it needs.
  const uint64_t margin = LargestWithoutRoom(shared_state, *usual, bytes) / kRoomShare;
  const auto prompt = [&](NodeId node) { return !IsBlockedFor(fleet[node].stats, bytes); };
  const auto roomy = [&](NodeId node) { return HasRoomForPut(shared_state, node, bytes + margin); };
  const bool blocked = !std::ranges::all_of(usual->nodes, prompt);

  std::optional<Placement::Layout> better;
  if ((margin > 0 || blocked) && fleet.most_have_room()) {
    better = place([&](NodeId node) { return roomy(node) && prompt(node); });
    if (!better) better = place(roomy);
  }
  if (!better && blocked) better = place(prompt);
  if (!better) return usual;
  KVTARN_REACHED("put_goes_where_room_is");
  return better;
}

bool EvictsBesideAmpleRoom(const SharedState& shared_state, const Placement::Layout& layout, uint64_t bytes,
                           Placer place) {
  const uint64_t ample = LargestWithoutRoom(shared_state, layout, bytes);
  return ample > 0 && shared_state.fleet.most_have_room() &&
         place([&](NodeId node) { return HasRoomForPut(shared_state, node, bytes + ample); });
}

}  // namespace kvtarn::meta
