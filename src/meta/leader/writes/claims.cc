#include "meta/leader/writes/claims.h"

#include "base/probe.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxClaims = 32'768;
// Any more are told to wait, and learn the outcome when they ask again.
constexpr size_t kMaxWaitersPerClaim = 4'096;
constexpr size_t kMaxWaiters = 32'768;
constexpr int kMaxAvoidedNodes = 32;
constexpr size_t kDeadTicketsRemembered = 256;

// Of the last few addresses, the nodes that this server hears. No other would be chosen anyway.
std::vector<NodeId> NodesAt(const Fleet& fleet, const google::protobuf::RepeatedPtrField<std::string>& all) {
  std::vector<NodeId> nodes;
  for (auto address = all.end() - std::min(all.size(), kMaxAvoidedNodes); address != all.end(); ++address) {
    const std::optional<NodeId> node = fleet.FindAt(*address);
    if (node && fleet[*node].reachable()) nodes.push_back(*node);
  }
  return nodes;
}

}  // namespace

void Claims::Claim(const Address& from, const wire::Claim& request) {
  const Key key = FromWire(request.key());
  Caller caller{from, request.tag()};
  const auto live = claims_.find(key);
  if (live != claims_.end() && live->second.attempt == request.attempt()) return Grant(live->second, caller);
  if (request.renewal()) {
    KVTARN_REACHED("renewal_of_lapsed_claim");
    Answer(caller, wire::ClaimAnswer::LAPSED);
    return;
  }
  Decide(
      key,
      {.caller = std::move(caller),
       .attempt = request.attempt(),
       .size_bytes = request.size_bytes(),
       .replicas = request.replicas() == 0 ? leadership_.shared_state().default_replicas : request.replicas(),
       .group = GroupId{request.group()},
       .avoid_nodes = NodesAt(leadership_.fleet(), request.avoid_nodes()),
       .unreachable_nodes = NodesAt(leadership_.fleet(), request.unreachable_nodes()),
       .in_doubt = request.has_in_doubt() ? std::optional(FromWire(request.in_doubt())) : std::nullopt,
       .heard_at = leadership_.now()});
}

void Claims::Decide(const Key& key, Writer writer) {
  Counters& counters = leadership_.counters();
  const auto refuse = [&](uint64_t& counter) {
    ++counter;
    Answer(writer.caller, wire::ClaimAnswer::REFUSED);
  };
  if (!IsObjectSize(writer.size_bytes) || writer.replicas > kMaxWantedReplicas) {
    return refuse(counters.claims_refused_invalid);
  }
  std::optional<Record> record = removals_.Find(key);
  if (record && !IsFragment(*record) && !KVTARN_MUTANT("two_winners"))
    return AnswerFromRecord(*record, writer.caller);
  if (leadership_.rebuilding()) {
    KVTARN_REACHED("claim_refused_while_rebuilding");
    return refuse(counters.claims_refused_rebuilding);
  }
  if (writer.in_doubt && MayHaveBeenErased(*writer.in_doubt) && !KVTARN_MUTANT("put_acts_twice")) {
    KVTARN_REACHED("claim_refused_lest_a_put_act_twice");
    return refuse(counters.claims_refused_in_doubt);
  }
  if (const auto live = claims_.find(key); live != claims_.end())
    return Wait(live->second, std::move(writer));

  if (!leadership_.namespaces().HasRoomFor(key.name_space)) return refuse(counters.claims_refused_namespaces);
  if (const Quota* quota = leadership_.namespaces().QuotaOf(key.name_space);
      quota != nullptr && leadership_.quotas().MustPutsWait(leadership_.now(), *quota)) {
    KVTARN_REACHED("claim_waits_for_quota");
    ++counters.claims_waited_for_quota;
    Answer(writer.caller, wire::ClaimAnswer::WAIT);
    return;
  }
  std::optional<Ticket> ticket = claims_.size() < kMaxClaims ? Issue(key, writer) : std::nullopt;
  if (!ticket && PutOff(writer.caller)) return;
  if (!ticket) return refuse(counters.claims_refused_placement);
  if (record && IsFragment(*record)) {
    KVTARN_REACHED("claim_displaces_fragment");
    removals_.DropAll(*record, Cause::kSuperseded);
  }
  ++counters.claims_granted;
  Grant(claims_[key] = {.ticket = std::move(*ticket), .attempt = writer.attempt}, writer.caller);
}

