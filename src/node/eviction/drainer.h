// Empties a node or a drive, the most used replicas first, since the node may have to go before it is empty
// (journal/drain-order.md).
//
// It first asks the leaders how much each replica is used. Then it asks them to move a few at a time, each
// once. That window is all that limits the copies from this node, so they begin in this order.
#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <deque>
#include <queue>

#include "base/timing.h"
#include "node/sessions/sessions.h"

namespace kvtarn::node {

class Drainer {
 public:
  Drainer(ReplicaTable& table, Sessions& sessions, const Timing& timing)
      : table_(table), sessions_(sessions), timing_(timing) {}

  bool draining() const { return draining_; }
  // After each map. Returns whether that is a change.
  bool SetDraining(bool draining);
  // The same for the replicas of one drive.
  void SetEvacuating(DriveId drive, bool evacuating);

  void Published(const Replica& replica);
  // Before the replica is dropped.
  void Forget(const Replica& replica);
  // A USE or a KEEP.
  void Hear(const Replica& replica, const wire::Verdict& verdict, Instant now);
  // Returns when to call again, if that cannot wait for a tick.
  Instant Poll(Instant now);

  void Describe(wire::NodeStatus& status) const;

 private:
  struct Candidate {
    double coldness;  // The lowest goes first.
    ReplicaId id;
    uint8_t failures;

    auto operator<=>(const Candidate&) const = default;
  };
  struct Move {
    Candidate candidate;
    uint64_t bytes = 0;
    Instant since;
    Instant next_ask;
    Epoch asked_in{};
    int unanswered = 0;
  };
  using Window = absl::btree_map<ReplicaId, Move>;

  // A replica that must leave is in one place, and goes down this list.
  struct Work {
    // The walk of the table. It takes the memory first, which has most of what is in use.
    std::optional<wire::Tier> walking = wire::MEMORY;
    ReplicaId cursor{};
    std::deque<ReplicaId> arrived;                  // Published since the work began.
    absl::btree_map<ReplicaId, Instant> questions;  // Of their use, with when each is given up.
    std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> ranked;
    Window window;
    absl::btree_set<std::pair<Instant, Candidate>> paused;  // Until they are ranked again.

    std::optional<Instant> began;
    absl::btree_map<ReplicaId, bool> without_node;  // And whether its object needs it.
  };

  bool MustLeave(const Replica& replica) const {
    return replica.state == ReplicaState::kPublished &&
           (draining_ || (replica.tier == wire::SSD && evacuating_[Raw(replica.drive)]));
  }
  void BeginPeriod(Instant now);
  // Returns whether it could go on at once.
  bool Survey(Instant now);
  void AskUse(const Replica& replica, Instant now);
  void Rank(const Replica& replica, const wire::Verdict& use, Instant now);
  void Refill(Instant now);
  void Pursue(Instant now);
  wire::Eviction& Ask(const Replica& replica, Instant now);
  Window::iterator End(Window::iterator move, Instant again_at);
  // It makes way for the next, and is tried again after a pause of at least `least`.
  Window::iterator Fail(Window::iterator move, Instant now, Duration least = {});

  ReplicaTable& table_;
  Sessions& sessions_;
  Timing timing_;
  bool draining_ = false;
  std::optional<bool> started_draining_;
  std::bitset<kMaxDrives> evacuating_;
  Work work_;

  // These go by periods of a heartbeat.
  Instant period_ends_{};
  size_t questions_left_ = 0;
  size_t ended_ = 0;
  size_t ended_before_ = 0;
};

}  // namespace kvtarn::node
