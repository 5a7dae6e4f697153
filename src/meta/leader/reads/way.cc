#include "meta/leader/reads/way.h"

#include "base/fan_out_room.h"
#include "base/probe.h"
#include "meta/leader/writes/put_room.h"
#include "peer/lateness.h"
#include "wire/joint_lookups.h"

namespace kvtarn::meta {

// A copy on a node that is slow, stuck or tightly capped would hold up every reader below it in the tree. One
// on a draining node must fall idle, or the drain would not end.
bool CanRelay(const Fleet& fleet, NodeId id) {
  const Node& node = fleet[id];
  return node.standing().relays &&
         !IsSlowBeside(node.stats.link_bytes_per_s(), fleet.usual_link_bytes_per_s());
}

void BeginPlan(Leadership& leadership, const Object& object, const wire::Lookup& request,
               const wire::LookupAnswer& answer, bool needed, wire::Plan& plan) {
  const Timing& timing = leadership.timing();
  const Quota* quota = leadership.namespaces().QuotaOf(object.key.name_space);
  plan.Clear();
  *plan.mutable_object() = answer.object();
  plan.set_term_us(ToMicros(quota != nullptr ? timing.max_lease : timing.LongestPlan()));
  plan.set_tenant(request.tenant());
  plan.set_charged(quota != nullptr && quota->EvictsForCopies(leadership.now()) &&
                   (needed || KVTARN_MUTANT("convenient_copy_evicts")));
  plan.set_into_full_pool(CopiesMayEvict(leadership.shared_state()));
  for (const wire::Location& location : answer.locations()) {
    wire::Plan::Place& holder = *plan.add_holders();
    holder.set_node(location.node());
    holder.set_replica(location.replica());
  }
}

uint32_t KeysWanted(const Object& object, const wire::Lookup& request) {
  return static_cast<uint32_t>(std::min<size_t>(object.key_count(), KeysIn(request)));
}

// A restore renews what it has yet to read after two thirds of its term.
Instant ReadsUntil(const Leadership& leadership, const wire::Lookup& request) {
  const Timing& timing = leadership.timing();
  const Duration term = FromMicros(std::min(request.term_us(), ToMicros(timing.max_lease)));
  return leadership.now() + term * 2 / 3 + timing.node_heartbeat;
}

Instant OfferedUntil(const Leadership& leadership) {
  return leadership.now() + LongestCopyLife(leadership.timing()) - leadership.timing().fan_out_idle;
}

bool Way::CanCopyTo(NodeId node) const {
  const Fleet& fleet = leadership.fleet();
  return CanRelay(fleet, node) && sessions.OpenOf(node) && !IsHolder(node) &&
         object.piece_bytes() <= FanOutRoom(fleet[node].stats.memory_bytes(), request.tenant());
}

Relay Way::Add(NodeId node, Relay parent) const {
  const Quota* quota = leadership.namespaces().QuotaOf(object.key.name_space);
  if (quota != nullptr &&
      !leadership.quotas().HasRoomForCopy(*quota, ReplicaSpace(object.piece_bytes()), plan.charged()))
    return parent;
  const ReplicaId copy = object.NewReplicaId(piece, leadership.shared_state().random.Next());
  tree.Add(node, copy, parent, fixed, leadership.now());
  ++leadership.counters().fan_out_copies;
  ChargeFor(copy);
  return node;
}

void Way::Send(NodeId relay, bool local, wire::LookupAnswer& answer) const {
  const int first = plan.relays_size();
  if (local) Offer(relay);
  AddToPlan(relay, local);
  ++leadership.counters().fan_out_reads;

  auto& locations = *answer.mutable_locations();
  wire::Location& location = leadership.shared_state().spare_locations.AddTo(answer);
  location.set_node(plan.relays(first).node());
  location.set_replica(plan.relays(first).replica());
  location.set_relay(true);
  location.set_local(local);
  const auto of_piece = [&](auto* each) { return object.PieceOf(ReplicaId{each->replica()}) == piece; };
  const auto end = locations.pointer_end();
  std::rotate(std::find_if(locations.pointer_begin(), end, of_piece), end - 1, end);
}

void Way::Offer(NodeId node) const {
  const Instant now = leadership.now();
  Member& member = *tree.Find(node);
  if (!member.IsOffered(now)) member.filling_until = ReadsUntil(leadership, request);
  if (!feeds) return;
  member.plan_ends = now + FromMicros(plan.term_us());
  tree.Offer(node, OfferedUntil(leadership));
}

// A relay that has failed is left out, so that its child turns to its parent.
//
// Under a new name a copy would be fetched again. So one that others may fetch keeps its name for as long as
// its node may keep it after this reader's lease, though not beyond the plan, for which a quota is charged.
void Way::AddToPlan(NodeId first, bool local) const {
  const Timing& timing = leadership.timing();
  const Instant now = leadership.now();
  const Duration inner_term =
      KVTARN_MUTANT("idle_relay_is_renamed")
          ? timing.fan_out_idle
          : std::min(timing.max_lease + LongestCopyLife(timing), FromMicros(plan.term_us()));
  bool passes_on = fixed && (!local || inner);
  for (Relay next = first; next;) {
    const NodeId id = *next;
    Member& member = *tree.Find(id);
    member.used = now;
    member.kept_until =
        std::max(member.kept_until, now + std::max(timing.fan_out_idle, passes_on ? inner_term : 0s));
    next = tree.Above(member, now);
    const bool passes_this_on = std::exchange(passes_on, fixed || member.fixed);
    if (!CanRelay(leadership.fleet(), id)) continue;
    ChargeFor(member.copy);
    const Node& node = leadership.fleet()[id];
    wire::Plan::Place& place = *plan.add_relays();
    place.set_node(node.address);
    place.set_replica(Raw(member.copy));
    place.set_stamp(node.stamp);
    place.set_passes_on(passes_this_on);
    place.set_own(member.IsOffered(now));
  }
}

// A quota is charged for as long as the copy could be made and then kept.
void Way::ChargeFor(ReplicaId copy) const {
  const Duration life = FromMicros(plan.term_us()) + leadership.timing().FanOutCopyLife();
  leadership.ChargeUntil(leadership.now() + life, object.key, Charge::kPlannedCopy, Raw(copy),
                         ReplicaSpace(object.piece_bytes()));
}

}  // namespace kvtarn::meta
