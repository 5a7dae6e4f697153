// Making replicas on other nodes: for objects that have lost one, that would not outlive a rack, or that have
// one on a node that is draining or slow. The same search finds those that have too many (surplus.h).
//
// The most used objects go first. The rate is bounded by how many copies one server keeps going, in all and
// on any one node.
//
// A repair into a full node evicts a whole object, and so trades a saved object for another's spare piece.
// That is right only in a pool that is full (MayEvictOn). In any other, the piece goes to a node with room,
// even in a shared rack, or else waits. The order says so, and the node declines it if the room has gone.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include "meta/leader/copies/surplus.h"

namespace kvtarn::meta {

class Repairs {
 public:
  Repairs(Leadership& leadership, Sessions& sessions, Removals& removals, CopyTickets& copies,
          Confirmations& confirmations, Rechecks& rechecks, Surplus& surplus)
      : leadership_(leadership),
        sessions_(sessions),
        removals_(removals),
        copies_(copies),
        confirmations_(confirmations),
        rechecks_(rechecks),
        surplus_(surplus) {}

  // Queues a copy that lets `leaving` go. If the queue is full, its node will ask again.
  void MakeWayFor(const Record& record, ReplicaId leaving);
  // Whether a copy of the object is queued or under way.
  bool IsBusyWith(const Key& key) const { return queued_.contains(key) || copies_.IsRepairing(key); }
  // The same copy, of a replica on a slow node. It is not queued, where it would delay those that matter.
  void TryToBypass(const Key& key, ReplicaId slow);

  // Whether a draining node's replica may go: it has a successor, in a rack of its own if there is a node for
  // that.
  bool MayLeave(const Record& record, const Replica& replica);

  // Whether the object has lost a piece, and there is a node on which to make it again.
  bool CanMend(const Record& record) {
    return IsShort(record) && ChooseTarget(record, nullptr, /*must_be_apart=*/false).has_value();
  }

  // An inventory has brought replicas that the index lacked, so the next ones may bring the rest of their
  // objects. However often this is called, it holds searches up for only a quarter of each grace period.
  void HoldOff();

  // When Step next has something to do.
  Instant due() const;
  // Searches a little further for objects that are short of replicas, and starts what copies it may.
  void Step();

 private:
  struct Job {
    // The lowest goes first.
    bool only_surplus = false;
    bool short_of_nothing = false;
    int unpopularity = 0;
    Duration staleness{};

    Key key;
    ReplicaId leaving{};

    auto operator<=>(const Job&) const = default;
  };

  using Queue = absl::btree_set<Job>;

  Instant SearchDue() const;
  void Search();
  bool HasRoomToStart() const;
  // Tries so many jobs, from that one on. Returns the next.
  Queue::iterator StartSome(Queue::iterator job, size_t most);
  void Enqueue(const Record& record, ReplicaId leaving, bool only_surplus = false);
  // Returns false if the job must wait its turn.
  bool Start(const Key& key, ReplicaId leaving);
  // Whether the object outlives any rack, and would not without that replica's node.
  bool WouldExpose(const Record& record, const Replica& leaving) const;
  // A node for a new replica, other than the holders. If possible, or if `must_be_apart`, it is in none of
  // the racks of the holders that stay. The node of `replaced`, if any, does not stay.
  std::optional<NodeId> ChooseTarget(const Record& record, const Replica* replaced, bool must_be_apart,
                                     bool must_have_room = false);
  // Whether a copy of the object may evict there. It is a `precaution` if it only stands in for a node that
  // is restarting.
  bool MayEvictOn(const Node& node, const Object& object, bool precaution) const;
  // A holder whose piece another node has too.
  std::optional<Slot> FindDuplicate(const Record& record) const;
  // Frees that holder for another piece, once the other node has verified its own.
  void MakeWay(const Record& record, const Replica& duplicate);
  bool IsCountedOn(const Replica& replica) const { return sessions_.StandingOf(replica).counted; }
  bool IsLastResort(const Replica& replica) const;
  bool IsShort(const Record& record) const;
  struct Recipe {
    uint32_t piece = 0;
    Replicas sources;  // Empty if too little can be reached.
  };
  // How to make a new replica: in place of `moving`, or else of one that has been lost.
  Recipe RecipeFor(const Record& record, const Replica* moving) const;

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  CopyTickets& copies_;
  Confirmations& confirmations_;
  Rechecks& rechecks_;
  Surplus& surplus_;

  Queue queue_;
  std::optional<Job> resume_at_;  // Where the last step left off.
  absl::flat_hash_set<Key> queued_;
  // The last step's jobs all found their nodes busy. They wait until then, or until one of this shard's
  // repairs ends.
  Instant blocked_until_{};
  uint64_t blocked_at_repair_ = 0;

  RecordTable::Position cursor_ = 0;
  Instant search_began_{};
  uint64_t made_before_search_ = 0;
  Instant next_search_{};
  Instant hold_began_ = kLongAgo;
};

}  // namespace kvtarn::meta
