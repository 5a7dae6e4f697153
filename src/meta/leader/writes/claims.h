// The right to write a key: one live claim on each, and the writers that wait behind it.
//
// Claims are not in the log. They die with the leader, which is why only the issuer can publish a ticket
// (R2).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <vector>

#include "meta/leader/removal/removals.h"
#include "meta/leader/timers.h"

namespace kvtarn::meta {

struct Ticket {
  struct Target {
    NodeId node;
    ReplicaId replica;
  };

  Object object;
  absl::InlinedVector<Target, kMaxDataPieces + 1> targets;
};

class Claims {
 public:
  Claims(Leadership& leadership, Sessions& sessions, Removals& removals)
      : leadership_(leadership), sessions_(sessions), removals_(removals) {}

  void Claim(const Address& from, const wire::Claim& request);
  void Abandon(const wire::Abandon& request);

  // The ticket of the key's live claim; and one that lately ended unpublished. Either pointer lasts until the
  // next call that is not const.
  const Ticket* Live(const Key& key) const;
  const Ticket* Dead(ObjectId id) const;

  // These end the key's claim, if it has one, and answer its waiters as if they had just asked.
  void EndPublished(const Key& key) { End(key); }
  void EndUnpublished(const Key& key);

  // Later than every ticket so far, this leader's or another's.
  Birth NextBirth() { return {leadership_.epoch(), ObjectId{++last_id_}}; }

  size_t size() const { return claims_.size(); }

  Instant Poll();

 private:
  struct Writer {
    Caller caller;
    uint64_t attempt;
    uint32_t size_bytes;
    uint32_t replicas;  // Whole copies, or zero for pieces.
    GroupId group;
    std::vector<NodeId> avoid_nodes;
    std::vector<NodeId> unreachable_nodes;
    std::optional<Object> in_doubt;
    Instant heard_at;
  };

  struct LiveClaim {
    Ticket ticket;
    uint64_t attempt;
    Instant lapses_at;
    absl::btree_map<uint64_t, Writer> waiters;  // By attempt.
  };

  void Decide(const Key& key, Writer writer);
  bool MayHaveBeenErased(const Object& object) const;
  void AnswerFromRecord(const Record& record, const Caller& caller);
  bool PutOff(const Caller& caller);
  void Wait(LiveClaim& claim, Writer writer);
  std::optional<Ticket> Issue(const Key& key, const Writer& writer);
  void Grant(LiveClaim& claim, const Caller& caller);
  wire::ClaimAnswer& Answer(const Caller& caller, wire::ClaimAnswer::Outcome outcome);
  void End(const Key& key);

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  absl::flat_hash_map<Key, LiveClaim> claims_;
  size_t waiters_ = 0;  // Of all the claims.
  Timers<Key> lapses_;
  std::deque<Ticket> dead_;
  // It starts anywhere, so that shards do not share ids, and low enough never to wrap round.
  uint64_t last_id_ = leadership_.shared_state().random.Next() >> 1;
};

}  // namespace kvtarn::meta
