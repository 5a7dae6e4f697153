// Makes a ticket expire, and work once. A write makes the node evict, so without this a tenant could have it
// make room for which no quota is charged.
//
// A leader's clock means nothing here (R5). So each heartbeat carries a stamp, which only this node can read,
// and a leader puts the latest that it has heard on each ticket, where the ticket's proof covers it. A ticket
// whose stamp is under a claim term old is fresh. Its claim cannot have lapsed, and if it has ended sooner
// the leader says so unasked. An older ticket may be an honest one that has waited for the link. It gets no
// space until the leader has said that its claim is live.
//
// So the node need remember that a ticket is spent only for a claim term.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "base/timing.h"
#include "node/sessions/sessions.h"

namespace kvtarn::node {

class Tickets {
 public:
  // With the incarnation, no stamp from before a restart is fresh after it.
  Tickets(Sessions& sessions, const Timing& timing, Incarnation incarnation)
      : sessions_(sessions), term_(timing.claim_term), origin_(Raw(incarnation)) {}

  uint64_t Stamp(Instant now) const { return origin_ + ToMicros(now - Instant{}); }

  enum class Standing { kFresh, kInDoubt, kSpent };
  // Spends the ticket of a key whose shard is attached. If it is in doubt, the next Poll asks the leader.
  Standing Present(const Key& key, const wire::Target& target, Instant now);
  // The leader has decided the replica's fate, so a ticket for it is of no more use.
  void Spend(ReplicaId id) { spent_.insert(id); }

  bool has_questions() const { return !in_doubt_.empty(); }
  void Poll(Instant now);

 private:
  Sessions& sessions_;
  Duration term_;
  uint64_t origin_;
  std::vector<std::pair<Key, ReplicaId>> in_doubt_;
  absl::flat_hash_set<ReplicaId> spent_;  // In this term.
  absl::flat_hash_set<ReplicaId> spent_before_;
  Instant term_ends_{};
};

}  // namespace kvtarn::node
