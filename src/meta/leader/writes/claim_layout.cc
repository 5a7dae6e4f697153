// The part of Claims that chooses a ticket's nodes.
#include "base/probe.h"
#include "meta/leader/writes/claims.h"
#include "meta/leader/writes/put_room.h"

namespace kvtarn::meta {
namespace {

// A run is admitted and evicted whole, so it may take only one part in so many of a node or of a quota.
constexpr uint64_t kLeastRunsThatFit = 4;

}  // namespace

std::optional<Placement::Layout> Claims::ChooseLayout(const Writer& writer, const Quota* quota,
                                                      GroupId& group) {
  // A warning never costs a writer its claim, since the fault may have been the earlier writer's own.
  if (const std::optional<Writer> warned = warnings_.Warn(writer)) {
    auto found = FindLayout(*warned, quota, group);
    if (auto* layout = std::get_if<Placement::Layout>(&found)) {
      KVTARN_REACHED("heir_sent_round_a_node");
      return std::move(*layout);
    }
    group = writer.group;
  }
  auto found = FindLayout(writer, quota, group);
  if (auto* layout = std::get_if<Placement::Layout>(&found)) return std::move(*layout);
  switch (std::get<NoLayout>(found)) {
    case NoLayout::kAwaitsHeartbeats:
      Answer(writer, wire::ClaimAnswer::WAIT);
      break;
    case NoLayout::kRunTooLong:
      AskForShorterRuns(writer);
      break;
    case NoLayout::kTooFewNodes:
      leadership_.shared_state().unplaced[writer.parities > 0 ? 1 + writer.parities : writer.replicas] =
          leadership_.now();
      if (PutOff(writer)) break;
      [[fallthrough]];
    case NoLayout::kRefused:
      Refuse(writer, leadership_.counters().claims_refused_placement);
  }
  return std::nullopt;
}

std::variant<Placement::Layout, Claims::NoLayout> Claims::FindLayout(const Writer& writer, const Quota* quota,
                                                                     GroupId& group) {
  const auto any_group = [&] { return static_cast<GroupId>(leadership_.shared_state().random.Next() | 1); };
  if (group == GroupId{}) group = any_group();

  const auto place_for = [&](const Writer& who) {
    return std::bind_front(&Claims::Place, this, std::cref(who), group);
  };
  const std::optional<Placement::Layout> usual = Place(writer, group, [](NodeId) { return true; });
  std::optional<Placement::Layout> layout;
  if (usual)
    layout =
        PlaceWhereRoomIs(leadership_.shared_state(), *usual, writer.wanted.size_bytes, place_for(writer));
  // A writer rules out the nodes that have failed it or kept it waiting. That is no cause to evict from
  // others, unless they have failed its probes too. Once refused, the writer tries them again.
  const bool rules_out = !writer.avoid_nodes.empty() || !writer.unreachable_nodes.empty();
  if (layout && rules_out && !KVTARN_MUTANT("impatient_put_evicts")) {
    Writer patient = writer;
    const SharedState& state = leadership_.shared_state();
    patient.avoid_nodes = state.server.reachability.CutOffFrom(state.now, writer.caller.peer);
    if (KVTARN_MUTANT("cut_off_writer_refused")) patient.avoid_nodes.clear();
    patient.unreachable_nodes.clear();
    if (EvictsBesideRoom(state, *layout, writer.wanted.size_bytes, place_for(patient)))
      return NoLayout::kRefused;
  }

  // A quota is for the whole pool, but it is a node that evicts. A long prompt goes to one group, and a
  // writer can name nodes to avoid, so a tenant could fill a few nodes at others' cost and still be within
  // its quota. So while the pool has room, its Puts go where the room is. When it has none, they go
  // where the tenant has less than its share. If neither is to be had, only a writer that has ruled out no
  // node may evict.
  const auto has_room = [&](NodeId node) {
    return HasRoomForPut(leadership_.shared_state(), node, writer.wanted.size_bytes);
  };
  const auto ticket_bytes = [&] {
    return quota->account[Charge::kTicket] + quota->account[Charge::kPassingTicket];
  };
  const auto may_have_room_soon = [&](NodeId node) {
    return MayHaveRoomSoon(leadership_.shared_state(), node, writer.wanted.size_bytes, ticket_bytes());
  };
  const auto as_good_among = [&](Placement::Filter nodes, GroupId in) {
    std::optional<Placement::Layout> other = Place(writer, in, nodes);
    return other && other->data_pieces >= layout->data_pieces ? other : std::nullopt;
  };
  // Fewer pieces would take more of the quota, for want of room that the tenant may have freed already.
  if (usual && layout && quota != nullptr && layout->data_pieces < usual->data_pieces &&
      !std::ranges::all_of(usual->nodes, has_room) && std::ranges::all_of(usual->nodes, may_have_room_soon))
    return NoLayout::kAwaitsHeartbeats;
  if (layout && quota != nullptr && leadership_.fleet().most_have_room() &&
      !std::ranges::all_of(layout->nodes, has_room) && !KVTARN_MUTANT("quota_fills_one_group")) {
    if (std::optional<Placement::Layout> roomy = as_good_among(has_room, group)) {
      layout = std::move(roomy);
    } else if (as_good_among(may_have_room_soon, group)) {
      return NoLayout::kAwaitsHeartbeats;
    } else if (rules_out) {
      return NoLayout::kRefused;
    }
  }
  const auto may_take = [&](NodeId node) { return MayTake(node, writer, *quota); };
  if (layout && quota != nullptr && !std::ranges::all_of(layout->nodes, may_take) &&
      !KVTARN_MUTANT("quota_fills_one_group")) {
    std::optional<Placement::Layout> fair = as_good_among(may_take, group);
    // In a large pool, a group reaches only some of the nodes.
    if (const GroupId other = any_group(); !fair && (fair = as_good_among(may_take, other))) group = other;
    if (!fair && rules_out) return NoLayout::kRefused;
    if (fair) layout = std::move(fair);
  }
  // Quotas may sum to more than the seven eighths at which nodes count as full. The last of the room comes
  // before any share.
  for (const Brim brim : {Brim::kNearlyEvicts, Brim::kEvicts}) {
    if (!layout || quota == nullptr || KVTARN_MUTANT("quota_fills_one_group")) break;
    const uint64_t piece = PieceBytes(writer.wanted.size_bytes, layout->data_pieces);
    const auto fits = [&](NodeId node) {
      return has_room(node) || HasRoomForPut(leadership_.shared_state(), node, piece, brim);
    };
    const auto may_fit_soon = [&](NodeId node) {
      return MayHaveRoomSoon(leadership_.shared_state(), node, piece, ticket_bytes(), brim);
    };
    if (!leadership_.fleet().MayHaveRoomFor(piece) || std::ranges::all_of(layout->nodes, fits)) break;
    if (std::optional<Placement::Layout> fitting = as_good_among(fits, group)) {
      layout = std::move(fitting);
      break;
    }
    // A writer that waited for the very last of the room could write only that much in each heartbeat.
    if (brim == Brim::kNearlyEvicts && !leadership_.fleet().most_have_room() &&
        as_good_among(may_fit_soon, group))
      return NoLayout::kAwaitsHeartbeats;
  }
  if (writer.wanted.is_run() && (!layout || IsUnwieldy(writer.wanted, *layout, quota)))
    return NoLayout::kRunTooLong;
  if (!layout) return NoLayout::kTooFewNodes;
  return *std::move(layout);
}

bool Claims::IsUnwieldy(const Object& run, const Placement::Layout& layout, const Quota* quota) const {
  const uint64_t room = kLeastRunsThatFit * ReplicaSpace(PieceBytes(run.size_bytes, layout.data_pieces));
  const auto too_small = [&](NodeId node) { return leadership_.fleet()[node].stats.memory_bytes() < room; };
  return std::ranges::any_of(layout.nodes, too_small) ||
         (quota != nullptr && quota->limit_bytes < room * layout.nodes.size());
}

bool Claims::MayTake(NodeId id, const Writer& writer, const Quota& quota) const {
  const Node& node = leadership_.fleet()[id];
  return HasRoomForPut(leadership_.shared_state(), id, writer.wanted.size_bytes) ||
         leadership_.quotas().IsWithinShareOf(quota, node.name, node.capacity_bytes(),
                                              leadership_.fleet().capacity_bytes());
}

std::optional<Placement::Layout> Claims::Place(const Writer& writer, GroupId group,
                                               Placement::Filter admits) {
  const auto suits = [&](NodeId node) {
    return sessions_.OpenOf(node) && std::ranges::count(writer.avoid_nodes, node) == 0 &&
           std::ranges::count(writer.unreachable_nodes, node) == 0;
  };
  // A node that this server hears and the writer cannot reach is probably behind a broken link, and its rack
  // with it. The writer would need an attempt to find that out of each node, and a rack has many.
  const auto in_sound_rack = [&](NodeId node) {
    const auto beside = [&](NodeId unreachable) {
      return leadership_.shared_state().placement.ShareRack(node, unreachable);
    };
    return suits(node) && std::ranges::none_of(writer.unreachable_nodes, beside);
  };
  const auto among = [&](Placement::Filter nodes, Standing::Write worst = Standing::Write::kIfNeeded) {
    return leadership_.shared_state().placement.Place(
        group, writer.wanted.size_bytes, writer.replicas,
        [&](NodeId node) { return nodes(node) && admits(node); }, writer.parities, writer.own_node, worst);
  };
  std::optional<Placement::Layout> layout;
  if (!writer.unreachable_nodes.empty() && !KVTARN_MUTANT("unreachable_rack_used"))
    layout = among(in_sound_rack);
  if (!layout) layout = among(suits);
  if (!layout && !writer.unreachable_nodes.empty()) layout = among(suits, Standing::Write::kLastResort);
  return layout;
}

}  // namespace kvtarn::meta
