// Drops, a little at a time, what a lost node, a Clear or a greatest age has left in the index. No answer
// depends on its speed, since Removals::Find drops the same when it comes across it.
//
// The same walk enters objects in the eviction order of their quota, when the quota or the leader is new.
#pragma once

#include "meta/leader/removal/removals.h"

namespace kvtarn::meta {

class Sweeper {
 public:
  Sweeper(Leadership& leadership, Sessions& sessions, Removals& removals)
      : leadership_(leadership), sessions_(sessions), removals_(removals) {}

  bool HasWork();
  void Step();
  // Whether a lost node is among the reasons for that work. Repair finds an object once it has been swept.
  bool has_losses() const { return has_losses_; }

  // Counts the times that a Clear or a greatest age has called for a pass, and those that have had a whole
  // one.
  uint64_t calls() const { return calls_; }
  uint64_t calls_served() const { return calls_served_; }

  // Records of cleared namespaces that are still in the index.
  uint64_t ClearedRecords() const;

 private:
  // Whether it is time to look for objects that are too old. Asking counts as having looked.
  bool TakeTurnForAges();

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  uint64_t losses_seen_ = 0;
  std::optional<uint64_t> generations_seen_;
  std::optional<uint64_t> unfiled_seen_;
  Instant ages_due_{};
  uint64_t expiries_seen_ = 0;  // Their sum. An age that has been removed needs only one more walk.
  uint64_t calls_ = 0;
  uint64_t calls_of_pass_ = 0;
  uint64_t calls_served_ = 0;
  RecordTable::Position cursor_ = 0;
  bool has_losses_ = false;
  bool pass_wanted_ = false;  // A whole one, after any that is under way.
};

}  // namespace kvtarn::meta
