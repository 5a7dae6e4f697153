// One simulated process with its own clock. It stands in for net/actor_loop.h.
#pragma once

#include <deque>
#include <functional>

#include "base/ids.h"
#include "sim/scheduler.h"
#include "wire/actor.h"

namespace kvtarn::sim {

class Network;

class Process {
 public:
  using Event = std::function<void(Instant now)>;
  // Counts starts and crashes. Whatever was meant for an earlier life is dropped.
  enum class Life : uint32_t {};

  // The name is also its address.
  Process(Scheduler& scheduler, Network& network, std::string name);
  virtual ~Process() = default;

  // Each of these does nothing to a process for which it makes no sense.
  void Start();
  // A killed process's connections are reset. One that loses power just falls silent.
  void Kill() { Stop(false); }
  void CutPower() { Stop(true); }
  void Pause();
  // A pause that its clock does not notice, as when a virtual machine is suspended.
  void Freeze();
  void Resume();
  // How much time its clock has missed in freezes that are over.
  Duration frozen_for() const { return frozen_for_; }
  // Microseconds since 1970.
  uint64_t WallClock() const { return ToMicros(50 * 365 * 24h + scheduler_.now() + wall_clock_error); }
  Duration wall_clock_error{};
  uint64_t machine = 0;  // Unknown, so each process has a clock of its own.
  // From now on its clock does not drift.
  void KeepTrueTime();

  // Runs the event as part of a turn: now, or when the process resumes.
  void Post(Life life, Event event);
  void PostAfter(Duration delay, Event event);

  // Breaks the connections for payload that it has dialled to `node`.
  virtual void BreakConnectionsTo(const Process& /*node*/) {}

  Instant Now() const;
  // How long its clock takes to count off `duration`.
  Duration TrueLength(Duration duration) const;

  const std::string& name() const { return name_; }
  size_t index() const { return index_; }
  Life life() const { return life_; }
  bool up() const { return actor_ != nullptr; }
  bool running() const { return up() && !paused_; }
  bool powered() const { return powered_; }
  Time started_at() const { return started_at_; }
  Time resumed_at() const { return resumed_at_; }
  Actor& actor() { return *actor_; }

 protected:
  virtual Actor& Boot() = 0;
  virtual void Destroy() = 0;
  // Polls the actor, and whatever else the process runs. Returns when to do so again.
  virtual Instant Poll(Instant now) { return actor_->Poll(now); }
  virtual void AfterTurn() {}
  void EndTurn();

  Scheduler& scheduler_;
  Network& network_;

 private:
  void Stop(bool power_cut);
  void WakeAt(Time time);

  std::string name_;
  size_t index_;
  Actor* actor_ = nullptr;
  Life life_{};
  bool powered_ = true;
  bool paused_ = false;
  bool destroying_ = false;
  Time started_at_{};
  Time resumed_at_{};
  std::deque<Event> backlog_;
  Time wake_at_ = Time::max();
  uint32_t busy_turns_ = 0;

  // Its clock read `clock_origin_` at `clock_set_at_`.
  Instant clock_origin_;
  Time clock_set_at_{};
  double clock_rate_;
  bool frozen_ = false;
  Duration frozen_for_{};
};

}  // namespace kvtarn::sim
