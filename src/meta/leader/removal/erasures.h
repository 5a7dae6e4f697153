// Has the nodes erase the members that their runs have dropped (journal/erasure.md).
//
// Readers rely on it that a replica never changes. So each node makes a copy with zeros in those members'
// place, which then replaces the replica in the index. The replica is freed like any other, once its leases
// have ended.
#pragma once

#include "meta/leader/copies/copy_tickets.h"

namespace kvtarn::meta {

class Erasures {
 public:
  Erasures(Leadership& leadership, Sessions& sessions, Removals& removals, CopyTickets& copies)
      : leadership_(leadership), sessions_(sessions), removals_(removals), copies_(copies) {}

  Instant Poll();

 private:
  // Orders what is left to do. Returns whether that was nothing.
  bool Review(const Key& key);

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  CopyTickets& copies_;
  Key next_;
  Instant due_{};
};

}  // namespace kvtarn::meta
