#include "node/eviction/drainer.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

// The window is half a period's work, within these. A wider one would blur the order.
constexpr size_t kLeastWindow = 12;
constexpr size_t kMostWindow = 64;
constexpr uint64_t kWindowBytes = uint64_t{1} << 30;
constexpr size_t kQuestionsPerPeriod = 2048;
constexpr int kMostUnanswered = 4;
constexpr uint8_t kMostFailures = 16;
// Replicas that no node can take are asked about at this pace at most, however many they are.
constexpr Duration kPausePerReplica = 1ms;

// A conversation rests for about this long between two turns, so a shorter rest says little of a chunk.
constexpr Duration kUsualRest = 10s;
// As in recency.cc. A head is also used at least as often and as lately as its tail.
constexpr Duration kAgePerDepth = 10ms;

}  // namespace

bool Drainer::SetDraining(bool draining) {
  started_draining_ = started_draining_.value_or(draining) && draining;
  if (std::exchange(draining_, draining) == draining) return false;
  work_ = {};
  return true;
}

void Drainer::SetEvacuating(DriveId drive, bool evacuating) {
  if (evacuating_[Raw(drive)] == evacuating) return;
  evacuating_[Raw(drive)] = evacuating;
  if (!draining_) work_ = {};
}

void Drainer::Published(const Replica& replica) {
  if (work_.began && MustLeave(replica)) work_.arrived.push_back(replica.id);
}

void Drainer::Forget(const Replica& replica) {
  ended_ += work_.window.erase(replica.id);
  work_.questions.erase(replica.id);
  work_.without_node.erase(replica.id);
}

void Drainer::Hear(const Replica& replica, const wire::Verdict& verdict, Instant now) {
  if (verdict.outcome() == wire::Verdict::USE) {
    // A late answer ranks it a second time, and the better rank counts.
    work_.questions.erase(replica.id);
    if (work_.began) Rank(replica, verdict, now);
    return;
  }
  const auto move = work_.window.find(replica.id);
  if (move == work_.window.end()) return;
  const Duration wait = std::min(FromMicros(verdict.retry_after_us()), timing_.grace);
  work_.without_node.erase(replica.id);
  switch (verdict.move()) {
    case wire::Verdict::UNDER_WAY:
      move->second.unanswered = 0;
      move->second.next_ask = now + timing_.DrainReminder();
      return;
    case wire::Verdict::MOVED:
      End(move, now + wait + timing_.DrainReminder());
      return;
    case wire::Verdict::NO_NODE:
    case wire::Verdict::NO_NODE_AND_NEEDED:
      work_.without_node[replica.id] = verdict.move() == wire::Verdict::NO_NODE_AND_NEEDED;
      Fail(move, now, kPausePerReplica * std::ssize(work_.without_node));
      return;
    case wire::Verdict::STUCK:
      Fail(move, now);
      return;
    default:  // The shard is being rebuilt, or no longer lists it. Or this answers the evictor.
      if (move->second.unanswered > 0) End(move, now + std::max(wait, timing_.resend));
  }
}

Instant Drainer::Poll(Instant now) {
  if (!draining_ && evacuating_.none()) return kNever;
  if (now >= period_ends_ || !work_.began) BeginPeriod(now);
  const bool more = Survey(now);
  // A large node does not wait until it knows all. What it learns later goes ahead of what is left.
  const bool knows_all = !work_.walking && work_.questions.empty();
  if (knows_all || now >= *work_.began + timing_.node_heartbeat) Refill(now);
  Pursue(now);
  return more ? now + 1ms : kNever;
}

void Drainer::BeginPeriod(Instant now) {
  period_ends_ = now + timing_.node_heartbeat;
  questions_left_ = kQuestionsPerPeriod;
  ended_before_ = std::exchange(ended_, 0);
  // In case a replica has come by a way that Published does not hear of.
  if (!work_.walking && work_.questions.empty() && work_.ranked.empty() && work_.window.empty() &&
      work_.paused.empty())
    work_ = {};
  if (!work_.began) work_.began = now;
  absl::erase_if(work_.questions, [&](const auto& question) {
    if (now < question.second) return false;
    if (const Replica* replica = table_.Find(question.first)) Rank(*replica, {}, now);
    return true;
  });
}

bool Drainer::Survey(Instant now) {
  for (size_t step = 0; step < kReplicasPerStep; ++step) {
    if (questions_left_ == 0 || work_.questions.size() >= kQuestionsPerPeriod) return false;
    const Replica* replica = nullptr;
    if (!work_.arrived.empty()) {
      replica = table_.Find(work_.arrived.front());
      work_.arrived.pop_front();
    } else if (work_.walking) {
      replica = table_.FirstAfter(work_.cursor);
      work_.cursor = replica != nullptr ? replica->id : ReplicaId{};
      if (replica == nullptr) {
        work_.walking = work_.walking == wire::MEMORY ? std::optional(wire::SSD) : std::nullopt;
      } else if (replica->tier != work_.walking) {
        continue;
      }
    } else {
      return false;
    }
    if (replica != nullptr && MustLeave(*replica)) AskUse(*replica, now);
  }
  return true;
}

