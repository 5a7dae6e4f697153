#include "peer/lateness.h"

namespace kvtarn {
namespace {

// A sound node that shares its cores is often a few horizons late.
constexpr int kLeewayHorizons = 6;
// No node can answer in less than one, and a new connection takes more.
constexpr int kLeewayRoundTrips = 3;

// With two, three times as many live sources were left (journal/failed-fetches.md).
constexpr int kLullsOfSilence = 3;

Duration LongestLeeway(const Timing& timing) { return timing.claim_term / 2; }

Lateness JudgePace(Instant now, const TransferHistory& history, const Expectation& expected, Duration leeway,
                   const Timing& timing) {
  const uint64_t moved = history.progress.moved_bytes;
  if (history.flowing_since >= now || moved <= history.earlier_bytes) return Lateness::kOnTime;
  const Duration flowing = now - history.flowing_since;
  const double pace = static_cast<double>(moved - history.earlier_bytes) / ToSeconds(flowing);
  const auto rest = static_cast<double>(history.bytes - moved);
  if (flowing > timing.claim_term / 2 && rest / pace > ToSeconds(expected.deadline - now) / 2)
    return Lateness::kHopeless;

  // A sound node would bring these within a horizon. To move the transfer costs its last block and a place in
  // another line, so the gain must be twice the leeway.
  const double half_window =
      static_cast<double>(expected.link.bytes_per_s) * ToSeconds(expected.link.horizon) / 2;
  const double owed =
      std::min(rest, std::max(half_window, static_cast<double>(history.progress.awaited_bytes)));
  return flowing > leeway && owed / pace > ToSeconds(2 * leeway) ? Lateness::kTrickling : Lateness::kOnTime;
}

}  // namespace

Duration Leeway(const InboundLink& link, const Timing& timing) {
  // Until its link has been measured, an asker cannot tell a pause from a link that is slow. Tiny objects can
  // make any link look slow, so the leeway is bounded, or a silent node would never be left.
  const Duration least = link.bytes_per_s > 0 ? 0s : timing.claim_term / 4;
  return std::clamp(std::max(kLeewayHorizons * link.horizon, kLeewayRoundTrips * link.round_trip), least,
                    LongestLeeway(timing));
}

Lateness Judge(Instant now, const TransferHistory& history, const Expectation& expected,
               const Timing& timing) {
  const TransferProgress& progress = history.progress;
  if (progress.awaited_since == kNever) return Lateness::kOnTime;
  const Duration quiet = history.QuietFor(now);
  if (quiet > timing.node_absent * expected.patience) return Lateness::kDead;

  const Duration leeway = expected.crowd ? LongestLeeway(timing) : Leeway(expected.link, timing);
  const Duration awaited = now - progress.awaited_since;
  const Duration next_reminder = progress.waiting ? timing.ReminderAfter(awaited - quiet) : 0s;
  const bool beyond_lulls = quiet > 2 * next_reminder + kLullsOfSilence * expected.lull;
  if (beyond_lulls && quiet > 2 * next_reminder + leeway * std::max(expected.patience, 1.0))
    return Lateness::kSilent;

  const bool slow_link =
      awaited > leeway && IsSlowBeside(progress.node_bytes_per_s, expected.link.bytes_per_s);
  return std::max(JudgePace(now, history, expected, leeway, timing),
                  slow_link ? Lateness::kSlowLink : Lateness::kOnTime);
}

}  // namespace kvtarn
