// Moving the replicas that a node asks to be rid of, because it is draining or a drive of its is failing.
//
// The node chooses the order and the pace (node/eviction/drainer.h), and asks once. The object must outlive
// the replica, so the leader has a successor made, drops the replica when that is confirmed, and then tells
// the node. Requests are in no log. A node repeats its own to a new leader.
#pragma once

#include "meta/leader/copies/repairs.h"

namespace kvtarn::meta {

class Drains {
 public:
  Drains(Leadership& leadership, Sessions& sessions, Removals& removals, const Confirmations& confirmations,
         Rechecks& rechecks, Repairs& repairs)
      : leadership_(leadership),
        sessions_(sessions),
        removals_(removals),
        confirmations_(confirmations),
        rechecks_(rechecks),
        repairs_(repairs) {}

  // A node sees no use of a parity, nor a restore that was served from near its reader.
  void TellUse(Slot asker, const Record& record, const wire::Eviction& question);

  // For a replica that the record lists.
  void Ask(Record& record, ReplicaId leaving);
  // A copy of the object may have been confirmed.
  void Resume(const Key& key);
  Instant Poll();

 private:
  struct Request {
    ReplicaId replica;
    NodeId node;
    Instant lapses_at;
    bool tried = false;  // A copy has been queued for it.
  };
  struct Requests {
    absl::InlinedVector<Request, 1> each;
    Instant review_at;
  };

  // Returns false if it is still under way. Otherwise its node has been told how it ended.
  bool Advance(Record& record, Request& request);
  void LetGo(Record& record, const Replica& leaving);
  void LetGoOnceSuccessorsAnswer(const Record& record, const Replica& leaving);
  bool WouldBreakAYes(const Record& record, const Replica& leaving) const;
  // Nothing, unless every node that stays has a piece of the object.
  std::optional<wire::Verdict::Move> LacksNode(const Record& record) const;
  void Tell(Slot slot, const Key& key, ReplicaId replica, wire::Verdict::Move move, Instant ask_again_at);
  void ScheduleReview(const Key& key, Requests& requests);

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  const Confirmations& confirmations_;
  Rechecks& rechecks_;
  Repairs& repairs_;
  absl::flat_hash_map<Key, Requests> requests_;
  Timers<Key> reviews_;  // They notice the copies that have failed, or have found no node.
};

}  // namespace kvtarn::meta
