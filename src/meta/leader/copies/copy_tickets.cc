#include "meta/leader/copies/copy_tickets.h"

#include "base/check.h"
#include "base/probe.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxTickets = 32'768;
constexpr uint32_t kFailuresToAvoid = 4;

bool ListsPieceOf(const Record& record, ReplicaId replica) {
  const auto piece_of = [&](const Replica& each) { return record.object.PieceOf(each.id); };
  return std::ranges::count(record.replicas, record.object.PieceOf(replica), piece_of) > 0;
}

}  // namespace

CopyTickets::~CopyTickets() {
  for (const auto& [key, tickets] : tickets_) {
    for (const CopyTicket& ticket : tickets) CountRepair(ticket, -1);
  }
}

void CopyTickets::Order(const Object& object, uint32_t piece, const Replicas& sources, Slot target, Tier tier,
                        Purpose purpose, bool protects, bool into_room, bool paced_by_source) {
  KVTARN_CHECK(sources.size() == 1 || sources.size() == object.data_pieces);
  const ReplicaId replica = object.NewReplicaId(piece, leadership_.shared_state().random.Next());
  CopyTicket ticket{.replica = replica,
                    .object = object.id,
                    .target_node = sessions_.NodeIdOf(target),
                    .target_session = sessions_.IdOf(target),
                    .tier = tier,
                    .purpose = purpose,
                    .protects = protects,
                    .into_room = into_room,
                    .paced_by_source = paced_by_source,
                    .ordered_at = leadership_.now()};
  for (const Replica& source : sources) ticket.sources.push_back({source, sessions_.NodeIdOf(source.slot)});
  std::vector<CopyTicket>& tickets = tickets_[object.key];
  tickets.reserve(object.wanted_replicas);
  tickets.push_back(ticket);
  ++size_;
  Renew({object.key, replica});
  CountRepair(ticket, +1);
  Send(object, target, ticket);
}

void CopyTickets::Request(Slot from, const wire::CopyRequest& request) {
  if (leadership_.shared_state().overwhelmed()) return;
  const Key key = FromWire(request.key());
  const std::optional<Record> record = removals_.Find(key);
  const Replica* source = record ? record->Find(ReplicaId{request.source()}) : nullptr;
  if (source == nullptr || source->slot != from || source->tier != Tier::kSsd) return;

  for (const Replica& replica : record->replicas) {
    if (replica.slot != from || replica.tier != Tier::kMemory) continue;
    // Either the request is old, or the node has missed this replica's verdict or lost it. Its answer tells.
    KVTARN_REACHED("copy_requested_of_tier_already_held");
    sessions_.TellVerdict(from, record->object, replica.id, wire::Verdict::PUBLISHED);
    return;
  }
  ChangeTier(record->object, *source);
}

bool CopyTickets::ChangeTier(const Object& object, const Replica& source) {
  const CopyTicket* earlier = Find(object.key, [&](const CopyTicket& ticket) {
    return ticket.Reads(source.id) && ticket.target_session == sessions_.IdOf(source.slot);
  });
  if (earlier != nullptr) {
    Send(object, source.slot, *earlier);
    return true;
  }
  if (size_ >= kMaxTickets) return false;
  Order(object, object.PieceOf(source.id), {source}, source.slot,
        source.tier == Tier::kSsd ? Tier::kMemory : Tier::kSsd, wire::CopyOrder::CHANGE_TIER);
  return true;
}

bool CopyTickets::IsDemoting(const Key& key) const {
  return Find(key, [](const CopyTicket& ticket) { return ticket.tier == Tier::kSsd; }) != nullptr;
}

void CopyTickets::CondemnDemotions(const Key& key) {
  const auto demotes = [](const CopyTicket& ticket) { return ticket.tier == Tier::kSsd; };
  while (const CopyTicket* ticket = Find(key, demotes)) {
    KVTARN_REACHED("removed_while_being_demoted");
    // An inventory may have listed it meanwhile. Then it can be under a lease, and goes with its record.
    const std::optional<Record> record = leadership_.index().Find(key);
    if (!record || record->Find(ticket->replica) == nullptr)
      removals_.Condemn(key, ticket->replica, leadership_.fleet()[ticket->target_node].name, Cause::kRemoved);
    End({key, ticket->replica});
  }
}

