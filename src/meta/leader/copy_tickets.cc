#include "meta/leader/copy_tickets.h"

#include "base/check.h"
#include "base/probe.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxTickets = 32'768;

}  // namespace

CopyTickets::~CopyTickets() {
  for (const auto& [name, ticket] : tickets_) CountRepair(ticket, -1);
}

void CopyTickets::Order(const Object& object, const Replicas& sources, Slot target, Tier tier,
                        Purpose purpose) {
  KVTARN_CHECK(sources.size() == 1 || sources.size() == object.data_pieces);
  uint32_t piece = object.PieceOf(sources.front().id);
  if (sources.size() > 1) {
    const auto is_it = [&](const Replica& source) { return object.PieceOf(source.id) == piece; };
    for (piece = 0; std::ranges::any_of(sources, is_it);) ++piece;
  }
  const ReplicaId replica = object.NewReplicaId(piece, tenure_.commons().random.Next());
  CopyTicket ticket{.object = object.id,
                    .target_node = attachments_.NodeIdOf(target),
                    .target_attachment = attachments_.IdOf(target),
                    .tier = tier,
                    .purpose = purpose,
                    .ordered_at = tenure_.now()};
  for (const Replica& source : sources)
    ticket.sources.push_back({source, attachments_.NodeIdOf(source.slot)});
  Renew(tickets_.emplace(Name{object.key, replica}, ticket).first);
  CountRepair(ticket, +1);
  Send(object, target, replica, ticket);
}

void CopyTickets::Request(Slot from, const wire::CopyRequest& request) {
  const Key key = FromWire(request.key());
  const std::optional<Record> record = removals_.Find(key);
  const Replica* source = record ? record->Find(ReplicaId{request.source()}) : nullptr;
  if (source == nullptr || source->slot != from || source->tier != Tier::kSsd) return;

  for (const Replica& replica : record->replicas) {
    if (replica.slot != from || replica.tier != Tier::kMemory) continue;
    // Either the request is old, or the node has missed this replica's verdict or lost it. Its answer tells.
    KVTARN_REACHED("copy_requested_of_tier_already_held");
    attachments_.TellVerdict(from, record->object, replica.id, wire::Verdict::PUBLISHED);
    return;
  }
  ChangeTier(record->object, *source);
}

bool CopyTickets::ChangeTier(const Object& object, const Replica& source) {
  const auto earlier = FindTicket(object.key, [&](const CopyTicket& ticket) {
    return ticket.Reads(source.id) && ticket.target_attachment == attachments_.IdOf(source.slot);
  });
  if (earlier != tickets_.end()) {
    Send(object, source.slot, earlier->first.second, earlier->second);
    return true;
  }
  if (tickets_.size() >= kMaxTickets) return false;
  Order(object, {source}, source.slot, source.tier == Tier::kSsd ? Tier::kMemory : Tier::kSsd,
        wire::CopyOrder::CHANGE_TIER);
  return true;
}

bool CopyTickets::IsDemoting(const Key& key) const {
  return FindTicket(key, [](const CopyTicket& ticket) { return ticket.tier == Tier::kSsd; }) !=
         tickets_.end();
}

void CopyTickets::CondemnDemotions(const Key& key) {
  const auto demotes = [](const CopyTicket& ticket) { return ticket.tier == Tier::kSsd; };
  for (auto ticket = FindTicket(key, demotes); ticket != tickets_.end(); ticket = FindTicket(key, demotes)) {
    KVTARN_REACHED("removed_while_being_demoted");
    removals_.Condemn(key, ticket->first.second, tenure_.fleet()[ticket->second.target_node].name,
                      Cause::kRemoved);
    // An inventory may bring the object back, and a condemned replica must not be published even then (R8).
    if (KVTARN_MUTANT("condemned_copy_published")) return;
    End(tickets_.find(ticket->first));
  }
}

bool CopyTickets::Progress(Slot from, const wire::CopyProgress& progress) {
  const Name name{FromWire(progress.key()), ReplicaId{progress.replica()}};
  const auto ticket = tickets_.find(name);
  if (ticket == tickets_.end()) return progress.state() == wire::CopyProgress::FAILED;
  if (ticket->second.target_attachment != attachments_.IdOf(from)) return false;
  switch (progress.state()) {
    case wire::CopyProgress::ADVANCING:
      Renew(ticket);
      return true;
    case wire::CopyProgress::SEALED:
      return Publish(name, End(ticket), from);
    default:
      Fail(name, End(ticket));
      return true;
  }
}

bool CopyTickets::IsSource(const Key& key, ReplicaId replica) const {
  const auto needs = [&](const CopyTicket& ticket) {
    const bool fresh = tenure_.now() - ticket.ordered_at < tenure_.timing().claim_term / 2;
    return ticket.Reads(replica) && (fresh || ticket.purpose != wire::CopyOrder::REPAIR);
  };
  return FindTicket(key, needs) != tickets_.end();
}

