#include "peer/order/line.h"

#include <cmath>

#include "base/probe.h"

namespace kvtarn::order {
namespace {

// A restore passes one that is e times as long, unless that has waited this much longer.
constexpr Duration kHeadStart = 300ms;
// Restores of this size or more have no head start.
constexpr double kLongBytes = 16e9;
// No sum of jobs this large overflows.
constexpr uint64_t kMostJobBytes = uint64_t{1} << 40;
// A job that has more ahead of it counts as the last.
constexpr size_t kMostJobsCounted = 128;
constexpr size_t kRangesBeforeNextFlow = 3;
constexpr uint64_t kRepairs = UINT64_MAX;

Instant DueTime(const Job& job) {
  if (job.kind != wire::Job::RESTORE) return job.began_at;
  const double shortness = kLongBytes / std::clamp(static_cast<double>(job.lacking_bytes), 1.0, kLongBytes);
  return job.began_at - std::chrono::duration_cast<Duration>(kHeadStart * std::log(shortness));
}

// Repairs share with Puts as one more tenant, so neither starves the other.
uint64_t TenantOf(const LinkSchedule::Demand& demand) {
  return Line::IsRepair(demand) ? kRepairs : demand.party.tenant;
}

// While one of `members` with equal shares moves `own` bytes, all of them together move this many.
uint64_t WithOthers(uint64_t own, size_t members, uint64_t others_backlog) {
  if (KVTARN_MUTANT("admission_ignores_shares")) return own;
  return own + std::min(own * (members - 1), others_backlog);
}

}  // namespace

// A token that covers several tenants has a share in only one of them at a time.
Line::Tenant& Line::TenantFor(const LinkSchedule::Demand& demand) {
  uint64_t id = TenantOf(demand);
  if (demand.party.token != 0) id = tenant_of_narrow_token_.try_emplace(demand.party.token, id).first->second;
  Tenant& tenant = tenants_[id];
  tenant.id = id;
  return tenant;
}

void Line::Add(Instant now, Flow& flow, bool all_here) {
  const LinkSchedule::Demand& demand = flow.demand;
  flow.number = ++last_number_;
  Tenant& tenant = TenantFor(demand);
  if (tenant.tokens.empty()) tenant.number = flow.number;
  Token& token = tenant.tokens[demand.party.token];
  if (token.works.empty()) {
    token.number = flow.number;
    token.since = now;
  }
  token.tenant = &tenant;

  Work& work = token.works[demand.job.id];
  if (work.strands.empty()) {
    work.token = &token;
    work.number = flow.number;
    // A relay dates hearsay by its own clock. So a copy that comes in steps does not wait anew for each.
    work.since = demand.party == Party{} || demand.job.hearsay ? demand.job.began_at : now;
    work.all_here = all_here;
  }
  Describe(work, demand);

  Strand& strand = work.strands[demand.peer];
  if (strand.flows.empty()) {
    strand.work = &work;
    strand.peer = &token.peers[demand.peer];
    if (strand.peer->strands++ == 0) {
      strand.peer->since = now;
      ++peers_;
    }
  }
  strand.flows.emplace(flow.number, flow.id);
  flow.strand = &strand;
  Update(flow, {.size = demand.bytes});
}

// Each of the job's strands takes a new rank when it next changes, since there may be thousands.
void Line::Describe(Work& work, const LinkSchedule::Demand& demand) {
  // A job is as long as the most that it has lacked: its first flows may come before all its lookups have.
  const Instant due =
      demand.job.due.value_or(std::max(DueTime(demand.job), work.job.due.value_or(Instant::min())));
  work.job = demand.job;
  work.job.due = due;
  work.job.lacking_bytes = std::min(work.job.lacking_bytes, kMostJobBytes);
  work.begun |= demand.begun;
  const Rank rank(due, work.number);
  if (rank == work.rank) return;
  work.token->by_rank.erase(std::exchange(work.rank, rank));
  work.token->by_rank.emplace(rank, &work);
}

void Line::Remove(Flow& flow) {
  NotePong(flow);
  const uint64_t through = flow.progress.through;
  Update(flow, {.size = through, .ready = through, .granted = through, .through = through});
  const LinkSchedule::Demand& demand = flow.demand;
  Strand& strand = *flow.strand;
  Work& work = *strand.work;
  Token& token = *work.token;
  Tenant& tenant = *token.tenant;
  strand.flows.erase(flow.number);
  if (!strand.flows.empty()) return;
  if (--strand.peer->strands == 0) peers_ -= token.peers.erase(demand.peer);
  work.strands.erase(demand.peer);
  if (!work.strands.empty()) return;
  work.job.lacking_bytes = 0;
  Recount(work);
  token.by_rank.erase(work.rank);
  token.works.erase(demand.job.id);
  if (!token.works.empty()) return;
  tenant.tokens.erase(demand.party.token);
  tenant_of_narrow_token_.erase(demand.party.token);
  if (tenant.tokens.empty()) tenants_.erase(uint64_t{tenant.id});
  KVTARN_INVARIANT(!tenants_.empty() ||
                   (counted_ == 0 && backlog_ == 0 && waiting_flows_ == 0 && peers_ == 0));
}

void Line::Update(Flow& flow, const Progress& progress, int64_t charge) {
  KVTARN_INVARIANT(progress.through <= progress.granted && progress.granted <= progress.ready &&
                   progress.ready <= progress.size);
  const Progress before = std::exchange(flow.progress, progress);
  Strand& strand = *flow.strand;
  Work& work = *strand.work;
  const uint64_t moved = progress.through - before.through;
  work.begun |= moved > 0;
  work.granted |= progress.granted > 0;
  work.job.lacking_bytes -= std::min(work.job.lacking_bytes, moved);
  work.left_bytes += progress.size - before.size - moved;
  Recount(work);

  strand.owed += progress.owed() - before.owed();
  strand.peer->owed += progress.owed() - before.owed();
  strand.peer->counted += progress.counted() - before.counted();
  owed_ += progress.owed() - before.owed();
  counted_ += progress.counted() - before.counted();

  const bool waits = progress.ready > progress.granted;
  const int more_waiting = (waits ? 1 : 0) - (flow.seat ? 1 : 0);
  waiting_flows_ += more_waiting;
  work.waiting_flows += more_waiting;
  // A peer's flows may be on several connections, and one connection may be unable to fill a wide window.
  const Flow::Key key(flow.ranges.size() / kRangesBeforeNextFlow, flow.number);
  strand.waiting.Move(flow, waits ? std::optional(key) : std::nullopt);
  Seat(strand, charge);
}

void Line::Recount(Work& work) {
  const bool stands_still = work.strands.size() == 1 && work.strands.begin()->second.peer->silent;
  const uint64_t backlog =
      std::max(stands_still ? 0 : work.left_bytes, work.all_here ? work.job.lacking_bytes : 0);
  const uint64_t more = backlog - std::exchange(work.backlog, backlog);
  work.token->backlog += more;
  work.token->tenant->backlog += more;
  backlog_ += more;
}

void Line::NoteMoved(Instant now, const Flow& flow) {
  flow.strand->peer->moved_at = now;
  SetSilent(*flow.strand, false);
}

void Line::SetSilent(const Strand& strand, bool silent) {
  if (std::exchange(strand.peer->silent, silent) == silent) return;
  for (auto& [id, work] : strand.work->token->works) Recount(work);
}

// Any change seats the strand and its peer again. First unseats them if they still have no room.
void Line::Seat(Strand& strand, int64_t charge) {
  const bool waits = strand.waiting.first() != nullptr;
  strand.peer->waiting.Move(strand, waits ? std::optional(strand.work->rank) : std::nullopt);
  Seat(*strand.work->token, *strand.peer, true, charge);
}

void Line::Seat(Token& token, Peer& peer, bool has_room, int64_t charge) {
  std::optional<Peer::Key> key;
  if (const Strand* first = peer.waiting.first(); first != nullptr && has_room && !peer.pinged_for)
    key.emplace(first->work->rank, peer.owed, first->waiting.first()->number);
  token.waiting.Move(peer, key);
  Tenant& tenant = *token.tenant;
  tenant.waiting.Update(token, charge, token.waiting.first() != nullptr);
  Seat(tenant, charge);
}

void Line::Seat(Tenant& tenant, int64_t charge) {
  const bool held = repairs_held_ && tenant.id == kRepairs;
  waiting_.Update(tenant, charge, tenant.waiting.first() != nullptr && !held);
}

void Line::HoldRepairs(bool held) {
  if (std::exchange(repairs_held_, held) == held) return;
  if (const auto repairs = tenants_.find(kRepairs); repairs != tenants_.end()) Seat(repairs->second, 0);
}

bool Line::holds_up_repairs() const { return repairs_held_ && tenants_.contains(kRepairs); }

Line::Flow* Line::First(const PeerLimits& limits) {
  while (const Tenant* tenant = waiting_.first()) {
    Token& token = *tenant->waiting.first();
    Peer& peer = *token.waiting.first();
    Strand& strand = *peer.waiting.first();
    const uint64_t share = token.peers.size() > 2 ? limits.share_among_many : limits.share;
    const bool has_room = (limits.lapsed_counts ? peer.owed : peer.counted) < share;
    if (has_room && strand.owed < share) return strand.waiting.first();
    if (has_room) peer.waiting.Move(strand, std::nullopt);
    Seat(token, peer, has_room, 0);
  }
  return nullptr;
}

void Line::PickToPing(std::vector<FlowId>& flows) {
  if (waiting_.first() == nullptr) return;
  for (auto& [tenant_id, tenant] : tenants_) {
    for (auto& [token_id, token] : tenant.tokens) {
      Peer* peer = token.waiting.first();
      if (peer == nullptr) continue;
      peer->pinged_for = flows.emplace_back(peer->waiting.first()->waiting.first()->id);
      Seat(token, *peer, false, 0);
    }
  }
}

void Line::NotePong(Flow& flow) {
  if (flow.strand->peer->pinged_for != flow.id) return;
  flow.strand->peer->pinged_for.reset();
  Seat(*flow.strand, 0);
}

uint64_t Line::BytesAhead(const Work& work) const {
  const Token& token = *work.token;
  const Tenant& tenant = *token.tenant;
  uint64_t bytes = 0;
  size_t jobs = 0;
  for (const auto& [rank, other] : token.by_rank) {
    bytes = ++jobs > kMostJobsCounted ? token.backlog : bytes + other->backlog;
    if (other == &work || jobs > kMostJobsCounted) break;
  }
  bytes = WithOthers(bytes, tenant.tokens.size(), tenant.backlog - token.backlog);
  return WithOthers(bytes, tenants_.size(), backlog_ - tenant.backlog) - work.backlog;
}

}  // namespace kvtarn::order
