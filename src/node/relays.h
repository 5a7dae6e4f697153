// Fan-out copies: read while they are still arriving, and dropped once nobody reads them.
//
// Such a copy is never published and never leased, so the node needs no leader's word to drop it. Only pins
// protect its readers, who fall back on the object's replicas if it has gone.
#pragma once

#include <absl/container/btree_map.h>

#include "base/timing.h"
#include "node/reading.h"

namespace kvtarn::node {

class Relays {
 public:
  Relays(ReplicaTable& table, const Timing& timing) : table_(table), timing_(timing) {}

  // They displace cached objects, so together they get half the memory at most.
  bool HasRoomFor(uint64_t size_bytes) const {
    return bytes_ + size_bytes <= table_.memory().capacity_bytes() / 2;
  }
  // An order has been acted on: its replica is in the table now, or never will be.
  void Ordered(Instant now, ReplicaId id);
  // More of the copy is readable, or it has been dropped.
  void Changed(ReplicaId id);

  // The read may overtake the order. It fails once the copy has not advanced for a claim term.
  std::unique_ptr<Reading> Open(Instant now, const wire::Read& request, Wake wake);

  void Tick(Instant now);

 private:
  class Relay;

  ReplicaTable& table_;
  Timing timing_;
  // When each was last in use. One that has gone is remembered a while, so that nobody waits for it.
  absl::btree_map<ReplicaId, Instant> copies_;
  uint64_t bytes_ = 0;
  absl::btree_map<std::pair<ReplicaId, uint64_t>, Wake> readers_;
  uint64_t opened_ = 0;
};

}  // namespace kvtarn::node
