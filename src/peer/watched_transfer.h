// A transfer as its owner sees it, by asking the mover now and then.
#pragma once

#include <utility>

#include "peer/failed_fetch.h"
#include "peer/lateness.h"

namespace kvtarn {

struct WatchedTransfer {
  void Observe(Instant now, const Mover& mover, const Timing& timing) {
    const TransferProgress before = std::exchange(history.progress, mover.ProgressOf(id));
    TransferProgress& progress = history.progress;
    // On a slow path one frame can take long, and nothing else is heard while its bytes move.
    if (progress.heard_at <= before.heard_at)
      progress.heard_at = progress.moved_bytes > before.moved_bytes ? now : before.heard_at;
    const Instant last_observed_at = std::exchange(observed_at, now);

    // Silence counts only while this process is listening. If it was paused or starved, the news is still
    // unread.
    const Instant news_at = std::max(progress.awaited_since, progress.heard_at);
    const bool no_news = news_at != kNever && news_at == std::max(before.awaited_since, before.heard_at);
    if (!no_news) history.quiet_since = news_at;
    const Duration deaf = history.QuietFor(now) == 0s
                              ? 0s
                              : now - std::max(last_observed_at, history.quiet_since) - timing.node_heartbeat;
    if (deaf > 0s) history.quiet_since += deaf;

    if (progress.waiting || progress.awaited_since != before.awaited_since) history.flowing_since = kNever;
    if (!progress.waiting && progress.moved_bytes > before.moved_bytes && history.flowing_since == kNever) {
      history.flowing_since = now;
      history.earlier_bytes = before.moved_bytes;
    }
  }

  // As last observed: for how long the node had been silent, beyond the time between two reminders.
  Duration Lull(const Timing& timing) const {
    return history.QuietFor(observed_at) - (history.progress.waiting ? timing.node_heartbeat : 0s);
  }

  // `as` is what that says of its node. The first reason holds.
  void Cancel(Mover& mover, Ending as = Ending::kNoNews) {
    if (std::exchange(cancelled, true)) return;
    cancelled_as = as;
    mover.Cancel(id);
  }

  Ending EndingOf(const PartResult& result) const {
    return kvtarn::EndingOf(result, cancelled ? std::optional(cancelled_as) : std::nullopt);
  }

  TransferId id{};
  TransferHistory history = {};
  Instant observed_at = {};
  bool cancelled = false;
  Ending cancelled_as = Ending::kNoNews;
};

}  // namespace kvtarn
