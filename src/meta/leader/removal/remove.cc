// Removing a key for a client. It takes two requests, so that no repeat can touch a later Put: the first
// fixes a cutoff, and the second removes what was claimed before that.
//
// One request would not do, because a client that has no answer sends it again:
//   1. A Remove is carried out, and its answer is slow. The client sends it again, and then gets the answer.
//   2. The client puts the key anew, and is told that it is stored.
//   3. The repeat arrives, perhaps at another leader, and removes the new object.
// A cutoff is a place in the order in which the shard issues tickets. It is fixed after the call began and
// before it returns. So it is later than every Put that had ended by the call, and earlier than every Put
// that begins after it. The second request takes the same objects however often it arrives, and a repeat of
// the first takes nothing. No leader has to remember which Removes it has seen.
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {

void Remove(Leader& leader, const Address& from, const wire::Remove& request) {
  Leadership& leadership = leader.leadership;
  const Caller caller{from, request.tag()};
  if (leadership.rebuilding()) {
    // The nodes that are still to report would all count as absent, and bring the key back.
    KVTARN_REACHED("remove_deferred_while_rebuilding");
    return Defer(leadership.shared_state().outbox, from, request.tag(), wire::Deferral::OVERLOADED);
  }
  const Birth cutoff = FromWire(request.cutoff());
  // One from the future would have the nodes withdraw Puts that are yet to come.
  if (const Birth now = leader.claims.NextBirth(); !request.has_cutoff() || cutoff > now) {
    leader.claims.LogCutoff(FromWire(request.key()), now);
    return ToWire(now, leadership.Answer<wire::Cutoff>(caller).mutable_birth());
  }

  const Key key = FromWire(request.key());
  if (!leader.withdrawals.HasRoomFor(key, cutoff))
    return Defer(leadership.shared_state().outbox, from, request.tag(), wire::Deferral::OVERLOADED);
  if (std::optional<Record> record = leader.removals.Find(key)) {
    const Object& object = record->object;
    if (object.birth() < cutoff || KVTARN_MUTANT("remove_acts_twice")) {
      leader.copies.CondemnDemotions(key);
      leader.removals.DropAll(*record, Cause::kRemoved);
    } else {
      KVTARN_REACHED("remove_spared_a_later_put");
    }
  }
  if (const Ticket* ticket = leader.claims.Live(key); ticket != nullptr && ticket->object.birth() < cutoff) {
    KVTARN_REACHED("remove_ends_claim");
    leader.claims.EndUnpublished(key);
  }
  if (!leader.bars.Add(key, cutoff)) {
    // Only a withdrawal that every awaited node answers can make room. This one takes nothing, and is for
    // nobody.
    if (leader.withdrawals.HasRoomFor(key, Birth{})) leader.withdrawals.Await(key, Birth{}, Caller{});
    return Defer(leadership.shared_state().outbox, from, request.tag(), wire::Deferral::OVERLOADED);
  }
  leader.withdrawals.Await(key, cutoff, caller);
}

}  // namespace kvtarn::meta
