// Finding a key's replicas for a reader, and leasing them.
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxLocations = 3;

struct Candidate {
  uint64_t rank;  // The lowest is the best.
  const Replica* replica;
  const Node* node;
  bool local;
};

using Candidates = absl::InlinedVector<Candidate, 4>;

// Reachable before doubtful, memory before SSD, the reader's own node before others, a slow one last; then by
// chance, which spreads the readers.
Candidates Rank(const Leader& leader, const Record& record, const std::string& local_node) {
  Candidates candidates;
  for (const Replica& replica : record.replicas) {
    if (!leader.attachments.IsVisible(replica.slot)) continue;
    const Node& node = leader.attachments.NodeOf(replica.slot);
    const bool local = !local_node.empty() && node.name == local_node;
    const uint64_t rank = uint64_t{!node.connected} << 63 | uint64_t{replica.tier == Tier::kSsd} << 62 |
                          uint64_t{!local} << 61 | uint64_t{node.slow} << 60 |
                          leader.tenure.commons().random.Next() >> 4;
    candidates.push_back({rank, &replica, &node, local});
  }
  std::ranges::sort(candidates, {}, &Candidate::rank);
  return candidates;
}

// No holder can be reached, but that may only be because this server is young or was cut off.
bool MaySoonKnowBetter(const Fleet& fleet, const Record& record, const Candidates& candidates) {
  if (candidates.empty() && fleet.AwaitsFirstHeartbeats()) return true;
  return fleet.RecoversHearing() && candidates.size() < record.replicas.size() &&
         (candidates.empty() || !candidates.front().node->connected);
}

// One replica from each node: a reader that turns away from a node gains nothing from its other tier.
void AddLocations(const Candidates& candidates, wire::LookupAnswer& answer) {
  absl::InlinedVector<const Node*, kMaxLocations> named;
  for (const auto& [rank, replica, node, local] : candidates) {
    if (std::ranges::find(named, node) != named.end()) continue;
    wire::Location* location = answer.add_locations();
    ToWire(*replica, node->address, location);
    location->set_local(local);
    const wire::Crowding& crowding = node->stats.link().sending();
    if (!local && crowding.stream_bytes_per_s() > 0) *location->mutable_crowding() = crowding;
    named.push_back(node);
    if (named.size() == kMaxLocations) return;
  }
}

}  // namespace

void Lookup(Leader& leader, const Address& from, const wire::Lookup& request) {
  Tenure& tenure = leader.tenure;
  Counters& counters = tenure.counters();
  const Key key = FromWire(request.key());
  const std::optional<Record> record = leader.removals.Find(key);
  const Candidates candidates = record ? Rank(leader, *record, request.local_node()) : Candidates();
  if (record && MaySoonKnowBetter(tenure.fleet(), *record, candidates)) {
    return Defer(tenure.commons().outbox, from, request.tag(), wire::Deferral::NOT_LEADER);
  }
  auto& answer = tenure.Say<wire::LookupAnswer>(from);
  answer.set_tag(request.tag());

  if (!record && !tenure.rebuilding()) {
    ++(leader.claims.Live(key) != nullptr ? counters.lookup_misses_writing : counters.lookup_misses_unknown);
    return answer.set_outcome(wire::LookupAnswer::MISS);
  }
  if (candidates.empty()) {
    KVTARN_REACHED("lookup_unavailable");
    ++(tenure.rebuilding() ? counters.lookup_misses_rebuilding : counters.lookup_misses_absent);
    return answer.set_outcome(wire::LookupAnswer::UNAVAILABLE);
  }

  ++counters.lookup_hits;
  counters.lookup_hits_on_ssd += candidates.front().replica->tier == Tier::kSsd;
  const Duration term = std::min(FromMicros(request.term_us()), tenure.timing().max_lease);
  tenure.Commit(Lease{key, tenure.now() + (KVTARN_MUTANT("no_clock_margin") ? term : Guarded(term))});
  answer.set_outcome(wire::LookupAnswer::HIT);
  ToWire(record->object, answer.mutable_object());
  AddLocations(candidates, answer);
  if (!request.will_read()) return;
  leader.fan_out.Direct(*record, request, answer);
  // A slow node is given nothing, so it evicts nothing, and what is popular would stay there for good.
  if (const Candidate& best = candidates.front(); best.node->slow && !best.local) {
    KVTARN_REACHED("object_wanted_from_a_slow_node");
    leader.repairs.TryToBypass(key, best.replica->id);
  }
}

}  // namespace kvtarn::meta