bool CopyTickets::Progress(Slot from, const wire::CopyProgress& progress) {
  const Name name{FromWire(progress.key()), ReplicaId{progress.replica()}};
  const CopyTicket* ticket = Find(name);
  if (ticket == nullptr) return progress.state() == wire::CopyProgress::FAILED;
  if (ticket->target_session != sessions_.IdOf(from)) return false;
  switch (progress.state()) {
    case wire::CopyProgress::ADVANCING:
      Renew(name);
      return true;
    case wire::CopyProgress::SEALED:
      JudgeNodes(*ticket, /*sealed=*/true);
      return Publish(name, End(name), from);
    case wire::CopyProgress::NO_ROOM:
      KVTARN_REACHED("repair_declined_for_lack_of_room");
      leadership_.fleet()[End(name).target_node].lacked_room = true;
      return true;
    default:
      Fail(name, End(name));
      return true;
  }
}

bool CopyTickets::IsSource(const Key& key, ReplicaId replica) const {
  const auto needs = [&](const CopyTicket& ticket) {
    const bool fresh = leadership_.now() - ticket.ordered_at < leadership_.timing().claim_term / 2;
    return !ticket.overdue && ticket.Reads(replica) && (fresh || ticket.purpose != wire::CopyOrder::REPAIR);
  };
  return Find(key, needs) != nullptr;
}

bool CopyTickets::IsRepairing(const Key& key) const {
  const auto repairs = [](const CopyTicket& ticket) {
    return ticket.purpose == wire::CopyOrder::REPAIR && !ticket.overdue;
  };
  return Find(key, repairs) != nullptr;
}

Instant CopyTickets::Poll() {
  for (Timers<Name>* timers : {&lapses_, &last_lapses_}) {
    while (const std::optional<Name> name = timers->TakeDue(leadership_.now())) {
      const CopyTicket* ticket = Find(*name);
      if (ticket == nullptr || ticket->lapses_at > leadership_.now()) continue;
      JudgeNodes(*ticket, /*sealed=*/false);
      const std::optional<Slot> target = sessions_.OpenOf(ticket->target_node);
      if (!ticket->overdue && target && sessions_.IdOf(*target) == ticket->target_session &&
          !KVTARN_MUTANT("late_copy_freed")) {
        MarkOverdue(*name);
      } else {
        KVTARN_REACHED("copy_ticket_lapsed");
        ++leadership_.counters().copies_failed;
        End(*name);
      }
    }
  }
  return std::min(lapses_.next(), last_lapses_.next());
}

const CopyTickets::CopyTicket* CopyTickets::Find(const Key& key,
                                                 absl::FunctionRef<bool(const CopyTicket&)> matches) const {
  const auto tickets = tickets_.find(key);
  if (tickets == tickets_.end()) return nullptr;
  const auto ticket = std::ranges::find_if(tickets->second, matches);
  return ticket == tickets->second.end() ? nullptr : &*ticket;
}

const CopyTickets::CopyTicket* CopyTickets::Find(const Name& name) const {
  return Find(name.first, [&](const CopyTicket& ticket) { return ticket.replica == name.second; });
}

void CopyTickets::BlameWriter(const Object& object) {
  const auto gone = [&](const Key& key, ObjectId) { return !leadership_.index().Find(key); };
  blamed_.Of(object.key, gone) = object.id;
}

void CopyTickets::Send(const Object& object, Slot target, const CopyTicket& ticket) {
  auto& order = sessions_.Tell<wire::CopyOrder>(target);
  ToWire(leadership_.index().WithList(object), order.mutable_object());
  for (const Source& source : ticket.sources) {
    ToWire(source.replica, leadership_.fleet()[source.node].address,
           order.has_source() ? order.add_xor_with() : order.mutable_source());
  }
  order.set_replica(Raw(ticket.replica));
  order.set_tier(ToWire(ticket.tier));
  order.set_purpose(ticket.purpose);
  order.set_protects(ticket.protects);
  order.set_into_room(ticket.into_room);
  order.set_for_writer(blamed_.Says(object.key, object.id));
  if (ticket.purpose != wire::CopyOrder::REPAIR) return;
  order.set_name_space(std::string(leadership_.namespaces().NameOf(object.key.name_space)));
  if (object.is_run()) order.set_dropped(leadership_.index().Find(object.key).value().dropped);
}

