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
    // A shard writes no bar until its rebuild has ended.
    KVTARN_REACHED("remove_deferred_while_rebuilding");
    return Defer(leadership.shared_state().outbox, from, request.tag(), wire::Deferral::OVERLOADED);
  }
  const Key key = FromWire(request.key());
  if (!leader.bars.HasRoomFor(key)) {
    ++leadership.counters().removes_refused;
    return leadership.Answer<wire::Done>(caller).set_refusal(
        "the pool has no room to remember more of this tenant's Removes; clear the namespaces from which "
        "keys "
        "were removed");
  }
  const Birth cutoff = FromWire(request.cutoff());
  const Eras& eras = leadership.shared_state().log.eras();
  // One from the future would bar Puts that are yet to come, and one from a lost history may miss some.
  if (const Birth now = leader.claims.NextBirth();
      cutoff == Birth{} || !eras.IsOwn(Raw(cutoff.epoch)) || eras.Before(now, cutoff)) {
    leader.claims.LogCutoff(key, now);
    return ToWire(now, leadership.Answer<wire::Cutoff>(caller).mutable_birth());
  }

  if (!leader.bars.known() || !leader.bars.HasPlaceFor(key, cutoff))
    return Defer(leadership.shared_state().outbox, from, request.tag(), wire::Deferral::OVERLOADED);
  leader.removals.recent_removes.Add(key);
  if (std::optional<Removals::Found> found = leader.removals.FindKey(key)) {
    const Object& object = found->record.object;
    if (eras.Before(object.birth(), cutoff) || KVTARN_MUTANT("remove_acts_twice")) {
      if (found->record.live_keys() == 1) leader.copies.CondemnDemotions(object.key);
      leader.removals.DropKey(found->record, Cause::kRemoved, found->home.place);
    } else {
      KVTARN_REACHED("remove_spared_a_later_put");
    }
  }
  if (const Ticket* ticket =
          KVTARN_MUTANT("remove_spares_claim_of_run") ? leader.claims.Live(key) : leader.claims.Writing(key);
      ticket != nullptr && eras.Before(ticket->object.birth(), cutoff)) {
    KVTARN_REACHED("remove_ends_claim");
    leader.claims.EndUnpublished(Key(ticket->object.key));
  }
  leader.bars.Add(key, cutoff, caller);
}

}  // namespace kvtarn::meta