bool CopyTickets::IsRepairing(const Key& key) const {
  const auto repairs = [](const CopyTicket& ticket) { return ticket.purpose == wire::CopyOrder::REPAIR; };
  return FindTicket(key, repairs) != tickets_.end();
}

Instant CopyTickets::Poll() {
  while (const std::optional<Name> name = lapses_.TakeDue(tenure_.now())) {
    const auto ticket = tickets_.find(*name);
    if (ticket == tickets_.end() || ticket->second.lapses_at > tenure_.now()) continue;
    KVTARN_REACHED("copy_ticket_lapsed");
    ++tenure_.counters().copies_failed;
    End(ticket);
  }
  return lapses_.next();
}

CopyTickets::Tickets::const_iterator CopyTickets::FindTicket(
    const Key& key, absl::FunctionRef<bool(const CopyTicket&)> matches) const {
  for (auto ticket = tickets_.lower_bound({key, ReplicaId{}}); ticket != tickets_.end(); ++ticket) {
    if (ticket->first.first != key) break;
    if (matches(ticket->second)) return ticket;
  }
  return tickets_.end();
}

void CopyTickets::Send(const Object& object, Slot target, ReplicaId replica, const CopyTicket& ticket) {
  auto& order = attachments_.Tell<wire::CopyOrder>(target);
  ToWire(object, order.mutable_object());
  for (const Source& source : ticket.sources) {
    ToWire(source.replica, tenure_.fleet()[source.node].address,
           order.has_source() ? order.add_xor_with() : order.mutable_source());
  }
  order.set_replica(Raw(replica));
  order.set_tier(ToWire(ticket.tier));
  order.set_purpose(ticket.purpose);
}

void CopyTickets::Renew(Tickets::iterator ticket) {
  ticket->second.lapses_at = tenure_.now() + tenure_.timing().claim_term;
  lapses_.Set(ticket->second.lapses_at, ticket->first);
}

bool CopyTickets::Publish(const Name& name, const CopyTicket& ticket, Slot target) {
  std::optional<Record> record = removals_.Find(name.first);
  const Replica replica{name.second, target, ticket.tier};
  const bool stale = record && record->object.id != ticket.object &&
                     !(record->object.IsParity(replica.id) && KVTARN_MUTANT("stale_parity_published"));
  // Readers have been told that a fragment is a miss, and only an inventory may take that back.
  const bool fragment = record && IsFragment(*record) && !KVTARN_MUTANT("repair_revives_fragment");
  if (!record || stale || fragment || !attachments_.MayAdd(*record, replica)) {
    KVTARN_REACHED("copy_of_unpublished_object");
    return false;
  }
  record->replicas.push_back(replica);
  tenure_.Commit(SetRecord{*record});
  if (ticket.purpose == wire::CopyOrder::REPAIR) {
    // A drain lets the source go next, which must wait until this node knows that it holds the object.
    ++tenure_.counters().repairs;
    confirmations_.Await(record->object, {replica}, std::nullopt);
  } else {
    ++tenure_.counters().tier_changes;
    attachments_.TellVerdict(target, record->object, replica.id, wire::Verdict::PUBLISHED);
  }
  return true;
}

// A repair from a bad source would fail for ever, so the source is rechecked.
void CopyTickets::Fail(const Name& name, const CopyTicket& ticket) {
  KVTARN_REACHED("copy_failed");
  ++tenure_.counters().copies_failed;
  if (ticket.purpose != wire::CopyOrder::REPAIR) return;
  const std::optional<Record> record = removals_.Find(name.first);
  if (!record || confirmations_.IsAwaiting(name.first)) return;
  for (const Replica& source : record->replicas) {
    if (ticket.Reads(source.id) && attachments_.IsReachable(source.slot))
      attachments_.TellVerdict(source.slot, record->object, source.id, wire::Verdict::RECHECK);
  }
}

CopyTickets::CopyTicket CopyTickets::End(Tickets::iterator ticket) {
  const CopyTicket ended = ticket->second;
  tickets_.erase(ticket);
  CountRepair(ended, -1);
  return ended;
}

void CopyTickets::CountRepair(const CopyTicket& ticket, int change) {
  if (ticket.purpose != wire::CopyOrder::REPAIR) return;
  tenure_.commons().repairs += change;
  repairs_under_way_ += change;
  repairs_ended_ += change < 0;
  // A node reads its sources one after another, so each of them is busy for only its share of the time.
  const int whole = change * static_cast<int>(Node::kWholeRepair);
  for (const Source& source : ticket.sources)
    tenure_.fleet()[source.node].repairs += whole / static_cast<int>(ticket.sources.size());
  tenure_.fleet()[ticket.target_node].repairs += whole;
}

}  // namespace kvtarn::meta