CopyTickets::CopyTicket& CopyTickets::At(const Name& name) {
  return *std::ranges::find(tickets_.at(name.first), name.second, &CopyTicket::replica);
}

void CopyTickets::MarkOverdue(const Name& name) {
  CopyTicket& ticket = At(name);
  CountRepair(ticket, -1);
  ticket.overdue = true;
  ticket.lapses_at = leadership_.now() + leadership_.timing().node_absent + leadership_.timing().grace;
  last_lapses_.Set(ticket.lapses_at, name);
}

void CopyTickets::Renew(const Name& name) {
  CopyTicket& ticket = At(name);
  if (std::exchange(ticket.overdue, false)) {
    KVTARN_REACHED("overdue_copy_goes_on");
    CountRepair(ticket, +1);
  }
  ticket.lapses_at = leadership_.now() + leadership_.timing().claim_term;
  lapses_.Set(ticket.lapses_at, name);
}

// A copy takes time, and its ticket does not lock the record, so what was true at the order is checked again
// here. For example:
//   1. A node is ordered to rebuild a lost piece of an object, and reads the others.
//   2. The object is evicted. (A repair holds its sources back from that only at first: see IsSource.)
//   3. The key is put again, perhaps with other bytes.
//   4. The node reports that it has sealed the piece. The key has a record, but the piece belongs to the
//      earlier Put, and would spoil every read that used it (R13).
// So the record must be of the ticket's own object. Returns false if the copy is not listed; a verdict then
// frees it.
bool CopyTickets::Publish(const Name& name, const CopyTicket& ticket, Slot target) {
  std::optional<Record> record = removals_.Find(name.first);
  const bool unconfirmed =
      ticket.purpose == wire::CopyOrder::REPAIR && !KVTARN_MUTANT("silence_confirms_copy");
  const Replica replica{name.second, target, ticket.tier, unconfirmed};
  const bool stale = record && record->object.id != ticket.object &&
                     !(record->object.IsParity(replica.id) && KVTARN_MUTANT("stale_parity_published"));
  // The object may also have lost more pieces while this one was made. Readers have then been told that it is
  // a miss, and only an inventory may take that back. The pieces that a fragment has may still move.
  const bool revives = record && IsFragment(*record) && !ListsPieceOf(*record, replica.id) &&
                       !KVTARN_MUTANT("repair_revives_fragment");
  if (record && !stale && !revives && record->object.has_parity()) ReplaceDuplicate(*record, replica);
  // While this ticket was overdue, another may have been given for the same copy.
  const bool twin = record && ticket.purpose == wire::CopyOrder::REPAIR &&
                    std::ranges::count(record->replicas, target, &Replica::slot) > 0;
  if (!record || stale || revives || twin || !sessions_.MayAdd(*record, replica)) {
    KVTARN_REACHED("copy_of_unpublished_object");
    return false;
  }
  // Whatever condemns a copy also ends its ticket, so no FREE of this one can be on its way.
  KVTARN_INVARIANT(!leadership_.index().tombstones().contains(replica.id));
  record->replicas.push_back(replica);
  if (ticket.purpose == wire::CopyOrder::REPAIR) {
    leadership_.Commit(SetRecord{*record});
    // A drain lets the source go next, which must wait until this node knows that it holds the object.
    ++leadership_.counters().repairs;
    ++repairs_made_;
    confirmations_.Await(record->object, {replica}, std::nullopt);
    return true;
  }

  ++leadership_.counters().tier_changes;
  sessions_.TellVerdict(target, record->object, replica.id, wire::Verdict::PUBLISHED)
      .set_needs_no_answer(true);
  // A demotion answered a proposal to evict its source. If nothing has happened since that would make the
  // leader decline that proposal, it is granted now, in the same entry and the same frame.
  const ReplicaId source = ticket.sources.front().replica.id;
  const bool still_cold = std::max(record->used_at, record->leased_until) < ticket.ordered_at;
  if (ticket.tier == Tier::kSsd && still_cold && record->Find(source) != nullptr &&
      !IsSource(name.first, source) && !confirmations_.IsAwaiting(name.first)) {
    KVTARN_REACHED("demoted_replica_freed_at_once");
    removals_.Drop(
        *record, Cause::kEvicted, [&](const Replica& each) { return each.id == source; }, source);
  } else {
    leadership_.Commit(SetRecord{*record});
  }
  return true;
}

