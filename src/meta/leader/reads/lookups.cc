// Finding a key's replicas for a reader, and leasing them.
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxCopiesNamed = 3;

struct Candidate {
  uint64_t rank;  // The lowest is the best.
  const Replica* replica;
  const Node* node;
  bool local;
};

using Candidates = absl::InlinedVector<Candidate, 10>;

// The replicas to name, the best first: one from each node, since a reader that turns away from a node gains
// nothing from its other tier, and of an object in pieces one of each piece.
//
// Reachable comes before doubtful. Of whole copies, memory then comes before SSD, the reader's own node
// before others, and a slow one last; then chance spreads the readers. Of pieces, a reader does without the
// last, which is the parity unless a node is slow.
Candidates Ranked(const Leader& leader, const Record& record, std::optional<NodeId> readers_node) {
  const Object& object = record.object;
  Candidates candidates;
  for (const Replica& replica : record.replicas) {
    if (!leader.sessions.IsVisible(replica.slot)) continue;
    const Node& node = leader.sessions.NodeOf(replica.slot);
    const bool local = leader.sessions.NodeIdOf(replica.slot) == readers_node;
    const uint64_t on_ssd = replica.tier == Tier::kSsd;
    const uint64_t rank =
        object.has_parity()
            ? uint64_t{node.slow && !local} << 62 | object.PieceOf(replica.id) << 2 | on_ssd << 1 | !local
            : on_ssd << 62 | uint64_t{!local} << 61 | uint64_t{node.slow} << 60 |
                  leader.leadership.shared_state().random.Next() >> 4;
    candidates.push_back({uint64_t{!node.connected} << 63 | rank, &replica, &node, local});
  }
  std::ranges::sort(candidates, {}, &Candidate::rank);

  Candidates named;
  for (const Candidate& candidate : candidates) {
    const auto same = [&](const Candidate& other) {
      return object.has_parity() ? object.PieceOf(other.replica->id) == object.PieceOf(candidate.replica->id)
                                 : other.node == candidate.node;
    };
    if (std::ranges::none_of(named, same) && (object.has_parity() || named.size() < kMaxCopiesNamed))
      named.push_back(candidate);
  }
  return named;
}

// Too few holders can be reached, but that may only be because this server is young or was cut off.
bool MaySoonKnowBetter(const Leader& leader, const Record& record, const Candidates& candidates) {
  const Fleet& fleet = leader.leadership.fleet();
  const size_t needed = record.object.data_pieces;
  if (candidates.size() < needed) return fleet.AwaitsFirstHeartbeats() || fleet.RecoversHearing();
  const auto hidden = [&](const Replica& replica) { return !leader.sessions.IsVisible(replica.slot); };
  return fleet.RecoversHearing() && !candidates[needed - 1].node->connected &&
         std::ranges::any_of(record.replicas, hidden);
}

void AddLocations(const Candidates& candidates, SpareLocations& spares, wire::LookupAnswer& answer) {
  answer.mutable_locations()->Reserve(static_cast<int>(candidates.size()));
  for (const auto& [rank, replica, node, local] : candidates) {
    wire::Location* location = &spares.AddTo(answer);
    ToWire(*replica, node->address, location);
    location->set_local(local);
  }
}

}  // namespace

void Lookup(Leader& leader, const Address& from, const wire::Lookup& request, uint64_t sender_host) {
  Leadership& leadership = leader.leadership;
  Counters& counters = leadership.counters();
  const Key key = FromWire(request.key());
  std::optional<Record> record = leader.removals.Find(key);
  const bool held = record && leadership.IsHeld(record->object) && !KVTARN_MUTANT("held_object_served");
  if (held || (record && IsFragment(*record))) record.reset();
  const Fleet& fleet = leadership.fleet();
  const std::optional<NodeId> readers_node = request.local_node().empty()
                                                 ? fleet.FindOn(sender_host, request.machine())
                                                 : fleet.Find(request.local_node());
  const Candidates candidates = record ? Ranked(leader, *record, readers_node) : Candidates();
  if (record && MaySoonKnowBetter(leader, *record, candidates)) {
    return Defer(leadership.shared_state().outbox, from, request.tag(), wire::Deferral::NOT_LEADER);
  }
  auto& answer = leadership.Say<wire::LookupAnswer>(from);
  answer.set_tag(request.tag());
  Activity& activity = leadership.namespaces().ActivityOf(key.name_space);

  if (held && !leadership.rebuilding()) {
    KVTARN_REACHED("lookup_of_held_object");
    ++counters.lookup_misses_held;
    ++activity.misses_held;
    return answer.set_outcome(wire::LookupAnswer::MISS);
  }
  if (!record && !leadership.rebuilding()) {
    const bool writing = leader.claims.Live(key) != nullptr;
    answer.set_being_written(writing);
    if (request.waiting()) return answer.set_outcome(wire::LookupAnswer::MISS);
    ++(writing ? counters.lookup_misses_writing : counters.lookup_misses_unknown);
    ++(writing ? activity.misses_writing : activity.misses_unknown);
    return answer.set_outcome(wire::LookupAnswer::MISS);
  }
  if (!record || candidates.size() < record->object.data_pieces) {
    KVTARN_REACHED("lookup_unavailable");
    ++(leadership.rebuilding() ? counters.lookup_misses_rebuilding : counters.lookup_misses_absent);
    ++(leadership.rebuilding() ? activity.misses_rebuilding : activity.misses_absent);
    return answer.set_outcome(wire::LookupAnswer::UNAVAILABLE);
  }

  ++counters.lookup_hits;
  ++activity.hits;
  const auto needed = std::span(candidates).first(record->object.data_pieces);
  counters.lookup_hits_on_ssd +=
      std::ranges::any_of(needed, [](const Candidate& each) { return each.replica->tier == Tier::kSsd; });
  const Duration term = std::min(FromMicros(request.term_us()), leadership.timing().max_lease);
  leadership.Commit(Lease{key, leadership.now() + (KVTARN_MUTANT("no_clock_margin") ? term : Guarded(term))});
  answer.set_outcome(wire::LookupAnswer::HIT);
  ToWire(record->object, answer.mutable_object());
  AddLocations(candidates, leadership.shared_state().spare_locations, answer);
  if (!request.will_read() && !request.without_relays()) return;
  leader.fan_out.Direct(*record, request, readers_node, answer);
  // A slow node is given nothing, so it evicts nothing, and what is popular would stay there for good.
  if (const Candidate& worst = needed.back(); worst.node->slow && !worst.local) {
    KVTARN_REACHED("object_wanted_from_a_slow_node");
    leader.repairs.TryToBypass(key, worst.replica->id);
  }
}

}  // namespace kvtarn::meta
