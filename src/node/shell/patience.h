// How long a read may wait for its turn on the node's link, before it is turned away.
#pragma once

#include "peer/link_queue.h"
#include "wire/payload.pb.h"

namespace kvtarn::node {

// Nobody waits longer than this for a turn on the link.
inline constexpr Duration kLongestWait = 1min;

// In a burst, a read waits for as long as its restore could still end, with a quarter to spare. But if the
// line has stood for a whole timeout, there is more work than the link can do. Every restore then begins at
// its last moment, and shares the link with others that have done the same. So one that has yet to begin must
// have time to end on a single turn. A quarter of its timeout is allowed it all the same, or the line would
// run dry.
inline Duration PatienceOf(Instant now, const wire::Read& request, const LinkQueue& queue) {
  if (!request.optional()) return kLongestWait;
  const auto bounded = [](uint64_t micros) { return FromMicros(std::min(micros, ToMicros(kLongestWait))); };
  const Duration patience = bounded(request.patience_us());
  const Duration time_left = bounded(request.time_left_us());
  const Duration waited = bounded(request.waited_us());
  const Duration needed = queue.TimeToCarryNow(std::min<uint64_t>(request.lacking_bytes(), 1ULL << 40));
  if (queue.StandingFor(now) <= waited + time_left)
    return std::max(patience, time_left - needed - needed / 4);

  // One that has begun is patient to the end. Release 0.2.0 does not say when that is.
  if (patience >= time_left) return patience;
  const Duration on_one_turn = std::min(needed, kLongestWait) * LinkQueue::kRestoreTurns;
  return std::min(patience, std::max(time_left - on_one_turn, (waited + time_left) / 4 - waited));
}

}  // namespace kvtarn::node
