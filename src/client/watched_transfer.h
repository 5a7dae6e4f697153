// A transfer as its owner sees it: how long it has run, and when its bytes last advanced.
#pragma once

#include "client/call.h"

namespace kvtarn::client {

struct WatchedTransfer {
  TransferId id{};
  Address node;
  Instant started_at;
  Instant advanced_at = started_at;
  uint64_t bytes_moved = 0;
  bool cancelled = false;
  Instant next_report = Instant::min();

  void Observe(Instant now, const Mover& mover) {
    if (bytes_moved == 0 && mover.Queued(id)) started_at = advanced_at = now;
    if (const uint64_t moved = mover.BytesMoved(id); moved > bytes_moved) {
      bytes_moved = moved;
      advanced_at = now;
    }
  }

  // Again and again while it is so, since the slower a node is, the fewer transfers it gets to spoil.
  void ReportSlow(Instant now, Context& context) {
    if (now < next_report) return;
    next_report = now + context.settings.timing.node_heartbeat;
    context.questions.ReportSlow(node);
  }

  void Cancel(Mover& mover) {
    if (!std::exchange(cancelled, true)) mover.Cancel(id);
  }
};

}  // namespace kvtarn::client
