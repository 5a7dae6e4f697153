// Where one restore's time goes. Each moment is charged to one cause, so the parts add up to the whole.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/known_nodes.h"
#include "kvtarn/client.h"

namespace kvtarn::client {

class Stopwatch {
 public:
  using Cause = std::chrono::nanoseconds RestoreReport::*;
  // Many transfers run at once. The time goes to the next of them to end.
  static constexpr Cause kTransfers = nullptr;

  explicit Stopwatch(Instant now) : charged_until_(now) {}

  // From now on, the restore waits for this.
  void WaitsFor(Instant now, Cause cause);
  // Until `pulled_at`, which may be kNever, the transfer was in line for this server's link.
  void TransferEnded(Instant now, const KnownNode& node, bool from_ssd, Instant pulled_at);
  void CountRead(uint64_t bytes, bool from_ssd) {
    (from_ssd ? report_.ssd_bytes : report_.memory_bytes) += bytes;
  }
  void CountNear(uint64_t bytes) { report_.near_bytes += bytes; }
  RestoreReport Stop(Instant now);

 private:
  RestoreReport report_;
  Instant charged_until_;
  Cause cause_ = &RestoreReport::lookup;
  Duration unclaimed_ = {};  // Of kTransfers, since one last ended.
  absl::flat_hash_map<const KnownNode*, Duration> by_node_;
  const KnownNode* slowest_ = nullptr;
};

}  // namespace kvtarn::client
