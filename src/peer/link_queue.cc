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

Duration TimeAt(uint64_t bytes_per_s, uint64_t bytes) {
  return bytes_per_s == 0 ? Duration::zero()
                          : FromMicros(bytes * 1000 / std::max<uint64_t>(bytes_per_s / 1000, 1));
}

size_t Index(Priority priority) { return static_cast<size_t>(priority); }

}  // namespace

void LinkQueue::Turn::End(Instant now, uint64_t bytes) {
  if (queue_ == nullptr) return;
  LinkQueue& queue = *std::exchange(queue_, nullptr);
  const std::lock_guard lock(queue.mutex_);
  queue.Advance(now);
  --queue.unended_turns_;
  std::erase_if(queue.turns_, [&](const OpenTurn& turn) { return turn.id == id_; });
  queue.rate_.TurnEnded(queue.now_, bytes);
  queue.Changed();
}

void LinkQueue::Turn::Renew(Instant now) {
  const std::lock_guard lock(queue_->mutex_);
  queue_->Advance(now);
  for (OpenTurn& turn : queue_->turns_) {
    if (turn.id == id_) turn.lapses_at = queue_->now_ + queue_->Lapse(turn.priority);
  }
}

void LinkQueue::Place::Join(Instant now, Instant time, uint64_t wanted_bytes) {
  const std::lock_guard lock(queue_.mutex_);
  queue_.Advance(now);
  wanted_bytes_ = wanted_bytes;
  if (std::exchange(time_, time) == time && rank_) return;
  const Instant due = priority_ == Priority::kBackground && has_had_turn_ ? queue_.now_ - kHeadStart : time;
  Line& line = queue_.lines_[Index(priority_)];
  const bool moves = rank_ && line.erase(*rank_) > 0;
  line.emplace(rank_.emplace(due, ++queue_.last_id_), this);
  if (moves) queue_.Changed();
}

void LinkQueue::Place::Leave(Instant now) {
  if (!rank_) return;
  const std::lock_guard lock(queue_.mutex_);
  queue_.Advance(now);
  queue_.lines_[Index(priority_)].erase(*std::exchange(rank_, std::nullopt));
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
  const Line& line = lines_[Index(priority)];
  const LinkNotice others = ReadOthers(due);
  const bool first_here = line.begin()->second == &place;
  const bool first = first_here && due <= others.traffic[Index(priority)].first_due;

  std::optional<Turn> turn;
  if (first && HasRoom(place, others)) {
    turns_.push_back({++last_id_, priority, now_ + Lapse(priority)});
    ++unended_turns_;
    place.has_had_turn_ = true;
    if (priority == Priority::kBackground) background_turn_at_ = now_;
    turn.emplace(Turn(*this, last_id_));
  } else {
    // Within a process, whoever frees a turn wakes the first in line. But nobody says when a turn lapses, or
    // when another process ends one, so the first in line looks for itself. The rest only look for news of
    // how long the line is.
    place.retry_at_ = now_ + (first_here ? StepTime() : Lapse(Priority::kRestore));
    uint64_t bytes = others.waiting_bytes;
    for (auto it = line.begin(); it->second != &place; ++it) bytes += it->second->wanted_bytes_;
    place.time_ahead_ = TimeAt(RecentBytesPerSecond(), bytes);
  }
  if (first_here) Post();
  return turn;
}

bool LinkQueue::HasRoom(const Place& place, const LinkNotice& others) const {
  const auto open = [&](Priority kind) { return TurnsOf(kind) + others.traffic[Index(kind)].turns; };
  if (place.priority_ == Priority::kRestore) return open(Priority::kRestore) < kRestoreTurns;
  const Instant last_turn_at = std::max(background_turn_at_, others.background_turn_at);
  const bool owed = place.time_ <= now_ - kBackgroundPatience &&
                    now_ - last_turn_at >= kStepsPerBackgroundTurn * StepTime();
  return open(Priority::kBackground) + (owed ? 0 : open(Priority::kRestore)) < kBackgroundTurns;
}

