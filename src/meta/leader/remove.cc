// Removing a key for a client. It takes two requests, so that no repeat can touch a later Put: the first
// fixes a horizon, and the second removes what was claimed before that.
#include "base/probe.h"
#include "meta/leader/leader.h"
#include "meta/leader/wire_records.h"

namespace kvtarn::meta {

void Remove(Leader& leader, const Address& from, const wire::Remove& request) {
  Tenure& tenure = leader.tenure;
  const Caller caller{from, request.tag()};
  if (tenure.rebuilding()) {
    // The nodes that are still to report would all count as absent, and bring the key back.
    KVTARN_REACHED("remove_deferred_while_rebuilding");
    return Defer(tenure.commons().outbox, from, request.tag(), wire::Deferral::OVERLOADED);
  }
  const Birth horizon = FromWire(request.horizon());
  // One from the future would have the nodes withdraw Puts that are yet to come.
  if (const Birth now = leader.claims.NextBirth(); !request.has_horizon() || horizon > now) {
    tenure.Commit(SetHorizon{now});
    return ToWire(now, tenure.Answer<wire::Horizon>(caller).mutable_birth());
  }

  const Key key = FromWire(request.key());
  if (std::optional<Record> record = leader.removals.Find(key)) {
    // An epoch beyond this one is from before a recovery that set the epochs back.
    const Object& object = record->object;
    if (object.birth() < horizon || object.epoch > tenure.epoch() || KVTARN_MUTANT("remove_acts_twice")) {
      leader.copies.CondemnDemotions(key);
      leader.removals.DropAll(*record, Cause::kRemoved);
    } else {
      KVTARN_REACHED("remove_spared_a_later_put");
    }
  }
  if (const Ticket* ticket = leader.claims.Live(key); ticket != nullptr && ticket->object.birth() < horizon) {
    KVTARN_REACHED("remove_ends_claim");
    leader.claims.EndUnpublished(key);
  }
  leader.withdrawals.Await(key, horizon, caller);
}

}  // namespace kvtarn::meta
