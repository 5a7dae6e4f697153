#include "meta/lane.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// Rough costs, which decide only whether other threads are woken.
constexpr Duration kPollTakes = 1us;
constexpr Duration kAnswerTakes = 500ns;
constexpr Duration kChoreTakes = 200us;
// Their cache misses overlap.
constexpr size_t kTasksAtOnce = 32;

}  // namespace

void Lane::StartLeading(ShardId shard, Index& index, Epoch epoch, Succession succession) {
  ++state_.server.shards_led;
  seats_[Raw(shard)].leader = std::make_unique<Leader>(state_, index, shard, epoch, succession);
  led_.push_back(shard);
  Wake(shard);
}

void Lane::StopLeading(ShardId shard) {
  Leader* leader = Wake(shard);
  if (leader == nullptr) return;
  ReleaseAnswers(seats_[Raw(shard)]);
  leader->leadership.End();
  seats_[Raw(shard)] = {};
  std::erase(led_, shard);
  --state_.server.shards_led;
}

Leader* Lane::Wake(ShardId shard) {
  if (Raw(shard) >= seats_.size() || Find(shard) == nullptr) return nullptr;
  poll_due_ = seats_[Raw(shard)].poll_due = Instant::min();
  return Find(shard);
}

void Lane::WakeAll() {
  poll_due_ = Instant::min();
  for (const ShardId shard : led_) Wake(shard);
}

void Lane::Add(const Task& task, Duration length) {
  tasks_.push_back(task);
  backlog_ += length;
}

void Lane::NoteArrival(NodeId node) {
  arrived_.push_back(node);
  WakeAll();
}

void Lane::NoteLoss(NodeId node) {
  lost_.push_back(node);
  WakeAll();
}

void Lane::RoundDone(ShardId shard, Round round) {
  Seat& seat = seats_[Raw(shard)];
  if (!seat.leader) return;
  seat.done = round;
  answers_due_ += 1 + seat.leader->leadership.answers_held();
}

void Lane::AllowChore() { chore_allowed_ = chores_due_ <= state_.now; }

Duration Lane::Length() const {
  return backlog_ + static_cast<int64_t>(answers_due_) * kAnswerTakes + (chore_allowed_ ? kChoreTakes : 0s) +
         (poll_due_ <= state_.now ? kPollTakes : 0s);
}

void Lane::Work() {
  state_.namespaces.BeginWork();
  for (const ShardId shard : led_) ReleaseAnswers(seats_[Raw(shard)]);
  answers_due_ = 0;
  if (KVTARN_MUTANT("tasks_before_arrivals")) DoTasks();
  FollowFleet();
  DoTasks();
  if (std::exchange(chore_allowed_, false)) DoChore();
  PollLeaders();
  state_.namespaces.EndWork();
}

// The fleet has taken all of the turn's heartbeats, so this comes before any task. Otherwise:
//   1. A claim arrives. A holder of the key's object is absent, and has restarted without its replica.
//   2. That node's heartbeat arrives in the same turn, and the fleet counts it as present.
//   3. The claim is decided while the node's old session is still open, and is told "exists" (R3).
void Lane::FollowFleet() {
  for (const ShardId shard : led_) {
    for (const NodeId node : arrived_) Find(shard)->inventories.Review(node);
    for (const NodeId node : lost_) Find(shard)->sessions.Drop(node);
  }
  arrived_.clear();
  lost_.clear();
}

void Lane::ReleaseAnswers(Seat& seat) {
  if (seat.done) seat.leader->leadership.RoundDone(state_.now, *seat.done);
  seat.done.reset();
  state_.namespaces.EndDecision();
}

void Lane::DoTasks() {
  for (std::span<const Task> rest = tasks_; !rest.empty();) {
    const std::span<const Task> some = rest.first(std::min(rest.size(), kTasksAtOnce));
    Prefetch(some);
    for (const Task& task : some) {
      Do(task);
      state_.namespaces.EndDecision();
    }
    rest = rest.subspan(some.size());
  }
  tasks_.clear();
  backlog_ = {};
}

// The leaders that have chores take turns, a step each.
void Lane::DoChore() {
  const auto next =
      std::ranges::find_if(led_, [&](ShardId shard) { return seats_[Raw(shard)].chores_due <= state_.now; });
  if (next == led_.end()) return;
  Leader& leader = *Wake(*next);
  std::rotate(led_.begin(), next + 1, led_.end());
  if (leader.leadership.Admits(Priority::kRepair)) leader.Walk();
}

void Lane::PollLeaders() {
  poll_due_ = chores_due_ = kNever;
  for (const ShardId shard : led_) {
    Seat& seat = seats_[Raw(shard)];
    if (seat.poll_due <= state_.now) {
      seat.poll_due = seat.leader->Poll();
      // A stuck shard may do no chore, for as long as etcd is away. Each tick of the fleet looks again.
      seat.chores_due = state_.log.Stuck(shard) ? kNever : seat.leader->ChoresDue();
      state_.namespaces.EndDecision();
    }
    poll_due_ = std::min(poll_due_, seat.poll_due);
    chores_due_ = std::min(chores_due_, seat.chores_due);
  }
}

}  // namespace kvtarn::meta
