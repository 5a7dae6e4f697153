#include "sim/process.h"

#include "sim/network.h"

namespace kvtarn::sim {
namespace {

// Two clocks at opposite extremes differ by just under the 2% that base/timing.h allows.
constexpr double kMostDrift = 0.0098;
// A process that asks to be polled again at once this many times in a row would burn a core.
constexpr uint32_t kMostBusyTurns = 5000;

}  // namespace

Process::Process(Scheduler& scheduler, Network& network, std::string name)
    : scheduler_(scheduler),
      network_(network),
      name_(std::move(name)),
      index_(network.Add(*this)),
      clock_origin_(scheduler.Spread(1s, 24h * 400)),
      clock_set_at_(scheduler.now()),
      clock_rate_(1 + kMostDrift * (static_cast<double>(scheduler.Between(0, 2)) - 1)) {}

Instant Process::Now() const {
  if (frozen_) return clock_origin_;
  return clock_origin_ +
         std::chrono::duration_cast<Duration>((scheduler_.now() - clock_set_at_) * clock_rate_);
}

void Process::KeepTrueTime() {
  clock_origin_ = Now();
  clock_set_at_ = scheduler_.now();
  clock_rate_ = 1;
}

Duration Process::TrueLength(Duration duration) const {
  return std::chrono::duration_cast<Duration>(duration / clock_rate_);
}

void Process::Start() {
  if (up()) return;
  scheduler_.Trace(name_, " starts");
  life_ = Life{Raw(life_) + 1};
  powered_ = true;
  started_at_ = resumed_at_ = scheduler_.now();
  actor_ = &Boot();
  WakeAt(scheduler_.now());
}

void Process::Stop(bool power_cut) {
  if (!up()) return;
  scheduler_.Trace(name_, power_cut ? " loses power" : " is killed");
  life_ = Life{Raw(life_) + 1};
  powered_ = !power_cut;
  actor_ = nullptr;
  backlog_.clear();
  Resume();
  wake_at_ = Time::max();
  destroying_ = true;
  Destroy();
  destroying_ = false;
  network_.Stopped(*this);
}

void Process::Pause() {
  if (!running()) return;
  scheduler_.Trace(name_, " pauses");
  paused_ = true;
}

void Process::Freeze() {
  if (!running()) return;
  scheduler_.Trace(name_, " freezes, clock and all");
  clock_origin_ = Now();
  clock_set_at_ = scheduler_.now();
  paused_ = frozen_ = true;
}

void Process::Resume() {
  if (!std::exchange(paused_, false)) return;
  if (std::exchange(frozen_, false))
    frozen_for_ += scheduler_.now() - std::exchange(clock_set_at_, scheduler_.now());
  if (!up()) return;
  scheduler_.Trace(name_, " resumes");
  resumed_at_ = scheduler_.now();
  // Its timers may fire before it has looked at its sockets.
  if (scheduler_.Chance(0.5)) EndTurn();
  for (const Event& event : std::exchange(backlog_, {})) event(Now());
  EndTurn();
}

void Process::Post(Life life, Event event) {
  if (life != life_ || !up()) return;
  if (paused_) return backlog_.push_back(std::move(event));
  event(Now());
  // Now and then, other events join the turn.
  scheduler_.Chance(0.9) ? EndTurn() : WakeAt(scheduler_.now() + scheduler_.Between(1us, 200us));
}

void Process::PostAfter(Duration delay, Event event) {
  if (destroying_) return;  // It would never run, but would count as an event.
  scheduler_.After(
      delay, [this, life = life_, event = std::move(event)]() mutable { Post(life, std::move(event)); });
}

void Process::EndTurn() {
  const Instant now = Now();
  const Instant next = Poll(now);
  AfterTurn();
  for (auto& [peer, message] : actor_->outbox().Take()) network_.Send(*this, peer, std::move(message));

  busy_turns_ = next <= now ? busy_turns_ + 1 : 0;
  if (busy_turns_ > kMostBusyTurns) scheduler_.Fail("spin", name_, " never goes to sleep");
  if (next != kNever) WakeAt(scheduler_.now() + TrueLength(std::clamp<Duration>(next - now, 0s, 1h)) + 5us);
}

void Process::WakeAt(Time time) {
  if (time >= wake_at_) return;
  wake_at_ = time;
  scheduler_.After(time - scheduler_.now(), [this] {
    if (wake_at_ > scheduler_.now()) return;
    wake_at_ = Time::max();
    if (running()) EndTurn();
  });
}

}  // namespace kvtarn::sim
