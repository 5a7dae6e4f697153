// A metadata server's desk (wire/desk.h): it answers lookups without waiting for any server's turn.
//
// A lookup is decided as ever, but its leases do not go into the log. The leader's desk sends them to the
// desks of the backups, which apply them and acknowledge at once. That *quick round* shows what an ordinary
// one would:
//   - The leader still led when the lookup arrived, since a backup that has resigned acknowledges nothing
//   (R9).
//   - Any heir knows the leases (R8). They only ever extend a deadline, so their order does not matter.
// It does not give the heir the log's other entries. So there is no such shortcut for a key whose latest
// change is still on its way (leader/reads/unsettled.h), nor while LeaderLog::QuickBackups says that the
// backups' word is not enough.
//
// Nothing is repeated or refused. If a round is overdue, its leases go into the log after all, and its
// answers wait for that. Meanwhile the desk takes no lookups. spec/quick.pml is the model.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "meta/replication/copies.h"
#include "meta/shards.h"
#include "wire/desk.h"

namespace kvtarn::meta {

class QuickRounds {
 public:
  QuickRounds(Incarnation self, const PoolRecord& record, const Timing& timing, Copies& copies,
              Shards& shards)
      : self_(self), record_(record), timing_(timing), copies_(copies), shards_(shards) {}

  // As Desk::Attend.
  Desk::Outcome Attend(Instant now, const Address& from, const wire::Message& message, Outbox& outbox);

 private:
  // One for all the lookups of a frame.
  struct Open {
    Instant began;
    LeaderLog::Backups awaited{};
    absl::InlinedVector<ShardId, 8> shards{};
  };

  bool OneIsOverdue(Instant now);
  LeaderLog::Backups BackupsFor(ShardId shard, const wire::Lookup& lookup) const;
  ShardId ShardFor(const wire::Lookup& lookup) const;
  // Returns whether the server should take a turn.
  bool Begin(Instant now, const Address& from, const wire::Message& message, Outbox& outbox);
  void Acknowledge(Instant now, const Address& from, const wire::QuickRound& round, Outbox& outbox);
  void Hear(Instant now, const wire::QuickAck& ack, Outbox& outbox);
  void Finish(Instant now, uint64_t number, Outbox& outbox);

  const Incarnation self_;
  const PoolRecord& record_;
  const Timing timing_;
  Copies& copies_;
  Shards& shards_;
  uint64_t last_number_ = 0;
  absl::btree_map<uint64_t, Open> open_;
};

}  // namespace kvtarn::meta
