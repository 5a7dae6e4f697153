// Copying objects to other nodes: those that have lost a replica, and those on a node that is draining or
// slow.
//
// The rate is bounded by how many copies one server keeps going, in all and on any one node.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "meta/leader/copy_tickets.h"

namespace kvtarn::meta {

class Repairs {
 public:
  Repairs(Tenure& tenure, Attachments& attachments, Removals& removals, CopyTickets& copies)
      : tenure_(tenure), attachments_(attachments), removals_(removals), copies_(copies) {}

  // Queues a copy that lets `leaving` go. If the queue is full, its node will propose it again.
  void MakeWayFor(const Key& key, ReplicaId leaving);
  // The same copy, of a replica on a slow node. It is not queued, where it would delay those that matter.
  void TryToBypass(const Key& key, ReplicaId slow);

  // Whether the object has all the holders it wants without the attachment, none of them draining or absent.
  bool CanSpare(const Record& record, Slot slot) const;

  // An inventory has brought replicas, so the next ones may bring those that their objects lack.
  void HoldOff() { next_search_ = tenure_.now() + tenure_.timing().claim_term; }

  // When Step next has something to do.
  Instant due() const;
  // Searches a little further for objects that are short of replicas, and starts what copies it may.
  void Step();

 private:
  struct Job {
    Key key;
    ReplicaId leaving{};
  };

  bool Searching() const;
  void Search();
  void Enqueue(const Job& job);
  // Returns false if the job must wait its turn.
  bool Start(const Job& job);
  bool NeedsCopy(const Record& record, ReplicaId leaving) const;

  Tenure& tenure_;
  Attachments& attachments_;
  Removals& removals_;
  CopyTickets& copies_;
  std::deque<Job> queue_;
  absl::flat_hash_set<Key> queued_;
  RecordTable::Position cursor_ = 0;
  Instant next_search_{};
};

}  // namespace kvtarn::meta
