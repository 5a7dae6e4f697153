#include "peer/link_queue.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/checksum.h"

namespace kvtarn {
namespace {

// All the restores' turns together take the link this long, and two round trips. That bounds the queue that a
// lookup's answer can meet in the network, and is how late a source can be without leaving the link idle.
constexpr Duration kWindow = 16ms;
constexpr uint64_t kLargestStepBlocks = 64;
constexpr Duration kLongestStep = 50ms;
// No more of a link's time than this is booked ahead, so a rate that is wrongly low costs no more.
constexpr Duration kLongestBooking = 4 * kLongestStep;
// Until the link has been measured: 10 Gbit/s.
constexpr uint64_t kAssumedBytesPerSecond = 1'250'000'000;
// A turn lapses when it has taken this many times as long as it would on a full link.
constexpr int kLateness = 3;
// Puts background work that has begun before any that has not, however long that has waited.
constexpr Duration kHeadStart = 48h;
// Once background work is this old, it gets one step in so many, however busy the link is. Most bursts of
// restores have passed by then, and have had the whole link.
constexpr Duration kBackgroundPatience = 1s;
constexpr int kStepsPerBackgroundTurn = 10;
// How long a transfer gives way to other processes altogether. It is far longer than a burst of restores, and
// shorter than the waits after which a restore or a Put with the default timeout is turned away.
constexpr Duration kLongestGivingWay = 2s;
// Each look at how long the line is pays for counting this many places. So a line up to this long is counted
// afresh for every look, and a longer one after every sixty-fourth of its places has looked.
constexpr size_t kPlacesWalkedPerLook = 64;
// A token's lane goes by about this much of the time for which it has held turns.
constexpr double kUsageMemorySeconds = 0.5;
// A token goes first once it is owed this much of the link's time. With N tokens waiting, that takes 2N times
// as long, so a short burst keeps its order.
constexpr Duration kLeastOwed = 8ms;
// No token can save up more, to spend on keeping the others waiting.
constexpr Duration kMostOwed = 200ms;
// Or a turn that was priced while the link seemed very slow would count against its token for long after.
constexpr Duration kDeepestDebt = 1s;
// Any further tokens are judged together.
constexpr size_t kMostUsages = 1 << 16;

Duration TimeAt(uint64_t bytes_per_s, uint64_t bytes) {
  return bytes_per_s == 0 ? Duration::zero()
                          : FromMicros(bytes * 1000 / std::max<uint64_t>(bytes_per_s / 1000, 1));
}

uint32_t LowMicros(Instant time) { return static_cast<uint32_t>(ToMicros(time.time_since_epoch())); }

uint32_t MostTurns(Priority priority) {
  return priority == Priority::kRestore ? LinkQueue::kRestoreTurns : LinkQueue::kBackgroundTurns;
}

size_t Index(Priority priority) { return static_cast<size_t>(priority); }

void ForEachTokensFirst(const auto& by_token, const auto& visit) {
  for (auto it = by_token.begin(); it != by_token.end();
       it = by_token.upper_bound({it->first.first, {kNever, UINT64_MAX}})) {
    visit(*it->second);
  }
}

}  // namespace

void LinkQueue::Turn::End(Instant now, uint64_t bytes) {
  if (queue_ == nullptr) return;
  LinkQueue& queue = *std::exchange(queue_, nullptr);
  const std::lock_guard lock(queue.mutex_);
  queue.Advance(now);
  --queue.unended_turns_;
  const bool lapsed = std::erase_if(queue.turns_, [&](const OpenTurn& turn) { return turn.id == id_; }) == 0;
  queue.rate_.TurnEnded(queue.now_, bytes, queue.now_ - began_at_, lapsed);
  queue.best_ever_bytes_per_s_ = std::max(queue.best_ever_bytes_per_s_, queue.rate_.bytes_per_s());
  queue.Charge(*usage_, Duration::zero(), bytes);
  queue.Changed();
}

void LinkQueue::Turn::Book(Instant now, uint64_t bytes) {
  const std::lock_guard lock(queue_->mutex_);
  queue_->Advance(now);
  const auto turn = std::ranges::find(queue_->turns_, id_, &OpenTurn::id);
  if (turn != queue_->turns_.end()) queue_->Book(*turn, bytes);
}

void LinkQueue::Book(OpenTurn& turn, uint64_t bytes) {
  turn.lapses_at = now_ + Lapse(turn.priority);
  // Puts that each got a share would all begin, and under overload none would end.
  if (turn.priority == Priority::kRestore) ShareOut(turn, bytes);
  // On a faster link the number of turns keeps to the window by itself. That is safer, since each of several
  // processes measures only its own share of the link, and would book several times too much.
  if (StepTime() <= Window() / kRestoreTurns) return;
  Instant begins = now_;
  for (const Priority priority : {Priority::kRestore, turn.priority})
    begins =
        std::max({begins, BookedUntil(priority, turn.usage->lane), others_booked_until_[Index(priority)]});
  // Turns that have lapsed may be a paused peer's, so together they count as one.
  const auto is_overdue = [&](const OpenTurn& other) {
    return &other != &turn && other.usage->lane == turn.usage->lane && other.booked_until <= now_;
  };
  const int64_t overdue =
      std::ranges::count_if(turns_, is_overdue) + (unended_turns_ > turns_.size() ? 1 : 0);
  const int64_t shares = kRestoreTurns - std::min<int64_t>(overdue, kRestoreTurns / 2);
  const Duration time = TimeAt(PresentBytesPerSecond(), bytes) * kRestoreTurns / shares;
  turn.booked_until = std::min(begins + time, now_ + kLongestBooking);
  Post();
}

// This may make another place the first. The one that was first wakes it, when it next looks for a turn.
void LinkQueue::ShareOut(const OpenTurn& turn, uint64_t bytes) {
  const size_t index = Index(turn.priority);
  const Duration time = TimeAt(PresentBytesPerSecond(), bytes);
  if (turn.was_owed) turn.usage->owed[index] = std::max(turn.usage->owed[index] - time, -kDeepestDebt);
  const auto waits_for_it = [&](const Place& each) {
    return each.usage_ != turn.usage && each.usage_->lane == turn.usage->lane;
  };
  int64_t waiting = 0;
  ForEachTokensFirst(by_token_[index], [&](const Place& each) { waiting += waits_for_it(each); });
  ForEachTokensFirst(by_token_[index], [&](const Place& each) {
    Duration& owed = each.usage_->owed[index];
    if (waits_for_it(each)) owed = std::min(owed + time / (2 * waiting), kMostOwed);
  });
}

bool LinkQueue::IsOwed(const Place& place) {
  return place.usage_->owed[Index(place.priority_)] >= kLeastOwed;
}

void LinkQueue::Place::Join(Instant now, Instant time, uint64_t wanted_bytes) {
  const std::lock_guard lock(queue_.mutex_);
  queue_.Advance(now);
  if (usage_ == nullptr) usage_ = &queue_.UsageOf(party_.token);
  if (priority_ == Priority::kRestore)
    queue_.waiting_bytes_ += wanted_bytes - std::exchange(wanted_bytes_, wanted_bytes);
  if (time == time_ && rank_) return;
  if (std::exchange(time_, time) != time) gives_way_until_ = std::min(time, queue_.now_) + kLongestGivingWay;
  const Instant due = priority_ == Priority::kBackground && has_had_turn_ ? queue_.now_ - kHeadStart : time;
  Line& line = queue_.lines_[Index(priority_)];
  const bool moves = rank_ && line.erase(*rank_) > 0;
  auto& by_token = queue_.by_token_[Index(priority_)];
  if (moves) by_token.erase({party_.token, *rank_});
  const auto entry = line.emplace(rank_.emplace(due, ++queue_.last_id_), this).first;
  by_token.emplace(std::pair(party_.token, *rank_), this);
  const Place* before = entry == line.begin() ? nullptr : std::prev(entry)->second;
  bytes_ahead_ = before == nullptr ? 0 : before->bytes_ahead_ + before->wanted_bytes_;
  if (moves) queue_.Changed();
}

void LinkQueue::Place::Leave(Instant now) {
  if (!rank_) return;
  const std::lock_guard lock(queue_.mutex_);
  queue_.Advance(now);
  queue_.by_token_[Index(priority_)].erase({party_.token, *rank_});
  queue_.lines_[Index(priority_)].erase(*std::exchange(rank_, std::nullopt));
  queue_.waiting_bytes_ -= std::exchange(wanted_bytes_, 0);
  queue_.Changed();
}

std::optional<LinkQueue::Turn> LinkQueue::Place::Take(Instant now) {
  const std::lock_guard lock(queue_.mutex_);
  return queue_.Take(now, *this);
}

std::optional<LinkQueue::Turn> LinkQueue::Take(Instant now, Place& place) {
  KVTARN_CHECK(place.rank_.has_value());
  Advance(now);
  const Priority priority = place.priority_;
  const Instant due = place.rank_->first;
  const size_t lane = place.usage_->lane;
  const std::array<Place*, kLanes> firsts = Firsts(priority);
  const bool first_here = firsts[lane] == &place;
  // A turn that lapses, or a change of lane, can make another the first, and nobody has told it.
  for (const Place* next : firsts) {
    if (next != nullptr && next != &place && next->retry_at_ == kNever) next->wake_();
  }
  const bool sleeps = !first_here && place.wanted_bytes_ == 0;
  place.retry_at_ = sleeps ? kNever : now_;
  if (sleeps) return std::nullopt;

  Others others = ReadOthers(due);
  if (now_ >= place.gives_way_until_ && TurnsOf(priority, lane) == 0) others = {};
  const bool first = first_here && FirstDue(priority) <= others.traffic[Index(priority)].first_due;

  std::optional<Turn> turn;
  const Instant room_at = first ? RoomAt(place, others) : kNever;
  if (room_at <= now_) {
    turns_.push_back(
        {++last_id_, priority, now_ + Lapse(priority), now_, place.party_, place.usage_, IsOwed(place)});
    place.usage_->turn_at[Index(priority)] = now_;
    others_booked_until_ = {others.traffic[0].booked_until, others.traffic[1].booked_until};
    ++unended_turns_;
    place.has_had_turn_ = true;
    if (priority == Priority::kBackground) background_turn_at_ = now_;
    turn.emplace(Turn(*this, *place.usage_, last_id_));
  } else {
    // Within a process, whoever frees a turn wakes the first in line. But nobody says when a turn lapses, or
    // when another process ends one, so the first in line looks for itself. A client's other restores only
    // look for news of how long the line is.
    place.retry_at_ =
        std::min(room_at, now_ + (first_here ? Window() / kRestoreTurns : Lapse(Priority::kRestore)));
    if (place.wanted_bytes_ > 0) place.time_ahead_ = TimeAhead(place, others);
  }
  if (first_here) Post();
  return turn;
}

uint32_t LinkQueue::TurnsHeld(const Place& place, uint64_t Party::*whose) const {
  const auto its = [&](const OpenTurn& turn) {
    return turn.party.*whose == place.party_.*whose && turn.priority == place.priority_ &&
           turn.usage->lane == place.usage_->lane;
  };
  return place.party_.*whose == 0 ? 0 : std::ranges::count_if(turns_, its);
}

Instant LinkQueue::FirstDue(Priority priority) const {
  const Line& line = lines_[Index(priority)];
  return line.empty() ? kNever : line.begin()->first.first;
}

std::array<LinkQueue::Place*, LinkQueue::kLanes> LinkQueue::Firsts(Priority priority) const {
  std::array<Place*, kLanes> firsts{};
  const auto prefer_least = [&](const auto& standing) {
    ForEachTokensFirst(by_token_[Index(priority)], [&](Place& each) {
      Place*& first = firsts[each.usage_->lane];
      if (first == nullptr || standing(each) < standing(*first)) first = &each;
    });
  };
  const auto order = [&](const Place& each) {
    const bool by_token = IsOwed(each) || Dawdles(each.usage_->lane);
    return std::tuple(!IsOwed(each), by_token ? each.usage_->turn_at[Index(priority)] : Instant{},
                      each.rank_);
  };
  const uint32_t half = MostTurns(priority) / 2;
  prefer_least([&](const Place& each) {
    return std::tuple(TurnsHeld(each, &Party::tenant) >= half, TurnsHeld(each, &Party::token) >= half,
                      order(each));
  });
  // That was the tenant. One of its tokens alone could fill its half, so the one that holds least goes first.
  prefer_least([&](const Place& each) {
    return std::tuple(each.party_.tenant != firsts[each.usage_->lane]->party_.tenant,
                      TurnsHeld(each, &Party::token), order(each));
  });
  return firsts;
}

// A newcomer is credited with the bytes of its first turns, which are counted only as they end.
LinkQueue::Usage& LinkQueue::UsageOf(uint64_t token) {
  if (usages_.size() >= kMostUsages && token != 0 && !usages_.contains(token)) token = UINT64_MAX;
  return usages_.try_emplace(token, Usage{.bytes = static_cast<double>(kRestoreTurns * StepBytes())})
      .first->second;
}

// The first lane is for all who take less than kLateness times as long as they would on a full link. Each
// further one is that much slower again.
void LinkQueue::Charge(Usage& usage, Duration held, uint64_t bytes) const {
  const double kept = std::exp(-ToSeconds(held) / kUsageMemorySeconds);
  usage.held_s = usage.held_s * kept + kUsageMemorySeconds * (1 - kept);
  usage.bytes = usage.bytes * kept + static_cast<double>(bytes);
  double allowed_s = usage.bytes * kRestoreTurns / StandardBytesPerSecond();
  usage.lane = 0;
  while (usage.lane + 1 < kLanes && usage.held_s > (allowed_s *= kLateness)) ++usage.lane;
}

// A link that has only ever served those who sit on their turns looks as slow as they like.
double LinkQueue::StandardBytesPerSecond() const {
  return static_cast<double>(
      std::max(best_ever_bytes_per_s_, given_bytes_per_s_ > 0 ? 0 : kAssumedBytesPerSecond));
}

bool LinkQueue::Dawdles(size_t lane) const {
  return lane > 0 && std::pow(kLateness, lane - 1) * static_cast<double>(best_ever_bytes_per_s_) >=
                         StandardBytesPerSecond();
}

Instant LinkQueue::RoomAt(const Place& place, const Others& others) const {
  const Instant last_turn_at = std::max(background_turn_at_, others.background_turn_at);
  const bool owed = place.time_ <= now_ - kBackgroundPatience &&
                    now_ - last_turn_at >= kStepsPerBackgroundTurn * StepTime();
  const size_t lane = place.usage_->lane;
  uint32_t turns = 0;
  Instant booked_until = now_;
  for (const Priority kind : {Priority::kRestore, Priority::kBackground}) {
    if (kind != place.priority_ && (kind == Priority::kBackground || owed)) continue;
    turns += TurnsOf(kind, lane) + others.traffic[Index(kind)].turns;
    booked_until =
        std::max({booked_until, BookedUntil(kind, lane), others.traffic[Index(kind)].booked_until});
  }
  const uint32_t most = MostTurns(place.priority_);
  // What another tenant has beyond its half keeps nobody waiting, since it may be sitting on those turns.
  // The same goes for another token.
  for (auto turn = turns_.begin(); turn != turns_.end(); ++turn) {
    const Party& holder = turn->party;
    if (holder.token == 0 || holder.token == place.party_.token || turn->priority != place.priority_ ||
        turn->usage->lane != lane)
      continue;
    const auto beyond_half = [&](uint64_t Party::*whose) {
      const auto alike = [&](const OpenTurn& other) {
        return other.party.*whose == holder.*whose && other.priority == turn->priority &&
               other.usage->lane == lane;
      };
      return holder.*whose != place.party_.*whose && std::count_if(turns_.begin(), turn, alike) >= most / 2;
    };
    if (beyond_half(&Party::tenant) || beyond_half(&Party::token)) --turns;
  }
  return turns < most ? booked_until - Window() * most / kRestoreTurns : kNever;
}

Duration LinkQueue::TimeAhead(const Place& place, const Others& others) {
  const Line& line = lines_[Index(Priority::kRestore)];
  walk_credit_ += kPlacesWalkedPerLook;
  if (walk_credit_ >= line.size()) {
    walk_credit_ = 0;
    places_walked_ += line.size();
    uint64_t bytes = 0;
    for (const auto& [rank, each] : line) {
      each->bytes_ahead_ = bytes;
      bytes += each->wanted_bytes_;
    }
  }
  const uint64_t rate = RecentBytesPerSecond();
  const Duration giving_way = std::max(place.gives_way_until_, now_) - now_;
  return TimeAt(rate, place.bytes_ahead_) + std::min(TimeAt(rate, others.waiting_bytes), giving_way);
}

// The sum of the other processes' notices. It counts only those waiting bytes that may be due before `due`.
LinkQueue::Others LinkQueue::ReadOthers(Instant due) {
  Others sum;
  uint64_t bytes_per_s = 0;
  if (board_ == nullptr) return sum;
  const std::vector<LinkNotice> notices = board_->Read();
  seen_.resize(notices.size());
  for (size_t slot = 0; slot < notices.size(); ++slot) {
    // A notice is judged as of when it appeared, or one write could leave many that come due in turn.
    if (seen_[slot].notice != notices[slot]) seen_[slot] = {notices[slot], now_};
    const auto& [notice, since] = seen_[slot];
    // A time far ahead is another clock's, or rubbish. One a little ahead was posted since we read the clock.
    const Instant latest = since + kLateness * kRestoreTurns * kLongestStep + 1s;
    if (notice.measured_at > now_ - LinkRate::kMemory && notice.measured_at < latest)
      bytes_per_s = std::max(bytes_per_s, std::min<uint64_t>(notice.bytes_per_s, 1ULL << 40));
    if (notice.background_turn_at < since + kLongestStep)
      sum.background_turn_at = std::max(sum.background_turn_at, notice.background_turn_at);
    if (std::min(notice.expires, since + Lapse(Priority::kRestore)) <= now_ || notice.expires > latest)
      continue;
    for (size_t i = 0; i < sum.traffic.size(); ++i) {
      sum.traffic[i].turns += std::min(notice.traffic[i].turns, kRestoreTurns);
      const Duration ahead = FromMicros(notice.traffic[i].booked_until_us - LowMicros(now_));
      if (notice.traffic[i].turns > 0 && ahead <= kLongestBooking)
        sum.traffic[i].booked_until = std::max(sum.traffic[i].booked_until, now_ + ahead);
      sum.traffic[i].first_due = std::min(sum.traffic[i].first_due, notice.traffic[i].first_due);
    }
    if (notice.traffic[Index(Priority::kRestore)].first_due < due)
      sum.waiting_bytes += std::min<uint64_t>(notice.waiting_bytes, 1ULL << 44);
  }
  others_bytes_per_s_ = bytes_per_s;
  return sum;
}

// Threads read the clock before they take the mutex, and destructors have no clock, so `now` may be old.
void LinkQueue::Advance(Instant now) {
  if (now <= now_) return;
  const bool queued = !lines_[0].empty() || !lines_[1].empty();
  if (unended_turns_ > 0 || queued) rate_.WasBusy(now, now - now_, queued);
  for (const OpenTurn& turn : turns_) Charge(*turn.usage, std::min(now, turn.lapses_at) - now_, 0);
  now_ = now;
  if (lines_[Index(Priority::kRestore)].empty()) no_restore_waited_at_ = now;
  std::erase_if(turns_, [&](const OpenTurn& turn) { return turn.lapses_at <= now_; });
}

void LinkQueue::Changed() {
  for (const Priority priority : {Priority::kRestore, Priority::kBackground}) {
    for (const Place* first : Firsts(priority)) {
      // One that has slept until now must begin to look for itself.
      if (first != nullptr && (RoomAt(*first, {}) <= now_ || first->retry_at_ == kNever)) first->wake_();
    }
  }
  Post();
}

// A notice lasts as long as a turn does, so a process that is paused holds up the others no longer than a
// paused peer would. One that waits renews it with every step.
void LinkQueue::Post() {
  if (board_ == nullptr) return;
  LinkNotice notice{.expires = now_ + Lapse(Priority::kRestore),
                    .waiting_bytes = waiting_bytes_,
                    .background_turn_at = background_turn_at_,
                    .measured_at = rate_.measured_at(),
                    .bytes_per_s = rate_.bytes_per_s()};
  // A notice has no lanes, so it leaves out the narrow tokens that would keep the others waiting for little.
  const auto counts = [&](const Party& party, const Usage& usage) {
    return party.token == 0 || !Dawdles(usage.lane);
  };
  for (const Priority priority : {Priority::kRestore, Priority::kBackground}) {
    LinkNotice::Traffic& traffic = notice.traffic[Index(priority)];
    Instant booked_until = now_;
    for (const OpenTurn& turn : turns_) {
      if (turn.priority != priority || !counts(turn.party, *turn.usage)) continue;
      ++traffic.turns;
      booked_until = std::max(booked_until, turn.booked_until);
    }
    traffic.booked_until_us = LowMicros(booked_until);
    ForEachTokensFirst(by_token_[Index(priority)], [&](const Place& each) {
      if (counts(each.party_, *each.usage_))
        traffic.first_due = std::min(traffic.first_due, each.rank_->first);
    });
  }
  board_->Post(notice);
}

uint32_t LinkQueue::TurnsOf(Priority priority, size_t lane) const {
  const auto counts = [&](const OpenTurn& turn) {
    return turn.priority == priority && turn.usage->lane == lane;
  };
  return static_cast<uint32_t>(std::ranges::count_if(turns_, counts));
}

Instant LinkQueue::BookedUntil(Priority priority, size_t lane) const {
  Instant until = now_;
  for (const OpenTurn& turn : turns_) {
    if (turn.priority == priority && turn.usage->lane == lane) until = std::max(until, turn.booked_until);
  }
  return until;
}

Duration LinkQueue::Window() const { return kWindow + 2 * round_trip_.value_or(Duration::zero()); }

Duration LinkQueue::StepTimeAt(uint64_t bytes_per_s) const {
  const Duration share = Window() / kRestoreTurns;
  const Duration one_block = TimeAt(bytes_per_s, BlockBytes());
  return std::min(std::max(share, one_block), kLongestStep);
}

// Another process's word can raise it, but is not enough to refuse work by.
uint64_t LinkQueue::RecentBytesPerSecond() const {
  return rate_.IsRecent(now_) && rate_.bytes_per_s() > 0 ? BytesPerSecond() : 0;
}

uint64_t LinkQueue::PresentBytesPerSecond() const {
  return std::min(BytesPerSecond() == 0 ? kAssumedBytesPerSecond : BytesPerSecond(), rate_.ceiling());
}

uint64_t LinkQueue::StepBytes() const {
  const uint64_t rate = PresentBytesPerSecond();
  const auto blocks = std::llround(static_cast<double>(rate) * ToSeconds(StepTime()) / BlockBytes());
  return std::clamp<uint64_t>(blocks * BlockBytes(), BlockBytes(), kLargestStepBlocks * BlockBytes());
}

Duration LinkQueue::Lapse(Priority priority) const { return kLateness * MostTurns(priority) * StepTime(); }

void LinkQueue::NoteRoundTrip(Duration round_trip) {
  const std::lock_guard lock(mutex_);
  round_trip_ = std::min(round_trip, round_trip_.value_or(round_trip));
}

uint64_t LinkQueue::bytes_per_s() const {
  const std::lock_guard lock(mutex_);
  return BytesPerSecond();
}

uint64_t LinkQueue::recent_bytes_per_s() const {
  const std::lock_guard lock(mutex_);
  return RecentBytesPerSecond();
}

Duration LinkQueue::TimeToCarry(uint64_t bytes) const { return TimeAt(bytes_per_s(), bytes); }

Duration LinkQueue::TimeToCarryNow(uint64_t bytes) const {
  const std::lock_guard lock(mutex_);
  return TimeAt(PresentBytesPerSecond(), bytes);
}

uint64_t LinkQueue::step_bytes() const {
  const std::lock_guard lock(mutex_);
  return StepBytes();
}

uint64_t LinkQueue::StepOf(uint64_t bytes) const {
  const uint64_t step = step_bytes();
  return bytes <= 2 * step ? bytes : step;
}

uint64_t LinkQueue::places_walked() const {
  const std::lock_guard lock(mutex_);
  return places_walked_;
}

Duration LinkQueue::lapse(Priority priority) const {
  const std::lock_guard lock(mutex_);
  return kLateness * MostTurns(priority) * StepTimeAt(BytesPerSecond());
}

Duration LinkQueue::StandingFor(Instant now) const {
  const std::lock_guard lock(mutex_);
  return lines_[Index(Priority::kRestore)].empty() ? Duration::zero() : now - no_restore_waited_at_;
}

uint64_t LinkQueue::estimated_bytes_per_s() const {
  const std::lock_guard lock(mutex_);
  return std::min(BytesPerSecond() > 0 ? BytesPerSecond() : rate_.first_impression(), rate_.ceiling());
}

uint64_t LinkQueue::proven_bytes_per_s() const {
  const std::lock_guard lock(mutex_);
  return std::min(BytesPerSecond(), rate_.proven_ceiling());
}

// A capped link can do no better than its cap.
bool LinkQueue::rate_outdated() const {
  const std::lock_guard lock(mutex_);
  return rate_.outdated() && (given_bytes_per_s_ == 0 || BytesPerSecond() < given_bytes_per_s_ / 2);
}

void LinkQueue::Consult(Instant now) {
  const std::lock_guard lock(mutex_);
  Advance(now);
  if (BytesPerSecond() == 0) ReadOthers(now_);
}

}  // namespace kvtarn
