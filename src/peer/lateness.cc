#include "peer/lateness.h"

namespace kvtarn {

Lateness Judge(Instant now, const TransferHistory& history, const Expectation& expected,
               const Timing& timing) {
  const Duration quiet = now - history.heard_at;
  if (quiet > timing.node_absent * expected.patience) return Lateness::kDead;

  // Until its link has been measured, an asker cannot tell a pause from a link that is slow.
  const Duration lapse =
      expected.bytes_per_s > 0 ? expected.lapse : std::max(expected.lapse, timing.claim_term / 2);
  if (history.waiting) {
    const Duration reminder = timing.ReminderAfter(history.heard_at - history.asked_at);
    if (quiet - 2 * reminder > lapse / 2) return Lateness::kSilent;
    const bool slow_link =
        history.node_bytes_per_s > 0 && history.node_bytes_per_s < expected.bytes_per_s / kSlowLinkDivisor;
    return slow_link && now - history.asked_at > lapse / 2 ? Lateness::kSlowLink : Lateness::kWaiting;
  }
  if (quiet > lapse / 2) return Lateness::kSilent;
  if (history.flowing_since >= now || history.moved_bytes <= history.earlier_bytes) return Lateness::kOnTime;

  const Duration flowing = now - history.flowing_since;
  const double seconds_left = ToSeconds(flowing) * static_cast<double>(history.bytes - history.moved_bytes) /
                              static_cast<double>(history.moved_bytes - history.earlier_bytes);
  if (flowing > timing.claim_term / 2 && seconds_left > ToSeconds(expected.deadline - now) / 2)
    return Lateness::kHopeless;
  // To move it costs its last block and a place in another line, so the gain must be as long again.
  return flowing > lapse / 2 && seconds_left > ToSeconds(lapse) ? Lateness::kTrickling : Lateness::kOnTime;
}

}  // namespace kvtarn
