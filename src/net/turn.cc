#include "net/turn.h"

#include "base/timing.h"

namespace kvtarn::net {
namespace {

// How long one turn spends on frames of one urgency, beyond the first. A lookup waits out a turn on its
// leader, one on the backups and one on the leader again, so the other callers' queues get little of each
// turn for as long as they keep up.
constexpr Duration kUrgentSlice = 800us;
constexpr Duration kBriefSlice = 50us;
constexpr Duration kCatchUpSlice = 300us;
// Once a frame has waited for the first, its queue is behind; for the second, the actor is overwhelmed.
constexpr Duration kBehind = 5ms;
constexpr Duration kFarBehind = 25ms;

// A large node's evictions come with its heartbeats.
Duration WaitOfWorkUnderWay(const Inbox& inbox, Instant now) {
  return std::max(inbox.LongestWait(now, kWorkUnderWay), inbox.WaitOfNodes(now));
}

Duration SliceOf(const Inbox& inbox, Instant now, Urgency urgency, bool serving) {
  // A caller that polled with answers still unread would send their requests again.
  if (!serving) return Timing().resend / 10;
  // A server that falls behind the others' logs is dropped as a backup, and then has to be sent everything.
  if (urgency == kReplication && inbox.LongestWait(now, urgency) > kBehind) return kFarBehind;
  if (urgency == kNewLookups && inbox.LongestWait(now, kLookupsUnderWay) > kBehind) return kBriefSlice;
  if (urgency == kReplication || urgency == kLookupsUnderWay || urgency == kNewLookups) return kUrgentSlice;
  if (urgency <= kNodesWork && inbox.LongestWait(now, urgency) > kFarBehind) return kUrgentSlice;
  // Each Put that is begun brings several more frames, so few are while those are behind. None is begun
  // while the proposals to evict that come with heartbeats are about to be dropped.
  if (urgency == kNewPuts && inbox.LongestWait(now, kHeartbeats) > 2 * kFarBehind) return 0ns;
  if (urgency == kNewPuts && WaitOfWorkUnderWay(inbox, now) > kFarBehind) return 1ns;
  return inbox.LongestWait(now, urgency) > kBehind ? kCatchUpSlice : kBriefSlice;
}

}  // namespace

bool ServeTurn(Inbox& inbox, Actor& actor, TurnTerms terms, Instant& now,
               absl::FunctionRef<Instant(Instant, const Inbox::Arrival&)> receive) {
  const size_t dropped = inbox.Collect(now, terms.heartbeats_wait);
  if (dropped > 0 || WaitOfWorkUnderWay(inbox, now) > kFarBehind) actor.Overwhelmed(dropped);
  bool left = false;
  for (const Urgency urgency : {kReplication, kLookupsUnderWay, kNewLookups, kWorkUnderWay, kNodesWork,
                                kHeartbeats, kNewPuts, kMonitoring}) {
    const Instant end = now + actor.Backlog() + SliceOf(inbox, now, urgency, terms.serving);
    while (inbox.Has(urgency) && now + actor.Backlog() < end) now = receive(now, inbox.Take(urgency));
    left |= inbox.Has(urgency);
  }
  return left;
}

}  // namespace kvtarn::net