bool Claims::MayHaveBeenErased(const Object& object) const {
  return object.birth() < leadership_.index().cutoff() ||
         object.generation != leadership_.GenerationOf(object.key.name_space);
}

// R3.
void Claims::AnswerFromRecord(const Record& record, const Caller& caller) {
  const auto reachable = [&](const Replica& replica) { return sessions_.IsReachable(replica.slot); };
  if (CountPieces(record, reachable) < record.object.data_pieces) {
    if (PutOff(caller)) return;
    KVTARN_REACHED("claim_refused_while_holders_absent");
    ++leadership_.counters().claims_refused_absent;
    Answer(caller, wire::ClaimAnswer::REFUSED);
    return;
  }
  ++leadership_.counters().claims_exists;
  // Somebody needed this chunk, which counts as a use: a lease of no length.
  leadership_.Commit(Lease{record.object.key, kLongAgo});
  ToWire(record.object, Answer(caller, wire::ClaimAnswer::EXISTS).mutable_object());
}

// Has the writer ask again, if what seems a lack of nodes may only be this server's youth, or a broken
// connection.
bool Claims::PutOff(const Caller& caller) {
  if (!leadership_.fleet().AwaitsFirstHeartbeats() && !leadership_.fleet().AwaitsReconnection()) return false;
  Answer(caller, wire::ClaimAnswer::WAIT);
  return true;
}

void Claims::Wait(LiveClaim& claim, Writer writer) {
  Answer(writer.caller, wire::ClaimAnswer::WAIT);
  const uint64_t attempt = writer.attempt;
  const bool known = claim.waiters.contains(attempt);
  leadership_.counters().claims_waited += !known;
  if (known || (claim.waiters.size() < kMaxWaitersPerClaim && waiters_ < kMaxWaiters))
    waiters_ += claim.waiters.insert_or_assign(attempt, std::move(writer)).second;
}

std::optional<Ticket> Claims::Issue(const Key& key, const Writer& writer) {
  SharedState& shared_state = leadership_.shared_state();
  const auto suits = [&](NodeId node) {
    return sessions_.OpenOf(node) && std::ranges::count(writer.avoid_nodes, node) == 0 &&
           std::ranges::count(writer.unreachable_nodes, node) == 0;
  };
  // A node that this server hears and the writer cannot reach is probably behind a broken link, and its rack
  // with it. The writer would need an attempt to find that out of each node, and a rack has many.
  const auto in_sound_rack = [&](NodeId node) {
    const auto beside = [&](NodeId unreachable) {
      return shared_state.placement.ShareRack(node, unreachable);
    };
    return suits(node) && std::ranges::none_of(writer.unreachable_nodes, beside);
  };
  const GroupId group =
      writer.group != GroupId{} ? writer.group : static_cast<GroupId>(shared_state.random.Next() | 1);
  std::optional<Placement::Layout> layout;
  if (!writer.unreachable_nodes.empty() && !KVTARN_MUTANT("unreachable_rack_used"))
    layout = shared_state.placement.Place(group, writer.size_bytes, writer.replicas, in_sound_rack);
  if (!layout) layout = shared_state.placement.Place(group, writer.size_bytes, writer.replicas, suits);
  if (!layout) {
    shared_state.unplaced[writer.replicas] = leadership_.now();
    return std::nullopt;
  }

  const Birth birth = NextBirth();
  Ticket ticket{.object = {.key = key,
                           .generation = leadership_.GenerationOf(key.name_space),
                           .epoch = birth.epoch,
                           .id = birth.id,
                           .size_bytes = writer.size_bytes,
                           .wanted_replicas = static_cast<uint32_t>(layout->nodes.size()),
                           .data_pieces = layout->data_pieces,
                           .group = group}};
  for (uint32_t i = 0; i < layout->nodes.size(); ++i) {
    ticket.targets.push_back({layout->nodes[i], ticket.object.NewReplicaId(i % ticket.object.piece_count(),
                                                                           shared_state.random.Next())});
  }
  return ticket;
}