// A piece that the object lacks is worth more on its node than one that another node has too.
void CopyTickets::ReplaceDuplicate(Record& record, const Replica& rebuilt) {
  const auto here = [&](const Replica& replica) { return replica.slot == rebuilt.slot; };
  const auto duplicate = std::ranges::find_if(record.replicas, here);
  if (duplicate == record.replicas.end() || ListsPieceOf(record, rebuilt.id) ||
      !CanSpare(sessions_, record, *duplicate))
    return;
  KVTARN_REACHED("repair_replaced_a_duplicate");
  removals_.Drop(record, Cause::kDrained, here);
}

// A repair from a bad source would fail for ever, so the source is rechecked.
void CopyTickets::Fail(const Name& name, const CopyTicket& ticket) {
  KVTARN_REACHED("copy_failed");
  ++leadership_.counters().copies_failed;
  JudgeNodes(ticket, /*sealed=*/false);
  if (ticket.purpose != wire::CopyOrder::REPAIR) return;
  const std::optional<Record> record = removals_.Find(name.first);
  if (!record || confirmations_.IsAwaiting(name.first)) return;
  for (const Replica& source : record->replicas) {
    if (ticket.Reads(source.id) && sessions_.IsReachable(source.slot))
      sessions_.TellVerdict(source.slot, record->object, source.id, wire::Verdict::RECHECK);
  }
}

CopyTickets::CopyTicket CopyTickets::End(const Name& name) {
  const auto tickets = tickets_.find(name.first);
  const auto ticket = std::ranges::find(tickets->second, name.second, &CopyTicket::replica);
  const CopyTicket ended = std::move(*ticket);
  tickets->second.erase(ticket);
  if (tickets->second.empty()) tickets_.erase(tickets);
  --size_;
  CountRepair(ended, -1);
  return ended;
}

// A node that is heard may yet be unable to reach any other. It then stays empty, and so would draw every
// repair. It also stays idle, and so would be every repair's source. Which end was at fault is not known.
void CopyTickets::JudgeNodes(const CopyTicket& ticket, bool sealed) {
  // One that is overdue has been counted as a failure already.
  if (ticket.purpose != wire::CopyOrder::REPAIR || (ticket.overdue && !sealed)) return;
  for (const Source& source : ticket.sources)
    leadership_.fleet()[source.node].failed_as_source_at = sealed ? Instant::min() : leadership_.now();
  Node& target = leadership_.fleet()[ticket.target_node];
  target.failed_repairs = sealed ? 0 : target.failed_repairs + 1;
  target.avoided_until =
      target.failed_repairs >= kFailuresToAvoid ? leadership_.now() + leadership_.timing().grace : Instant{};
}

void CopyTickets::CountRepair(const CopyTicket& ticket, int change) {
  if (ticket.purpose != wire::CopyOrder::REPAIR || ticket.overdue) return;
  leadership_.shared_state().repairs += change;
  repairs_ended_ += change < 0;
  // A node reads its sources one after another, so each of them is busy for only its share of the time.
  const int whole = change * static_cast<int>(Node::kWholeRepair);
  const int each = ticket.paced_by_source ? 0 : whole / static_cast<int>(ticket.sources.size());
  for (const Source& source : ticket.sources) leadership_.fleet()[source.node].repairs += each;
  leadership_.fleet()[ticket.target_node].repairs += whole;
}

}  // namespace kvtarn::meta
