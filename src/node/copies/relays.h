// Fan-out copies: read while they are still arriving, and dropped once nobody reads them.
//
// Such a copy is never published and never leased, so the node needs no leader's word to drop it. Only pins
// protect its readers, who fall back on the object's replicas if it has gone.
#pragma once

#include <absl/container/btree_map.h>

#include "base/timing.h"
#include "node/replicas/reading.h"
#include "wire/node.pb.h"

namespace kvtarn::node {

class Relays {
 public:
  Relays(ReplicaTable& table, const Timing& timing) : table_(table), timing_(timing) {}

  bool HasRoomFor(const wire::CopyOrder& order) const;
  // An order has been acted on: its replica is in the table now, or never will be.
  void Ordered(Instant now, const wire::CopyOrder& order);
  // More of the copy is readable, or it has been dropped.
  void Changed(ReplicaId id);

  // The read may overtake the order. It fails once the copy has not advanced for a claim term.
  std::unique_ptr<Reading> Open(Instant now, const wire::Read& request, Wake wake);

  void Tick(Instant now);

 private:
  class Relay;

  struct Copy {
    Instant used;
    uint64_t tenant = 0;
  };

  void Count(const Copy& copy, const Replica& replica);

  ReplicaTable& table_;
  Timing timing_;
  // One that has gone is remembered a while, so that nobody waits for it.
  absl::btree_map<ReplicaId, Copy> copies_;
  uint64_t bytes_ = 0;
  absl::btree_map<uint64_t, uint64_t> bytes_by_tenant_;
  absl::btree_map<std::pair<ReplicaId, uint64_t>, Wake> readers_;
  uint64_t opened_ = 0;
};

}  // namespace kvtarn::node
