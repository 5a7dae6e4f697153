#include "meta/leader/writes/claims.h"

#include "base/probe.h"
#include "meta/leader/wire_records.h"
#include "meta/leader/writes/put_room.h"

namespace kvtarn::meta {
namespace {

// Any more are told to wait, and learn the outcome when they ask again.
constexpr size_t kMaxWaitersPerClaim = 4'096;
constexpr size_t kMaxWaiters = 32'768;
constexpr int kMaxAvoidedNodes = 32;
constexpr size_t kDeadTicketsRemembered = 256;
// A writer in doubt asks again within a failover's time. Few shards are sent this many Removes in a second.
constexpr size_t kCutoffsRemembered = 256;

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

Claims::~Claims() {
  for (const auto& [key, claim] : claims_) CountOnNodes(claim, -1);
}

void Claims::Claim(const Address& from, const wire::Claim& request) {
  const Key key = FromWire(request.key());
  Caller caller{from, request.tag()};
  const auto live = claims_.find(key);
  const bool holds_it = live != claims_.end() && live->second.attempt == request.attempt();
  if (holds_it && !closed_) return Grant(live->second, caller);
  // A claim that is closed stays live until its writer abandons it, since a publish may cross this answer.
  if (holds_it || request.renewal()) {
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
       .heard_at = leadership_.now(),
       .token = request.token()});
}

void Claims::Decide(const Key& key, Writer writer, bool called_up) {
  const bool in_line = !quota_waiters_.empty() && quota_waiters_.erase({key, writer.attempt}) > 0;
  Counters& counters = leadership_.counters();
  const auto refuse = [&](uint64_t& counter) {
    ++counter;
    Answer(writer.caller, wire::ClaimAnswer::REFUSED);
  };
  if (!IsObjectSize(writer.size_bytes) || writer.replicas > kMaxWantedReplicas) {
    return refuse(counters.claims_refused_invalid);
  }
  std::optional<Record> record = removals_.Find(key);
  const bool exists =
      record && !(KVTARN_MUTANT("held_object_exists") ? IsFragment(*record) : leadership_.Hides(*record));
  if (exists && !KVTARN_MUTANT("two_winners")) return AnswerFromRecord(*record, writer.caller);
  if (closed_) {
    KVTARN_REACHED("claim_left_to_the_heir");
    leadership_.shared_state().misdirected.insert(writer.caller.peer);
    return Defer(leadership_.shared_state().outbox, writer.caller.peer, writer.caller.tag,
                 wire::Deferral::NOT_LEADER);
  }
  const Rebuild::Vacancy vacancy = rebuild_.VacancyOf(key);
  if (vacancy == Rebuild::Vacancy::kAsked) return void(Answer(writer.caller, wire::ClaimAnswer::WAIT));
  if (vacancy == Rebuild::Vacancy::kUnknown) {
    KVTARN_REACHED("claim_refused_while_rebuilding");
    return refuse(counters.claims_refused_rebuilding);
  }
  if (writer.in_doubt && MayHaveBeenErased(key, *writer.in_doubt) && !KVTARN_MUTANT("put_acts_twice")) {
    KVTARN_REACHED("claim_refused_lest_a_put_act_twice");
    return refuse(counters.claims_refused_in_doubt);
  }
  if (const auto live = claims_.find(key); live != claims_.end())
    return Wait(live->second, std::move(writer));

  if (!leadership_.namespaces().HasRoomFor(key.name_space)) return refuse(counters.claims_refused_namespaces);
  Quota* quota = leadership_.namespaces().QuotaOf(key.name_space);
  if (quota != nullptr && !called_up && !leadership_.quotas().AdmitsAtOnce(leadership_.now(), *quota))
    return WaitForQuota(*quota, key, std::move(writer), in_line);
  const uint64_t tenant = leadership_.namespaces().TenantDigestOf(key.name_space);
  if (!tenants_shares_.HasPlaceFor(tenant) ||
      (writer.token != 0 && !tokens_shares_.HasPlaceFor(writer.token)))
    return refuse(counters.claims_refused_placement);
  const auto any_group = [&] { return static_cast<GroupId>(leadership_.shared_state().random.Next() | 1); };
  GroupId group = writer.group != GroupId{} ? writer.group : any_group();

  const auto place_for = [&](const Writer& who) {
    return std::bind_front(&Claims::Place, this, std::cref(who), group);
  };
  std::optional<Placement::Layout> layout =
      PlaceWhereRoomIs(leadership_.shared_state(), writer.size_bytes, place_for(writer));
  // A writer rules out the nodes that have kept it waiting, as a lagging drive does. That is no cause to
  // evict from a far smaller one. Once refused, the writer tries them again.
  const bool rules_out = !writer.avoid_nodes.empty() || !writer.unreachable_nodes.empty();
  if (layout && rules_out && !KVTARN_MUTANT("impatient_put_evicts")) {
    Writer patient = writer;
    patient.avoid_nodes.clear();
    patient.unreachable_nodes.clear();
    if (EvictsBesideAmpleRoom(leadership_.shared_state(), *layout, writer.size_bytes, place_for(patient)))
      return refuse(counters.claims_refused_placement);
  }

  // A quota is for the whole pool, but it is a node that evicts. A long prompt goes to one group, and a
  // writer can name nodes to avoid, so a tenant could fill a few nodes at others' cost and still be within
  // its quota. So while the pool has room, its Puts go where the room is. When it has none, they go
  // where the tenant has less than its share. If neither is to be had, only a writer that has ruled out no
  // node may evict.
  const auto has_room = [&](NodeId node) {
    return HasRoomForPut(leadership_.shared_state(), node, writer.size_bytes);
  };
  const auto as_good_among = [&](Placement::Filter nodes, GroupId in) {
    std::optional<Placement::Layout> other = Place(writer, in, nodes);
    return other && other->data_pieces >= layout->data_pieces ? other : std::nullopt;
  };
  if (layout && quota != nullptr && leadership_.fleet().most_have_room() &&
      !std::ranges::all_of(layout->nodes, has_room) && !KVTARN_MUTANT("quota_fills_one_group")) {
    if (std::optional<Placement::Layout> roomy = as_good_among(has_room, group)) {
      layout = std::move(roomy);
    } else if (as_good_among(
                   [&](NodeId node) {
                     return HasRoomForPut(leadership_.shared_state(), node, writer.size_bytes,
                                          /*after_heartbeat=*/true);
                   },
                   group)) {
      Answer(writer.caller, wire::ClaimAnswer::WAIT);  // The next heartbeats will tell.
      return;
    } else if (rules_out) {
      return refuse(counters.claims_refused_placement);
    }
  }
  const auto may_take = [&](NodeId node) { return MayTake(node, writer, *quota); };
  if (layout && quota != nullptr && !std::ranges::all_of(layout->nodes, may_take) &&
      !KVTARN_MUTANT("quota_fills_one_group")) {
    std::optional<Placement::Layout> fair = as_good_among(may_take, group);
    // In a large pool, a group reaches only some of the nodes.
    if (const GroupId other = any_group(); !fair && (fair = as_good_among(may_take, other))) group = other;
    if (!fair && rules_out) return refuse(counters.claims_refused_placement);
    if (fair) layout = std::move(fair);
  }
  if (!layout) {
    leadership_.shared_state().unplaced[writer.replicas] = leadership_.now();
    if (!PutOff(writer.caller)) refuse(counters.claims_refused_placement);
    return;
  }
  Ticket ticket = Issue(key, writer, group, *layout);
  if (quota != nullptr && ticket.object.stored_bytes() > quota->limit_bytes) {
    KVTARN_REACHED("claim_larger_than_its_quota");
    return refuse(counters.claims_refused_quota);
  }
  ++counters.claims_granted;
  LiveClaim& claim = claims_[key] = {
      .ticket = std::move(ticket), .attempt = writer.attempt, .tenant = tenant, .token = writer.token};
  tenants_shares_.Take(tenant);
  tokens_shares_.Take(writer.token);
  if (quota != nullptr) {
    for (const NodeId node : layout->nodes) claim.spread_on.push_back(leadership_.fleet()[node].name);
  }
  CountOnNodes(claim, +1);
  Grant(claim, writer.caller);
}

// A writer that finds no place in the line is considered whenever it asks again.
void Claims::WaitForQuota(Quota& quota, const Key& key, Writer writer, bool in_line) {
  KVTARN_REACHED("claim_waits_for_quota");
  Answer(writer.caller, wire::ClaimAnswer::WAIT);
  leadership_.counters().claims_waited_for_quota += !in_line;
  const Attempt attempt{key, writer.attempt};
  if (!in_line && (quota_waiters_.size() >= kMaxWaiters ||
                   !leadership_.quotas().JoinLine(quota, {leadership_.shard(), key, writer.attempt})))
    return;
  if (!in_line) quota_waiter_lapses_.Set(leadership_.now() + leadership_.timing().claim_term, attempt);
  quota_waiters_.emplace(attempt, std::move(writer));
}

void Claims::CallUp(const Key& key, uint64_t attempt) {
  auto waiter = quota_waiters_.extract({key, attempt});
  if (waiter && waiter.mapped().heard_at + leadership_.timing().claim_term > leadership_.now() &&
      leadership_.Admits(Leadership::Priority::kNewPut))
    Decide(key, std::move(waiter.mapped()), /*called_up=*/true);
}

void Claims::LogCutoff(const Key& key, Birth cutoff) {
  leadership_.Commit(SetCutoff{cutoff});
  cutoffs_.emplace_back(key, cutoff);
  if (cutoffs_.size() <= kCutoffsRemembered) return;
  cutoff_of_any_key_ = std::max(cutoff_of_any_key_, cutoffs_.front().second);
  cutoffs_.pop_front();
}

// The key that the ticket names is not used: the writer's right has been checked only on that of its claim.
bool Claims::MayHaveBeenErased(const Key& key, const Object& ticket) const {
  const auto covers_it = [&](const auto& given) {
    return given.first == key && ticket.birth() < given.second;
  };
  return ticket.birth() < cutoff_of_any_key_ || std::ranges::any_of(cutoffs_, covers_it) ||
         ticket.generation != leadership_.GenerationOf(key.name_space);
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

void Claims::CountOnNodes(const LiveClaim& claim, int sign) {
  const uint64_t bytes = claim.ticket.object.piece_bytes();
  for (const Ticket::Target& target : claim.ticket.targets) {
    Relaxed<uint64_t>& claimed = leadership_.fleet()[target.node].claimed_bytes;
    // A node that has been forgotten meanwhile has lost its count.
    sign > 0 ? claimed += bytes : claimed.Reduce(bytes);
  }
  if (Quota* quota = leadership_.namespaces().QuotaOf(claim.ticket.object.key.name_space)) {
    for (const std::string& node : claim.spread_on)
      quota->spread.Count(leadership_.shard(), node, claim.ticket.object, sign);
  }
}

bool Claims::MayTake(NodeId id, const Writer& writer, const Quota& quota) const {
  const Node& node = leadership_.fleet()[id];
  return HasRoomForPut(leadership_.shared_state(), id, writer.size_bytes) ||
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
  const auto among = [&](Placement::Filter nodes) {
    return leadership_.shared_state().placement.Place(
        group, writer.size_bytes, writer.replicas, [&](NodeId node) { return nodes(node) && admits(node); });
  };
  std::optional<Placement::Layout> layout;
  if (!writer.unreachable_nodes.empty() && !KVTARN_MUTANT("unreachable_rack_used"))
    layout = among(in_sound_rack);
  return layout ? layout : among(suits);
}

Ticket Claims::Issue(const Key& key, const Writer& writer, GroupId group, const Placement::Layout& layout) {
  SharedState& shared_state = leadership_.shared_state();

  const Birth birth = NextBirth();
  Ticket ticket{.object = {.key = key,
                           .generation = leadership_.GenerationOf(key.name_space),
                           .epoch = birth.epoch,
                           .id = birth.id,
                           .size_bytes = writer.size_bytes,
                           .wanted_replicas = static_cast<uint32_t>(layout.nodes.size()),
                           .data_pieces = layout.data_pieces,
                           .group = group}};
  for (uint32_t i = 0; i < layout.nodes.size(); ++i) {
    ticket.targets.push_back(
        {layout.nodes[i],
         ticket.object.NewReplicaId(i % ticket.object.piece_count(), shared_state.random.Next()),
         HasRoomForPut(shared_state, layout.nodes[i], ticket.object.piece_bytes())});
    shared_state.fleet[layout.nodes[i]].overfilled = !ticket.targets.back().into_room;
  }
  return ticket;
}

void Claims::Grant(LiveClaim& claim, const Caller& caller) {
  claim.lapses_at = leadership_.now() + leadership_.timing().claim_term;
  lapses_.Set(claim.lapses_at, claim.ticket.object.key);
  // At a renewal too, since the quota may be newer than the claim.
  if (Quota* quota = leadership_.namespaces().QuotaOf(claim.ticket.object.key.name_space))
    leadership_.ChargeTicket(*quota, claim.ticket.object);
  wire::ClaimAnswer& answer = Answer(caller, wire::ClaimAnswer::GRANTED);
  ToWire(claim.ticket.object, answer.mutable_object());
  answer.set_unhurried(std::ranges::all_of(claim.ticket.targets, [&](const Ticket::Target& target) {
    return leadership_.fleet()[target.node].unhurried;
  }));
  for (const Ticket::Target& target : claim.ticket.targets) {
    wire::Target& out = *answer.add_targets();
    out.set_node(leadership_.fleet()[target.node].address);
    out.set_replica(Raw(target.replica));
    out.set_stamp(leadership_.fleet()[target.node].stamp);
    out.set_into_room(target.into_room);
  }
}

wire::ClaimAnswer& Claims::Answer(const Caller& caller, wire::ClaimAnswer::Outcome outcome) {
  auto& answer = leadership_.Answer<wire::ClaimAnswer>(caller);
  answer.set_outcome(outcome);
  return answer;
}

void Claims::Abandon(const wire::Abandon& request) {
  const Key key = FromWire(request.key());
  quota_waiters_.erase({key, request.attempt()});
  const auto live = claims_.find(key);
  if (live == claims_.end()) return;
  if (live->second.attempt == request.attempt()) return EndUnpublished(key);
  waiters_ -= live->second.waiters.erase(request.attempt());
}

const Ticket* Claims::Live(const Key& key) const {
  const auto live = claims_.find(key);
  return live == claims_.end() ? nullptr : &live->second.ticket;
}

const Ticket* Claims::Dead(const Key& key, ObjectId id) const {
  const auto found = std::ranges::find(dead_, id, [](const Ticket& ticket) { return ticket.object.id; });
  return found == dead_.end() || found->object.key != key ? nullptr : &*found;
}

void Claims::EndUnpublished(const Key& key) {
  const Ticket* ticket = Live(key);
  if (ticket == nullptr) return;
  if (dead_.size() == kDeadTicketsRemembered) dead_.pop_back();
  dead_.push_front(*ticket);
  if (leadership_.namespaces().QuotaOf(key.name_space) != nullptr &&
      !KVTARN_MUTANT("dead_ticket_not_revoked"))
    Revoke(*ticket);
  End(key);
}

// A quota stops charging for a ticket when its claim ends. So its nodes are told at once, rather than when
// they ask: they give back what they have reserved, and refuse the ticket from then on.
void Claims::Revoke(const Ticket& ticket) {
  for (const Ticket::Target& target : ticket.targets) {
    const std::optional<Slot> slot = sessions_.OpenOf(target.node);
    if (!slot || !sessions_.IsReachable(*slot) || removals_.FreeAt(target.replica) > leadership_.now())
      continue;
    KVTARN_REACHED("ticket_revoked");
    sessions_.TellVerdict(*slot, ticket.object.key, target.replica, wire::Verdict::FREE)
        .set_needs_no_answer(true);
  }
}

void Claims::EndPublished(const Key& key) {
  if (const auto live = claims_.find(key); live != claims_.end()) {
    const Ticket& ticket = live->second.ticket;
    for (const Ticket::Target& target : ticket.targets)
      leadership_.fleet()[target.node].published_bytes += ticket.object.piece_bytes();
  }
  End(key);
}

void Claims::End(const Key& key) {
  const auto ended = claims_.extract(key);
  if (!ended) return;
  CountOnNodes(ended.mapped(), -1);
  tenants_shares_.GiveBack(ended.mapped().tenant);
  tokens_shares_.GiveBack(ended.mapped().token);
  leadership_.quotas().TicketEnded(ended.mapped().ticket.object.id);
  if (ended.mapped().waiters.empty()) return;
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
  while (const std::optional<Attempt> attempt = quota_waiter_lapses_.TakeDue(leadership_.now())) {
    const auto waiter = quota_waiters_.find(*attempt);
    if (waiter == quota_waiters_.end()) continue;
    const Duration term = leadership_.timing().claim_term;
    if (waiter->second.heard_at + term > leadership_.now()) {
      quota_waiter_lapses_.Set(leadership_.now() + term, *attempt);
    } else {
      quota_waiters_.erase(waiter);
    }
  }
  return std::min(lapses_.next(), quota_waiter_lapses_.next());
}

}  // namespace kvtarn::meta
