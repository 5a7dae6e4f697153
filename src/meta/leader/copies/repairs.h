// Making replicas on other nodes: for objects that have lost one, that would not outlive a rack, or that have
// one on a node that is draining or slow.
//
// The most used objects go first. The rate is bounded by how many copies one server keeps going, in all and
// on any one node.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include "meta/leader/copies/copy_tickets.h"

namespace kvtarn::meta {

class Repairs {
 public:
  Repairs(Leadership& leadership, Sessions& sessions, Removals& removals, CopyTickets& copies,
          const Confirmations& confirmations)
      : leadership_(leadership),
        sessions_(sessions),
        removals_(removals),
        copies_(copies),
        confirmations_(confirmations) {}

  // Queues a copy that lets `leaving` go. If the queue is full, its node will propose it again.
  void MakeWayFor(const Record& record, ReplicaId leaving);
  // The same copy, of a replica on a slow node. It is not queued, where it would delay those that matter.
  void TryToBypass(const Key& key, ReplicaId slow);

  // Whether the object does as well without the replica's node, not counting nodes that are draining or
  // absent.
  bool CanSpare(const Record& record, const Replica& replica) const;

  // An inventory has brought replicas, so the next ones may bring those that their objects lack.
  void HoldOff() { next_search_ = leadership_.now() + leadership_.timing().claim_term; }

  // How many objects the last search found to have all their replicas, and too many of them in one rack.
  uint64_t rack_exposed() const { return rack_exposed_; }

  // When Step next has something to do.
  Instant due() const;
  // Searches a little further for objects that are short of replicas, and starts what copies it may.
  void Step();

 private:
  struct Job {
    // The lowest goes first.
    bool short_of_nothing = false;
    int unpopularity = 0;
    Duration staleness{};

    Key key;
    ReplicaId leaving{};

    auto operator<=>(const Job&) const = default;
  };

  Instant SearchDue() const;
  void Search();
  void Enqueue(const Record& record, ReplicaId leaving);
  // Returns false if the job must wait its turn.
  bool Start(const Key& key, ReplicaId leaving);
  // A holder whose piece another node has too.
  std::optional<Slot> FindDuplicate(const Record& record) const;
  bool IsShort(const Record& record) const;
  // A replica whose rack holds too much of the object, if there is one.
  const Replica* Crowded(const Record& record) const;
  // What to make a new replica from: in place of `moving`, or else of one that has been lost. Empty if too
  // little can be reached.
  Replicas SourcesFor(const Record& record, const Replica* moving) const;

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  CopyTickets& copies_;
  const Confirmations& confirmations_;

  absl::btree_set<Job> queue_;
  absl::flat_hash_set<Key> queued_;
  // The first jobs all found their nodes busy. They wait until then, or until one of this shard's repairs
  // ends.
  Instant blocked_until_{};
  uint64_t blocked_at_repair_ = 0;

  RecordTable::Position cursor_ = 0;
  Instant search_began_{};
  Instant next_search_{};
  // No count in the index tells of racks, so a new leader looks once, and again while there may be anything
  // to find.
  bool racks_in_doubt_ = true;
  uint64_t exposed_so_far_ = 0;
  uint64_t rack_exposed_ = 0;
};

}  // namespace kvtarn::meta