// The sum of the other processes' notices. It counts only those waiting bytes that may be due before `due`.
LinkNotice LinkQueue::ReadOthers(Instant due) {
  LinkNotice sum;
  if (board_ == nullptr) return sum;
  for (const LinkNotice& notice : board_->Read()) {
    // A time far ahead is another clock's, or rubbish. One a little ahead was posted since we read the clock.
    const Instant latest = now_ + kLateness * kRestoreTurns * kLongestStep + 1s;
    if (notice.measured_at > now_ - LinkRate::kMemory && notice.measured_at < latest)
      sum.bytes_per_s = std::max(sum.bytes_per_s, std::min<uint64_t>(notice.bytes_per_s, 1ULL << 40));
    if (notice.background_turn_at < now_ + kLongestStep)
      sum.background_turn_at = std::max(sum.background_turn_at, notice.background_turn_at);
    if (notice.expires <= now_ || notice.expires > latest) continue;
    for (size_t i = 0; i < sum.traffic.size(); ++i) {
      sum.traffic[i].turns += std::min(notice.traffic[i].turns, kRestoreTurns);
      sum.traffic[i].first_due = std::min(sum.traffic[i].first_due, notice.traffic[i].first_due);
    }
    if (notice.traffic[Index(Priority::kRestore)].first_due < due)
      sum.waiting_bytes += std::min<uint64_t>(notice.waiting_bytes, 1ULL << 44);
  }
  others_bytes_per_s_ = sum.bytes_per_s;
  return sum;
}

// Threads read the clock before they take the mutex, and destructors have no clock, so `now` may be old.
void LinkQueue::Advance(Instant now) {
  if (now <= now_) return;
  if (unended_turns_ > 0 || !lines_[0].empty() || !lines_[1].empty()) rate_.WasBusy(now - now_);
  now_ = now;
  std::erase_if(turns_, [&](const OpenTurn& turn) { return turn.lapses_at <= now_; });
}

void LinkQueue::Changed() {
  for (const Priority priority : {Priority::kRestore, Priority::kBackground}) {
    const Line& line = lines_[Index(priority)];
    if (!line.empty() && HasRoom(*line.begin()->second, {})) line.begin()->second->wake_();
  }
  Post();
}

// A notice lasts as long as a turn does, so a process that is paused holds up the others no longer than a
// paused peer would. One that waits renews it with every step.
void LinkQueue::Post() {
  if (board_ == nullptr) return;
  LinkNotice notice{.expires = now_ + Lapse(Priority::kRestore),
                    .background_turn_at = background_turn_at_,
                    .measured_at = rate_.measured_at(),
                    .bytes_per_s = rate_.bytes_per_s()};
  for (const Priority priority : {Priority::kRestore, Priority::kBackground}) {
    const Line& line = lines_[Index(priority)];
    notice.traffic[Index(priority)] = {TurnsOf(priority), line.empty() ? kNever : line.begin()->first.first};
  }
  for (const auto& [rank, place] : lines_[Index(Priority::kRestore)])
    notice.waiting_bytes += place->wanted_bytes_;
  board_->Post(notice);
}

uint32_t LinkQueue::TurnsOf(Priority priority) const {
  return static_cast<uint32_t>(std::ranges::count(turns_, priority, &OpenTurn::priority));
}

Duration LinkQueue::StepTime() const {
  const Duration share = (kWindow + 2 * round_trip_.value_or(Duration::zero())) / kRestoreTurns;
  const uint64_t rate = BytesPerSecond();
  const Duration one_block(rate == 0 ? 0 : BlockBytes() * 1'000'000'000 / rate);
  return std::min(std::max(share, one_block), kLongestStep);
}

uint64_t LinkQueue::RecentBytesPerSecond() const {
  return std::max(rate_.IsRecent(now_) ? rate_.bytes_per_s() : 0, others_bytes_per_s_);
}

uint64_t LinkQueue::StepBytes() const {
  const uint64_t rate = BytesPerSecond() == 0 ? kAssumedBytesPerSecond : BytesPerSecond();
  const auto blocks = std::llround(static_cast<double>(rate) * ToSeconds(StepTime()) / BlockBytes());
  return std::clamp<uint64_t>(blocks * BlockBytes(), BlockBytes(), kLargestStepBlocks * BlockBytes());
}

Duration LinkQueue::Lapse(Priority priority) const {
  return kLateness * (priority == Priority::kRestore ? kRestoreTurns : kBackgroundTurns) * StepTime();
}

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

uint64_t LinkQueue::step_bytes() const {
  const std::lock_guard lock(mutex_);
  return StepBytes();
}

Duration LinkQueue::lapse(Priority priority) const {
  const std::lock_guard lock(mutex_);
  return Lapse(priority);
}

}  // namespace kvtarn