void Claims::Grant(LiveClaim& claim, const Caller& caller) {
  claim.lapses_at = leadership_.now() + leadership_.timing().claim_term;
  lapses_.Set(claim.lapses_at, claim.ticket.object.key);
  wire::ClaimAnswer& answer = Answer(caller, wire::ClaimAnswer::GRANTED);
  ToWire(claim.ticket.object, answer.mutable_object());
  answer.set_unhurried(std::ranges::all_of(claim.ticket.targets, [&](const Ticket::Target& target) {
    return leadership_.fleet()[target.node].unhurried;
  }));
  for (const Ticket::Target& target : claim.ticket.targets) {
    wire::Target& out = *answer.add_targets();
    out.set_node(leadership_.fleet()[target.node].address);
    out.set_replica(Raw(target.replica));
  }
}

wire::ClaimAnswer& Claims::Answer(const Caller& caller, wire::ClaimAnswer::Outcome outcome) {
  auto& answer = leadership_.Answer<wire::ClaimAnswer>(caller);
  answer.set_outcome(outcome);
  return answer;
}

void Claims::Abandon(const wire::Abandon& request) {
  const Key key = FromWire(request.key());
  const auto live = claims_.find(key);
  if (live == claims_.end()) return;
  if (live->second.attempt == request.attempt()) return EndUnpublished(key);
  waiters_ -= live->second.waiters.erase(request.attempt());
}

const Ticket* Claims::Live(const Key& key) const {
  const auto live = claims_.find(key);
  return live == claims_.end() ? nullptr : &live->second.ticket;
}

const Ticket* Claims::Dead(ObjectId id) const {
  const auto found = std::ranges::find(dead_, id, [](const Ticket& ticket) { return ticket.object.id; });
  return found == dead_.end() ? nullptr : &*found;
}

void Claims::EndUnpublished(const Key& key) {
  const Ticket* ticket = Live(key);
  if (ticket == nullptr) return;
  if (dead_.size() == kDeadTicketsRemembered) dead_.pop_back();
  dead_.push_front(*ticket);
  End(key);
}

void Claims::End(const Key& key) {
  const auto ended = claims_.extract(key);
  if (!ended || ended.mapped().waiters.empty()) return;
  waiters_ -= ended.mapped().waiters.size();
  std::vector<Writer> waiters;
  for (auto& [attempt, writer] : ended.mapped().waiters) {
    if (writer.heard_at + leadership_.timing().claim_term > leadership_.now())
      waiters.push_back(std::move(writer));
  }
  // The waiter heard last is the likeliest to be alive, so it inherits.
  std::ranges::stable_sort(waiters, std::greater(), &Writer::heard_at);
  for (Writer& writer : waiters) {
    if (const auto heir = claims_.find(key); heir != claims_.end()) {
      const uint64_t attempt = writer.attempt;
      waiters_ += heir->second.waiters.emplace(attempt, std::move(writer)).second;
    } else {
      Decide(key, std::move(writer));
    }
  }
  if (claims_.contains(key)) {
    KVTARN_REACHED("claim_inherited");
    ++leadership_.counters().claims_inherited;
  }
}

Instant Claims::Poll() {
  while (const std::optional<Key> key = lapses_.TakeDue(leadership_.now())) {
    const auto live = claims_.find(*key);
    if (live == claims_.end() || live->second.lapses_at > leadership_.now()) continue;
    KVTARN_REACHED("claim_lapsed");
    ++leadership_.counters().claims_lapsed;
    EndUnpublished(*key);
  }
  return lapses_.next();
}

}  // namespace kvtarn::meta
