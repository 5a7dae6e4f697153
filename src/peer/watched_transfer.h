// A transfer as its owner sees it, by asking the mover now and then.
#pragma once

#include <utility>

#include "peer/lateness.h"
#include "peer/mover.h"

namespace kvtarn {

struct WatchedTransfer {
  // Returns whether its node has been heard from since the last call.
  bool Observe(Instant now, Mover& mover, const Timing& timing) {
    // Silence counts only while this process is listening. If it was paused or starved, the news is still
    // unread.
    const Duration gap = now - std::max(std::exchange(observed_at, now), history.asked_at);
    if (gap > timing.node_heartbeat) history.heard_at += gap - timing.node_heartbeat;
    if (mover.Queued(id)) history.asked_at = history.heard_at = now;
    const uint64_t moved = mover.BytesMoved(id);
    const Reminders reminders = mover.RemindersOf(id);
    const bool advanced = moved > history.moved_bytes;
    const bool reminded = std::exchange(reminders_seen, reminders.count) != reminders.count;
    if (reminded) {
      history.flowing_since = kNever;
      history.node_bytes_per_s = reminders.link_bytes_per_s;
    }
    if (advanced && history.flowing_since == kNever) {
      history.flowing_since = now;
      history.earlier_bytes = history.moved_bytes;
    }
    history.moved_bytes = moved;
    history.waiting = reminders.waiting;
    if (advanced || reminded) history.heard_at = now;
    return advanced || reminded;
  }

  void Cancel(Mover& mover) {
    if (!std::exchange(cancelled, true)) mover.Cancel(id);
  }

  TransferId id{};
  TransferHistory history;
  Instant observed_at = {};
  uint32_t reminders_seen = 0;
  bool cancelled = false;
};

}  // namespace kvtarn
