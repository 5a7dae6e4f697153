#include "node/sessions/tickets.h"

#include "base/probe.h"

namespace kvtarn::node {

Tickets::Standing Tickets::Present(const Key& key, const wire::Target& target, Instant now) {
  const ReplicaId id{target.replica()};
  if ((spent_before_.contains(id) || !spent_.insert(id).second) && !KVTARN_MUTANT("ticket_works_twice")) {
    KVTARN_REACHED("spent_ticket_refused");
    return Standing::kSpent;
  }
  const bool fresh = target.stamp() != 0 && Stamp(now) - target.stamp() < ToMicros(term_);
  if (fresh || KVTARN_MUTANT("ticket_never_expires")) return Standing::kFresh;
  KVTARN_REACHED("old_ticket_waits_for_its_leader");
  in_doubt_.emplace_back(key, id);
  return Standing::kInDoubt;
}

void Tickets::Poll(Instant now) {
  for (const auto& [key, id] : std::exchange(in_doubt_, {})) {
    if (sessions_.IsOpen(key)) sessions_.Tell(key, &wire::Message::add_verdict_requests).set_replica(Raw(id));
  }
  if (now < term_ends_) return;
  term_ends_ = now + term_;
  spent_before_ = std::exchange(spent_, {});
}

}  // namespace kvtarn::node