void Drainer::AskUse(const Replica& replica, Instant now) {
  if (!sessions_.IsOpen(replica.object.key) || KVTARN_MUTANT("drain_goes_by_own_reads"))
    return Rank(replica, {}, now);
  if (!work_.questions.emplace(replica.id, now + timing_.verdict_wait).second) return;
  --questions_left_;
  Ask(replica, now).set_asks_use(true);
}

// By how long it may be until its next use. Without a leader's word, the node goes by the reads that it saw.
void Drainer::Rank(const Replica& replica, const wire::Verdict& use, Instant now) {
  const bool told = use.outcome() == wire::Verdict::USE;
  const Instant used_at = told ? now - FromMicros(use.idle_us()) : replica.last_used;
  const uint32_t depth = KVTARN_MUTANT("drain_ignores_depth") ? 0 : std::max(use.depth(), replica.depth);
  const Duration idle = std::max<Duration>(kUsualRest + (*work_.began - used_at), 0s) + kAgePerDepth * depth;
  work_.ranked.push({ToSeconds(idle) / (1.0 + (told ? use.uses() : replica.merit)), replica.id, 0});
}

void Drainer::Refill(Instant now) {
  auto& paused = work_.paused;
  for (size_t step = 0; step < kReplicasPerStep && !paused.empty() && paused.begin()->first <= now; ++step) {
    work_.ranked.push(paused.begin()->second);
    paused.erase(paused.begin());
  }
  uint64_t bytes = 0;
  for (const auto& [id, move] : work_.window) bytes += move.bytes;
  const size_t most = std::clamp(std::max(ended_, ended_before_) / 2, kLeastWindow, kMostWindow);
  for (size_t step = 0;
       step < kReplicasPerStep && work_.window.size() < most && bytes < kWindowBytes && !work_.ranked.empty();
       ++step) {
    const Candidate next = work_.ranked.top();
    work_.ranked.pop();
    const Replica* replica = table_.Find(next.id);
    if (replica == nullptr || !MustLeave(*replica)) continue;
    if (!sessions_.IsOpen(replica->object.key)) {
      paused.emplace(now + timing_.node_heartbeat, next);
    } else if (work_.window.emplace(next.id, Move{next, replica->object.piece_bytes(), now, now}).second) {
      bytes += replica->object.piece_bytes();
    }
  }
}

void Drainer::Pursue(Instant now) {
  for (auto it = work_.window.begin(); it != work_.window.end();) {
    Move& move = it->second;
    const Replica* replica = table_.Find(it->first);
    if (replica == nullptr || !sessions_.IsOpen(replica->object.key)) {
      it = End(it, now);
      continue;
    }
    const Epoch epoch = sessions_.EpochOf(replica->object.key);
    const bool new_leader = epoch != move.asked_in && !KVTARN_MUTANT("new_leader_not_asked");
    if (now >= move.next_ask || new_leader) {
      // It must not keep its place for good, even if its copy is creeping on.
      if (!new_leader && (move.unanswered >= kMostUnanswered || now - move.since > timing_.grace)) {
        it = Fail(it, now);
        continue;
      }
      move.asked_in = epoch;
      move.next_ask = now + 2 * timing_.ResendAfter(++move.unanswered);
      Ask(*replica, now);
    }
    ++it;
  }
}

wire::Eviction& Drainer::Ask(const Replica& replica, Instant now) {
  auto& eviction = sessions_.Tell(replica.object.key, &wire::Message::add_evictions);
  eviction.set_replica(Raw(replica.id));
  eviction.set_idle_us(ToMicros(now - replica.last_used));
  eviction.set_leaving(true);
  return eviction;
}

Drainer::Window::iterator Drainer::End(Window::iterator move, Instant again_at) {
  ++ended_;
  work_.paused.emplace(again_at, move->second.candidate);
  return work_.window.erase(move);
}

// Each failure also sends it further back, or many that cannot move would keep the rest from their turn.
Drainer::Window::iterator Drainer::Fail(Window::iterator move, Instant now, Duration least) {
  Candidate& candidate = move->second.candidate;
  const Duration pause = std::min(timing_.resend * (1 << candidate.failures), timing_.DrainReminder());
  if (candidate.failures < kMostFailures) ++candidate.failures;
  if (candidate.failures > 2 && candidate.failures < kMostFailures)
    candidate.coldness = 2 * candidate.coldness + 1;
  return End(move, now + std::max(pause, least));
}

void Drainer::Describe(wire::NodeStatus& status) const {
  status.set_draining(draining_);
  status.set_started_draining(started_draining_.value_or(false));
  status.set_replicas_without_node(work_.without_node.size());
  status.set_replicas_needed(
      std::ranges::count_if(work_.without_node, [](const auto& each) { return each.second; }));
}

}  // namespace kvtarn::node
