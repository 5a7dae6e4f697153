// Tells nodes that their replicas are published, until they confirm it. Only then is a Put stored (R1): a
// node that has not heard would leave the replica out of its next inventory.
//
// If the writer were answered as soon as the entry was committed:
//   1. The writer is told that its object is stored. The verdicts to the nodes are lost.
//   2. Every copy of the shard is lost, and a new leader rebuilds the index from inventories.
//   3. To the nodes the replicas are merely sealed, so they offer none, and are later told to free them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/leader/nodes/sessions.h"
#include "meta/leader/timers.h"

namespace kvtarn::meta {

class Confirmations {
 public:
  Confirmations(Leadership& leadership, Sessions& sessions) : leadership_(leadership), sessions_(sessions) {}

  // The replicas are in the object's record, and their sessions are open. `writer` gets a PublishAnswer.
  void Await(const Object& object, const Replicas& replicas, std::optional<Caller> writer);

  // Asks again about the record's unconfirmed copies, since a wait for them may have ended, or been another
  // leader's. Returns whether any is on a node that can be reached, and so should soon be confirmed.
  bool Pursue(const Record& record);

  void Held(const Key& key, ReplicaId replica);
  // Returns whether a writer had just said that it was.
  bool NotHeld(const Key& key, ReplicaId replica);

  bool IsAwaiting(const Key& key) const { return awaited_.contains(key); }
  bool HasWriters() const {
    return std::ranges::any_of(awaited_, [](const auto& entry) { return entry.second.writer.has_value(); });
  }

  Instant Poll();

 private:
  struct Unconfirmed {
    ReplicaId replica;
    Slot slot;
    SessionId session;
    bool marked;  // In the index too.
  };

  struct Awaited {
    Object object;
    absl::InlinedVector<Unconfirmed, kDataPiecesPerParity + 1> replicas;
    std::optional<Caller> writer;
    int tells = 0;
    Instant repeat_at;
    Instant began_at;
    Instant give_up_at;
  };

  void Tell(const Key& key, Awaited& awaited);
  void Unmark(const Key& key, ReplicaId replica);
  void GiveUp(const Key& key);
  std::string NodesOf(const Key& key) const;  // For the log.

  Leadership& leadership_;
  Sessions& sessions_;
  absl::flat_hash_map<Key, Awaited> awaited_;
  Timers<Key> repeats_;
};

}  // namespace kvtarn::meta
