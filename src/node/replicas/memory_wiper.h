// Zeroes the memory that replicas and relays' copies have left, if it is still free some seconds later
// (journal/erasure.md). A busy node has used most of it again by then.
//
// It writes only where a new replica could, and within one turn, so it takes nothing from the allocator.
#pragma once

#include "base/timing.h"
#include "near/stretches.h"
#include "node/replicas/replica_table.h"

namespace kvtarn::node {

class MemoryWiper {
 public:
  MemoryWiper(ReplicaTable& table, std::span<std::byte> memory, const Timing& timing);
  MemoryWiper(const MemoryWiper&) = delete;
  ~MemoryWiper();

  // Not while kept replicas are being taken up, since their memory looks free. Returns when to call again.
  Instant Poll(Instant now);

 private:
  void WipePadding(const Replica& replica);

  ReplicaTable& table_;
  const std::span<std::byte> memory_;
  const Duration period_;
  // What has been freed moves on by one of these in each period. Any part may be in use again.
  near::Stretches fresh_;
  near::Stretches waiting_;
  near::Stretches due_;
  Instant next_period_{};
  Instant next_step_{};
};

}  // namespace kvtarn::node
