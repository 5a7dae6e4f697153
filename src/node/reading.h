// The one read path. Whatever holds the bytes, they come as slices that become ready.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>

#include "node/replica_table.h"
#include "wire/payload.pb.h"

namespace kvtarn::node {

// Says that a Reading may have more. It is called from inside the logic, so it must not call back into it.
using Wake = std::function<void()>;

// One range of one replica. It pins whatever it has handed out, until the next call or its destruction.
class Reading {
 public:
  struct Slice {
    // Anything else ends the read: as its answer if no byte has been sent, and otherwise by hanging up.
    wire::TransferStatus status = wire::OK;
    // None yet: call again once woken, which happens within a bounded time and may happen for nothing.
    ConstPieces bytes;
    Checksum payload_sum;  // Of the whole object. Set with the first bytes.
  };

  virtual ~Reading() = default;

  // Call until the slices add up to the range.
  virtual Slice Next(Instant now) = 0;
};

std::unique_ptr<Reading> RefuseRead(wire::TransferStatus status);
// The range must lie within a sealed replica.
std::unique_ptr<Reading> ReadMemory(Pin pin, uint64_t offset, uint64_t length);

// Reads of copies that are still arriving, or whose order has yet to reach this node.
class Relays {
 public:
  // A read fails once it has had nothing to hand out for `patience`.
  Relays(ReplicaTable& table, Duration patience) : table_(table), patience_(patience) {}

  std::unique_ptr<Reading> Open(Instant now, const wire::Read& request, Wake wake);
  // More of the replica is readable, or it has been dropped.
  void Changed(ReplicaId id);
  // Wakes them all, to look at the time.
  void Tick();

 private:
  class Relay;

  ReplicaTable& table_;
  Duration patience_;
  absl::btree_map<std::pair<ReplicaId, uint64_t>, Wake> readers_;
  uint64_t opened_ = 0;
};

}  // namespace kvtarn::node
