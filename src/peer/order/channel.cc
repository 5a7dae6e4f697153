#include "peer/order/channel.h"

#include "base/check.h"

namespace kvtarn::order {
namespace {

// The queue that a window aims for. The fetcher's is in the network, and covers peers that answer late. The
// sender's is on this machine, and covers only its own late wake-ups.
const Duration kFetchersSlack = KVTARN_TRIAL_MS("in", 6);
const Duration kSendersSlack = KVTARN_TRIAL_MS("out", 2);
const Duration kBackgroundSlack = KVTARN_TRIAL_MS("put", 2);
constexpr Duration kRangeTime = 1ms;
constexpr uint64_t kMostRangeBytes = 2 << 20;
// On the slowest links, timers go by this and not by a range's time.
constexpr Duration kLongestRangeTime = 50ms;
// A range leaves the window when it has taken so many times as long as a full window does.
const int kHorizonsToLapse = KVTARN_TRIAL("lapse", 2);
// By priority: a job that is this old may have a range whatever else fills the window. Most bursts of
// restores have passed by then.
const std::array<Duration, 2> kLongestGivingWay = {2s, KVTARN_TRIAL_MS("starved", 2000)};
constexpr uint64_t kRangesPerStarvedRange = 9;
// A capped link saves up this much while idle, which makes up for timers that fire late.
constexpr Duration kCapsBurst = 10ms;
const Duration kPingInterval = KVTARN_TRIAL_MS("ping", 20);

Duration SlackOf(Direction direction) {
  return direction == Direction::kInbound ? kFetchersSlack : kSendersSlack;
}

// Bytes that leave the window without having moved cost their token what could have moved in their place.
int64_t Fine(uint64_t bytes) { return static_cast<int64_t>(bytes) * kHorizonsToLapse * (kFetchersSlack / kBackgroundSlack); }

}  // namespace

Channel::Channel(Direction direction, const LinkSettings& settings)
    : direction_(direction),
      settings_(settings),
      gauge_(SlackOf(direction), settings.least_range_bytes),
      neighbours_(settings.ledger, direction) {}

Channel::Flow* Channel::Find(FlowId id) {
  const auto found = flows_.find(id);
  return found == flows_.end() ? nullptr : &found->second;
}

// A narrow token's word is not taken: what it writes is a Put, and what it reads a restore.
Channel::Priority Channel::PriorityOf(const LinkSchedule::Demand& demand) const {
  const bool restore = demand.party == Party{} ? demand.job.kind == wire::Job::RESTORE : !inbound();
  return restore ? kRestores : kBackground;
}

void Channel::Add(Instant now, FlowId id, const LinkSchedule::Demand& demand) {
  const auto [entry, is_new] = flows_.try_emplace(id);
  KVTARN_CHECK(is_new);
  Flow& flow = entry->second;
  flow.id = id;
  flow.demand = demand;
  LineOf(flow).Add(now, flow, inbound() && PriorityOf(demand) == kRestores);
  if (demand.job.optional) newcomers_.push_back(id);
}

void Channel::Ready(FlowId id, uint64_t until) {
  Flow* flow = Find(id);
  if (flow == nullptr) return;
  Progress progress = flow->progress;
  progress.ready = std::clamp(until, progress.through, progress.size);
  const uint64_t taken_back = progress.granted - std::min(progress.granted, progress.ready);
  progress.granted -= taken_back;
  progress.lapsed = std::min(progress.lapsed, progress.granted);
  while (!flow->ranges.empty() && flow->ranges.back().until > progress.granted) flow->ranges.pop_back();
  if (settings_.cap_bytes_per_s > 0) paced_until_ -= TimeToCarry(taken_back, WithinCap(0));
  LineOf(*flow).Update(*flow, progress, -static_cast<int64_t>(taken_back));
}

void Channel::Through(Instant now, FlowId id, uint64_t until) {
  Flow* flow = Find(id);
  if (flow == nullptr || until <= flow->progress.through) return;
  Progress progress = flow->progress;
  progress.through = std::min(until, progress.granted);
  gauge_.Carried(now, progress.through - flow->progress.through);
  const auto* range = flow->ranges.begin();
  for (; range != flow->ranges.end() && range->until <= until; ++range)
    gauge_.RangeEnded(now - range->granted_at, gauge_.carried_bytes() - range->link_bytes);
  flow->ranges.erase(flow->ranges.begin(), range);
  LineOf(*flow).Update(*flow, progress);
}

void Channel::Remove(FlowId id) {
  Flow* flow = Find(id);
  if (flow == nullptr) return;
  Line& line = LineOf(*flow);
  if (const uint64_t unused = flow->progress.counted())
    line.Update(*flow, Progress(flow->progress), Fine(unused));
  Line::Work& work = *flow->strand->work;
  if (work.strands.size() == 1 && flow->strand->flows.size() == 1) admitted_.Move(work, std::nullopt);
  line.Remove(*flow);
  flows_.erase(id);
}

// A cap stands for the rate until that is measured.
double Channel::WithinCap(double measured) const {
  const auto cap = static_cast<double>(settings_.cap_bytes_per_s);
  if (cap == 0) return std::max(measured, static_cast<double>(neighbours_.use().bytes_per_s));
  return measured == 0 ? cap : std::min(measured, cap);
}

double Channel::ProvenRate(Instant now) const { return WithinCap(gauge_.ProvenRate(now)); }

Channel::Sizes Channel::Measure() const {
  const double rate = KVTARN_TRIAL("rate", 0) && settings_.ledger ? KVTARN_TRIAL("rate", 0) : WithinCap(gauge_.rate());
  const uint64_t least = settings_.least_range_bytes;
  // However slow the link, each millisecond of slack is a range.
  const auto bytes_in = [&](Duration round_trip, Duration slack) {
    return std::max(static_cast<uint64_t>(rate * ToSeconds(round_trip + slack)),
                    least * slack.count() / kRangeTime.count());
  };
  Sizes sizes{};
  sizes.range = std::min((bytes_in({}, kRangeTime) + least / 2) / least * least, kMostRangeBytes);
  sizes.range_time =
      rate == 0 ? kRangeTime : std::clamp(TimeToCarry(least, rate), kRangeTime, kLongestRangeTime);
  const Duration round_trip = gauge_.round_trip() * int(KVTARN_TRIAL("rtt", 1));
  const std::array slacks = {std::chrono::duration_cast<Duration>(SlackOf(direction_) * (inbound() || KVTARN_TRIAL("ogain", 1) ? gauge_.gain() : 1)),
                             kBackgroundSlack};
  for (const Priority priority : {kRestores, kBackground}) {
    const Duration slack = slacks[priority];
    sizes.window[priority] = bytes_in(round_trip, slack);
    const uint64_t share = bytes_in(round_trip, inbound() ? slack * int(KVTARN_TRIAL("peer", 50)) / 100 : slack);
    // A node may keep one restore waiting, for a drive or for its own source, and serve the next at once.
    sizes.peer[priority] = {share, (inbound() && priority == kRestores) || !KVTARN_TRIAL("owed", 1) ? UINT64_MAX : share};
    sizes.horizon[priority] = round_trip + std::max(slack, kFetchersSlack) * sizes.range_time.count() / kRangeTime.count();
  }
  return sizes;
}

Instant Channel::Poll(Instant now, LinkSchedule::Decisions& decisions) {
  if (!flows_.empty()) neighbours_.Refresh(now, kRangeTime / 2);
  const Sizes sizes = Measure();
  const auto lapse = [&] { return std::min(Lapse(now, kRestores, sizes), Lapse(now, kBackground, sizes)); };
  JudgeNewcomers(now, decisions);
  lapse();
  Instant again_at = GrantAll(now, sizes, decisions);
  again_at = std::min(again_at, TurnAwayLate(now, decisions));
  if (full()) again_at = std::min(again_at, lapse());
  const Gauge::Pressure pressure = full() ? Gauge::Pressure::kBackground : Gauge::Pressure::kNone;
  gauge_.SetPressed(now, lines_[kRestores].waits() ? Gauge::Pressure::kRestores : pressure);
  return std::min(again_at, TellNeighbours(now, sizes));
}

Instant Channel::Lapse(Instant now, Priority priority, const Sizes& sizes) {
  const Duration patience = kHorizonsToLapse * sizes.horizon[priority];
  for (std::deque<Granted>& granted = granted_[priority]; !granted.empty(); granted.pop_front()) {
    const Granted& oldest = granted.front();
    Flow* flow = Find(oldest.flow);
    if (flow == nullptr || flow->progress.through >= oldest.until) continue;
    if (now < oldest.at + patience) return oldest.at + patience;
    Progress progress = flow->progress;
    progress.lapsed = std::clamp(oldest.until, progress.lapsed, progress.granted);
    lines_[priority].Update(*flow, progress, Fine(flow->progress.counted() - progress.counted()));
  }
  return kNever;
}

Instant Channel::GrantAll(Instant now, const Sizes& sizes, LinkSchedule::Decisions& decisions) {
  while (Flow* flow = Next(now, sizes)) {
    if (paced_until_ > now) return paced_until_;
    Grant(now, *flow, sizes.range, decisions);
  }
  // Nobody says when another process makes room.
  return full() && !neighbours_.use().idle() ? now + sizes.range_time : kNever;
}

Channel::Flow* Channel::Next(Instant now, const Sizes& sizes) {
  Flow* restore = lines_[kRestores].First(sizes.peer[kRestores]);
  Flow* other = lines_[kBackground].First(sizes.peer[kBackground]);
  // Unless other processes keep the restores waiting too.
  const bool outranked = restore != nullptr && (lines_[kRestores].counted() > 0 || HasRoom(*restore, sizes));
  const bool owed = !outranked || restored_bytes_ >= kRangesPerStarvedRange * sizes.range;
  if (other != nullptr && owed && IsStarved(now, *other)) return other;
  Flow* first = restore != nullptr ? restore : other;
  if (first == nullptr) return nullptr;
  if (!HasRoom(*first, sizes)) return IsStarved(now, *first) ? first : nullptr;
  had_room_at_[PriorityOf(first->demand)] = now;
  return first;
}

// Restores count only restores. The rest count everything.
bool Channel::HasRoom(const Flow& flow, const Sizes& sizes) const {
  const Priority priority = PriorityOf(flow.demand);
  const LinkUse& others = neighbours_.use();
  if (others.first_due[priority] < flow.strand->work->rank.first) return false;
  uint64_t counted = lines_[kRestores].counted() + others.counted_bytes[kRestores];
  if (priority == kBackground) {
    if (others.first_due[kRestores] != kNever) return false;
    if (KVTARN_TRIAL("strict", 0) && inbound() && counted > 0) return false;
    counted += lines_[kBackground].counted() + others.counted_bytes[kBackground];
  }
  return counted < sizes.window[priority];
}

bool Channel::IsStarved(Instant now, const Flow& flow) const {
  const Priority priority = PriorityOf(flow.demand);
  return lines_[priority].counted() == 0 && std::max(flow.strand->work->since, KVTARN_TRIAL("held", 1) ? had_room_at_[priority] : Instant()) <= now - kLongestGivingWay[priority];
}

void Channel::Grant(Instant now, Flow& flow, uint64_t range, LinkSchedule::Decisions& decisions) {
  Progress progress = flow.progress;
  const uint64_t wanted = progress.ready - progress.granted;
  const uint64_t bytes = wanted < range + range / 2 ? wanted : range;
  progress.granted += bytes;
  flow.ranges.push_back({progress.granted, now, gauge_.carried_bytes()});
  LineOf(flow).Update(flow, progress, static_cast<int64_t>(bytes));
  granted_[PriorityOf(flow.demand)].push_back({flow.id, progress.granted, now});
  restored_bytes_ = PriorityOf(flow.demand) == kRestores ? restored_bytes_ + bytes : 0;
  if (settings_.cap_bytes_per_s > 0)
    paced_until_ = std::max(paced_until_, now - kCapsBurst) + TimeToCarry(bytes, WithinCap(0));
  decisions.grants.push_back({flow.id, progress.granted});
}

Instant Channel::TellNeighbours(Instant now, const Sizes& sizes) {
  LinkUse use{.backlog_bytes = lines_[kRestores].backlog(),
              .bytes_per_s = static_cast<uint64_t>(gauge_.ProvenRate(now))};
  for (const Priority priority : {kRestores, kBackground}) {
    use.counted_bytes[priority] = lines_[priority].counted();
    if (const Flow* first = lines_[priority].First(sizes.peer[priority]))
      use.first_due[priority] = first->strand->work->rank.first;
  }
  return neighbours_.Tell(now, use, sizes.range);
}

LinkSchedule::Demand Channel::DemandOf(FlowId id) const {
  const Flow& flow = flows_.at(id);
  LinkSchedule::Demand demand = flow.demand;
  demand.job = flow.strand->work->job;
  demand.begun = flow.strand->work->begun;
  return demand;
}

bool Channel::TakePing(Instant now) {
  if (flows_.empty() || now < ping_at_) return false;
  ping_at_ = now + kPingInterval;
  return true;
}

InboundLink Channel::link() const {
  return {.bytes_per_s = static_cast<uint64_t>(WithinCap(gauge_.rate())),
          .horizon = Measure().horizon[kRestores],
          .backlog_bytes = lines_[kRestores].backlog()};
}

}  // namespace kvtarn::order
