// Which jobs a channel turns away: those that are optional, have not begun, and would not end within four
// fifths of the time that they have left. That is judged as a job arrives, and again if it is kept waiting.
// While the network is congested, a fetcher goes by its waits and not by its link's rate.
#include "base/probe.h"
#include "peer/order/channel.h"

namespace kvtarn::order {
namespace {

// Other processes' entries may be lies, so they count for no more than a job gives way to them.
constexpr Duration kMostTimeForNeighbours = 2s;
// A token or a peer that has been in line for this long has had its part in the link's measure.
constexpr Duration kTimeToMeasure = 250ms;
// A writer whose late ranges have not moved for this long takes nothing of the link. TCP would have repeated
// them.
constexpr Duration kSilenceOfAWriter = 250ms;
// So many peers of one token are unlikely all to be slow.
constexpr size_t kPeersThatProveARate = 4;
// In a congested network, a process is overloaded if it has lately wanted this much of its pace.
constexpr double kDemandOfOverload = 0.8;
// The shares of a restore's time that the line may then take, at that pace. A short line keeps the network as
// full as a long one, and leaves slack for a pace that falls. After a mere burst, the pace is about to rise.
constexpr double kTimeInLine = 0.5;
constexpr double kTimeAlone = 1;
constexpr double kTimeInABurst = 1.5;
// Small restores that are each a little late have a very low pace, which says nothing of what a long line
// would get. So a line is judged by this share of the link's best, at least.
constexpr double kLeastShareOfTheLink = 1.0 / 32;
constexpr uint64_t kTinyRestoresInARange = 8;

bool HasYetToBegin(const Line::Work& work) {
  return work.job.optional && work.job.deadline != kNever && !work.begun;
}

bool MayBeTurnedAway(const Line::Work& work) { return HasYetToBegin(work) && !work.granted; }

// A job that is too long to end in time may still begin early, since its leading chunks are of use.
//
// The margin shrinks while a job waits in its caller's line. Under overload, jobs leave that at their last
// moment. If that were their last moment at the nodes too, one node would begin what another turns away.
Instant LatestStart(Instant now, const Line::Work& work, double rate) {
  const Duration timeout = work.job.deadline - work.job.began_at;
  const Duration alone = rate == 0 ? Duration::zero() : TimeToCarry(work.backlog, rate);
  return work.job.deadline - (work.job.deadline - now) / 5 - std::min(alone, timeout / 2);
}

// How much earlier than that a node must expect to begin a restore, to let it in. The node knows only of the
// reads that have been pulled, and older restores will yet pass this one. If it is turned away only later,
// another node may have begun it. So it keeps the margin of its whole timeout, up to half of what is left.
Duration NodesReserve(Instant now, const Job& job) {
  const Duration left = job.deadline - now;
  return std::min((job.deadline - job.began_at) / 5, left / 2) - left / 5;
}

}  // namespace

// The recent rate may be only the pace of some slow peer. Nothing would correct that, if it turned away all
// who could show a better one.
double Channel::RateFor(Instant now, const Line& line, const Line::Strand& strand) const {
  const double rate = ProvenRate(now);
  const Line::Token& token = *strand.work->token;
  const bool new_token = now - token.since < kTimeToMeasure && line.backlog() > token.backlog;
  const bool new_peer =
      now - strand.peer->since < kTimeToMeasure && line.peers() > 1 && line.peers() <= kPeersThatProveARate;
  return rate > 0 && (new_token || new_peer) ? WithinCap(gauge_.peak_rate()) : rate;
}

// All of the line counts, since a restore that passed the others would only make those late. If all are
// refused, nothing waits, and the pace is soon forgotten. A tiny one makes none late, so only those count
// that it will not pass.
bool Channel::WouldWaitTooLong(Instant now, const Line::Work& work, double pace) const {
  if (!KVTARN_MUTANT("small_restores_set_the_pace"))
    pace = std::max(pace, kLeastShareOfTheLink * WithinCap(gauge_.best_ever()));
  const Line& line = lines_[kRestores];
  const bool tiny = work.backlog <= settings_.least_range_bytes / kTinyRestoresInARange;
  const uint64_t bytes = tiny ? line.BytesAhead(work) + work.backlog : line.backlog();
  const double others_demand = waits_.Demand(now, work.weighed_bytes);
  const bool overloaded = others_demand > pace * kDemandOfOverload;
  const double share = !overloaded ? kTimeInABurst : bytes > work.backlog ? kTimeInLine : kTimeAlone;
  return TimeToCarry(bytes, pace) > (work.job.deadline - now) * share &&
         !KVTARN_MUTANT("admission_ignores_waits");
}

void Channel::Suspect(const Flow& flow, Instant granted_at) {
  if (inbound() && flow.demand.job.kind == wire::Job::PUT && !KVTARN_MUTANT("silent_writer_is_ahead"))
    suspects_.emplace(std::max(granted_at, flow.strand->peer->moved_at), flow.id);
}

void Channel::FindSilentWriters(Instant now) {
  while (!suspects_.empty() && suspects_.begin()->first <= now - kSilenceOfAWriter) {
    const auto [since, id] = suspects_.extract(suspects_.begin()).value();
    const Flow* flow = Find(id);
    if (flow == nullptr || flow->progress.lapsed <= flow->progress.through) continue;
    flow->strand->peer->moved_at > since ? Suspect(*flow, since) : LineOf(*flow).NoteSilent(*flow);
  }
}

void Channel::JudgeNewcomers(Instant now, LinkSchedule::Decisions& decisions) {
  const Line::Work* judged = nullptr;
  const double pace = newcomers_.empty() ? 0 : CongestedPace(now);
  for (const FlowId id : newcomers_) {
    const Flow* flow = Find(id);
    if (flow == nullptr) continue;
    Line::Work& work = *flow->strand->work;
    const bool background = PriorityOf(flow->demand) == kBackground;
    if (CountsInWaits(*flow) && work.backlog > work.weighed_bytes)
      waits_.Wanted(now, work.backlog - std::exchange(work.weighed_bytes, work.backlog));
    // A grant does not end this, for the lookups come in one by one, and with them the restore's length.
    if (pace > 0 && !background) {
      if (HasYetToBegin(work) && WouldWaitTooLong(now, work, pace)) TurnAway(work, decisions);
      continue;
    }
    if (&work == judged || !MayBeTurnedAway(work)) continue;
    const double rate = RateFor(now, LineOf(*flow), *flow->strand);
    uint64_t ahead = LineOf(*flow).BytesAhead(work);
    if (background) ahead += lines_[kRestores].backlog();
    if (background || neighbours_.use().first_due[kRestores] < work.rank.first) {
      ahead += std::min(neighbours_.use().backlog_bytes,
                        static_cast<uint64_t>(rate * ToSeconds(kMostTimeForNeighbours)));
    }
    const Instant latest = LatestStart(now, work, rate);
    const Duration reserve = inbound() || background ? Duration::zero() : NodesReserve(now, work.job);
    if (rate > 0 && ahead > 0 && now + TimeToCarry(ahead, rate) + reserve > latest) {
      TurnAway(work, decisions);
    } else {
      admitted_.Move(work, Line::Rank(latest, static_cast<uint64_t>(id)));
      judged = &work;
    }
  }
  newcomers_.clear();
}

Instant Channel::TurnAwayLate(Instant now, LinkSchedule::Decisions& decisions) {
  while (Line::Work* work = admitted_.first()) {
    const Instant latest = admitted_.first_key().first;
    if (MayBeTurnedAway(*work) && now < latest) return latest;
    admitted_.Move(*work, std::nullopt);
    if (MayBeTurnedAway(*work) && work->waiting_flows > 0) {
      TurnAway(*work, decisions);
      return now;  // What was behind it may have room.
    }
  }
  return kNever;
}

void Channel::TurnAway(const Line::Work& work, LinkSchedule::Decisions& decisions) {
  const size_t first = decisions.turned_away.size();
  for (const auto& [peer, strand] : work.strands) {
    for (const auto& [number, id] : strand.flows) decisions.turned_away.push_back(id);
  }
  for (size_t i = first; i < decisions.turned_away.size(); ++i) Remove(decisions.turned_away[i]);
}

}  // namespace kvtarn::order
