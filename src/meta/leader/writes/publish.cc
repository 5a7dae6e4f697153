// Deciding a ticket (R2): publishing it for its writer, or rejecting it.
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {
namespace {

// The ticket's replicas, if each was sealed under a session that is still open (R11). An older seal says
// nothing of what the node has now:
//   1. A node seals a replica in memory, and tells the writer so.
//   2. It restarts without it, and gets a new session. Its inventory is complete, and lacks the replica.
//   3. The writer's publish arrives, and would list a replica that does not exist.
std::optional<Replicas> SealedReplicas(const Leader& leader, const Ticket& ticket,
                                       const wire::Publish& request) {
  Replicas replicas;
  for (const Ticket::Target& target : ticket.targets) {
    const auto seal = std::ranges::find(request.seals(), Raw(target.replica), &wire::Publish::Seal::replica);
    const std::optional<Slot> slot = leader.sessions.OpenOf(target.node);
    if (seal == request.seals().end() || !slot || Raw(leader.sessions.IdOf(*slot)) != seal->session()) {
      KVTARN_REACHED("publish_with_void_seal");
      return std::nullopt;
    }
    replicas.push_back({target.replica, *slot, Tier::kMemory});
  }
  return replicas;
}

// The entry exists, but this leader may not know whether the nodes have heard, so it asks them again.
void Repeat(Leader& leader, const Record& record, const Caller& caller) {
  KVTARN_REACHED("publish_repeated");
  const auto open = [&](const Replica& replica) { return leader.sessions.IsOpen(replica.slot); };
  Replicas replicas;
  std::ranges::copy_if(record.replicas, std::back_inserter(replicas), open);
  if (CountPieces(record, open) < record.object.wanted_replicas) {
    ++leader.leadership.counters().publishes_unconfirmed;
    return leader.leadership.Answer<wire::PublishAnswer>(caller).set_outcome(
        wire::PublishAnswer::UNCONFIRMED);
  }
  leader.confirmations.Await(record.object, replicas, caller);
}

void Reject(Leader& leader, const Caller& caller, bool never_published) {
  KVTARN_REACHED("publish_rejected");
  ++leader.leadership.counters().publishes_rejected;
  auto& answer = leader.leadership.Answer<wire::PublishAnswer>(caller);
  answer.set_outcome(wire::PublishAnswer::REJECTED);
  answer.set_never_published(never_published);
}

// The writer adds only the checksums and its wait.
bool IsOfTicket(const Object& claimed, Object ticket) {
  const auto digest = [](const RunMember& member) { return std::pair(member.high, member.low); };
  if (!std::ranges::equal(claimed.members.list(), ticket.members.list(), {}, digest, digest) &&
      !KVTARN_MUTANT("publish_trusts_its_list"))
    return false;
  ticket.checksum = claimed.checksum;
  ticket.waited_ms = claimed.waited_ms;
  ticket.members = claimed.members;
  return claimed == ticket;
}

// A claim is granted on keys that cannot be read, which may not last:
//   1. A writer is granted a key whose object is held, or whose holders are away.
//   2. The hold ends, or they return. That object is read, and other writers are told that it exists.
//   3. The writer's publish arrives, and would replace it.
bool IsTaken(Leader& leader, const Object& object) {
  // This guard also stops a second winner that a claim or a dead ticket lets through, so those bugs lift it
  // too.
  if (KVTARN_MUTANT("put_displaces_released_object") || KVTARN_MUTANT("two_winners") ||
      KVTARN_MUTANT("late_publish_accepted"))
    return false;
  if (leader.claims.IsWritable(object)) return false;
  KVTARN_REACHED("key_readable_again_at_publish");
  return true;
}

// What was wished for the objects that a publish replaces.
struct Legacy {
  std::optional<Wish> wish;  // The one that ends last.
  uint64_t size_bytes = 0;   // Of the keys that were under any.
};

// Objects that cannot be read have kept the keys until now, in case the Put failed. They leave as evicted
// ones do, so their leases stand. A run loses only those keys.
Legacy Displace(Leader& leader, const Object& object) {
  const Index& index = leader.leadership.index();
  Legacy legacy;
  MemberSet taken = 0;
  for (uint32_t place = 0; place < object.key_count(); ++place) {
    const std::optional<Removals::Found> earlier = leader.removals.FindKey(object.KeyAt(place));
    if (!earlier) continue;
    if (!leader.leadership.Hides(earlier->record)) KVTARN_REACHED("object_of_absent_holders_replaced");
    taken |= OnlyMember(place);
    const Object& replaced = earlier->record.object;
    const Wish* wish = index.wishes().Find(replaced.key);
    if (wish == nullptr || KVTARN_MUTANT("wish_goes_with_replaced_object")) continue;
    legacy.size_bytes += replaced.size_bytes / replaced.key_count();
    if (!legacy.wish || legacy.wish->until < wish->until) legacy.wish = *wish;
  }
  leader.bars.Supersede(object, taken, Cause::kReplaced);
  if (std::optional<Record> namesake = leader.removals.Find(object.key))
    leader.removals.DropAll(*namesake, Cause::kReplaced);
  return legacy;
}

}  // namespace

void Publish(Leader& leader, const Address& from, const wire::Publish& request) {
  const Caller caller{from, request.tag()};
  const Object claimed = FromWire(request.object());
  const Key& key = claimed.key;
  const Ticket* ticket = leader.claims.Live(key);
  if (ticket == nullptr || ticket->object.id != claimed.id) {
    const std::optional<Record> record = leader.removals.Find(key);
    if (record && record->object.id == claimed.id) return Repeat(leader, *record, caller);
    ticket = leader.claims.Dead(key, claimed.id);
    if (ticket == nullptr || !KVTARN_MUTANT("late_publish_accepted")) {
      return Reject(leader, caller, ticket != nullptr);
    }
  }

  const std::optional<Replicas> replicas = SealedReplicas(leader, *ticket, request);
  if (!replicas || !IsOfTicket(claimed, ticket->object) || IsTaken(leader, claimed) ||
      leader.leadership.IsCleared(claimed) || leader.leadership.IsHeld(claimed) ||
      leader.leadership.IsExpired(claimed)) {
    leader.claims.EndUnpublished(key);
    return Reject(leader, caller, /*never_published=*/true);
  }
  const Legacy legacy = Displace(leader, claimed);
  leader.leadership.counters().publishes += claimed.key_count();
  leader.leadership.Commit(SetRecord{{.object = claimed,
                                      .replicas = *replicas,
                                      .used_at = leader.leadership.now(),
                                      .depth = static_cast<uint16_t>(std::min(request.depth(), kDeepest))}});
  if (legacy.wish) leader.wishes.PassOn(*legacy.wish, legacy.size_bytes, claimed);
  leader.confirmations.Await(claimed, *replicas, caller);
  leader.claims.EndPublished(key);
}

}  // namespace kvtarn::meta
